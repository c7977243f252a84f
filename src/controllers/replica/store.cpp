#include "replica/store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <random>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "replica/file.h"
#include "replica/founding.h"
#include "replica/scan.h"
#include "replica/shelving.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSegmentBytes = 16 << 20;
// A sync that need not also record a new file size is about twice as fast, so small records go into zeros laid ahead.
// The write that lays them is slow, so it comes less often as the file grows.
constexpr std::uint64_t kSmallRecord = 32 << 10;
constexpr std::uint64_t kFewestZeros = 128 << 10;
constexpr std::uint64_t kMostZeros = 256 << 10;  // a megabyte would hold up one decision for about 5 ms
constexpr int kCreate = O_RDWR | O_CREAT | O_TRUNC;

// Adds a frame to bytes that will be written at `start`.
template <class T>
void add_frame(std::string& bytes, Place start, const T& value) {
  const std::size_t at = bytes.size();
  bytes.resize(at + kFrameHeaderBytes);
  Encoder(bytes).put(value);
  const std::string_view payload = std::string_view(bytes).substr(at + kFrameHeaderBytes);
  const std::size_t end = at + frame_bytes(payload.size());
  bytes.replace(at, kFrameHeaderBytes, frame_header({start.file, start.offset + at}, payload));
  bytes.resize(end);
}

template <class Work>
auto with_store_errors(const Work& work) {
  try {
    return work();
  } catch (const fs::filesystem_error& error) {
    throw StoreError(fmt::format("cannot use {}: {}", error.path1().string(), error.code().message()));
  }
}

File lock_directory(const fs::path& path) {
  File directory(path, O_RDONLY | O_DIRECTORY);
  directory.lock();
  finish_replacing(path);
  return directory;
}

// The writing side of a locked directory.
class Directory {
 public:
  Directory(const fs::path& path, std::uint32_t members)
      : path_(make_directory(path)), directory_(lock_directory(path)), members_(members) {}

  [[nodiscard]] const fs::path& path() const { return path_; }

  Loaded open() {
    drop_undecided(path_);
    Scan found = scan(path_);
    const Stored& stored = found.loaded.stored;
    lineage_ = stored.lineage;
    if (found.members != 0 && found.members != members_) {
      if (members_ > 1) return {{.lineage = stored.lineage, .other_members = found.members}};  // until a restore
      throw StoreError(
          fmt::format("{} belongs to a cluster of {} controllers, not {}; to change the number, restore it",
                      path_.string(), found.members, members_));
    }
    if (members_ == 1 && stored.hard_state.damaged) {
      throw StoreError(fmt::format("{}; a lone controller has no peer to repair it from, so restore a backup",
                                   fmt::join(found.loaded.damage, "; ")));
    }
    if (found.format != 0 && found.format < kStoreVersion) keep_copy_before_upgrade(path_);
    if (lineage_.cluster == 0) {
      set_aside_damaged(path_, store_files(path_));
    } else if (!found.loaded.damage.empty()) {
      rewrite(found);
    } else {
      resume(found);
    }
    return std::move(found.loaded);
  }

  // The first record is that of a member that joins, or else follows the seed's snapshot.
  void begin(const Lineage& lineage, const Record& first, const Seed* seed = nullptr) {
    replace_files(path_, lineage.epoch, [&](const fs::path& empty) {
      Directory next(empty, members_);
      next.lineage_ = lineage;
      if (seed != nullptr) {
        next.save({kGenesisIndex, kGenesisTerm, source_of(seed->state)});
        if (seed->founder || !seed->replaces.empty()) write_founding(empty, lineage, {seed->founder, seed->replaces});
      }
      if (seed != nullptr ? seed->keeps_notes : lineage.cluster == lineage_.cluster) {
        if (auto notes = scan_notes(path_)) next.save_notes(std::move(*notes));
      }
      next.start_segment(first);
      current_ = next.current_;
    });
    lineage_ = lineage;
    log_.emplace(path_ / segment_name(current_.number), O_RDWR);
    file_bytes_ = current_.bytes;
    mark_.reset();
    const std::lock_guard lock(mutex_);
    closed_.clear();
  }

  void append(const Record& record) {
    // Nothing of the first term is committed without this write.
    if (record.hard_state.term > kGenesisTerm && !record.hard_state.founder && !std::exchange(is_founded_, true))
      end_founding(path_);
    if (!log_ || current_.bytes >= kSegmentBytes) return start_segment(record);
    buffer_.clear();
    add_frame(buffer_, {current_.number, current_.bytes}, record);
    const std::uint64_t end = current_.bytes + buffer_.size();
    if (buffer_.size() <= kSmallRecord && end > file_bytes_) {
      buffer_.resize(buffer_.size() + std::clamp(end, kFewestZeros, kMostZeros));
    }
    file_bytes_ = std::max(file_bytes_, current_.bytes + buffer_.size());
    log_->write(current_.bytes, buffer_);
    log_->sync_data();
    note_synced(record, end);
  }

  void save(const SnapshotWrite& snapshot) {
    std::string head;
    add_frame(head, {}, Versioned<SnapshotHead>{.head = {lineage_, snapshot.index, snapshot.term}});
    File file(path_ / "snapshot.new", kCreate);
    std::uint64_t end = head.size() + kFrameHeaderBytes;
    head += frame_header({0, head.size()}, snapshot.state, [&](std::string_view piece) {
      file.write_gently(end, piece);
      end += piece.size();
    });
    file.write(0, head);
    std::optional<File> replaced;
    if (fs::exists(path_ / kSnapshotName)) replaced.emplace(path_ / kSnapshotName, O_WRONLY);
    publish(file, kSnapshotName);
    if (replaced) replaced->free_gently();
    while (const auto number = take_covered_segment(snapshot.index)) {
      const File segment(path_ / segment_name(*number), O_WRONLY);
      fs::remove(path_ / segment_name(*number));
      directory_.sync_all();  // oldest first on the disk too, or a crash would leave what looks like a lost segment
      segment.free_gently();
    }
  }

  void save_notes(Notes notes) {
    std::string bytes;
    add_frame(bytes, {}, Versioned<std::string>{notes.format, std::move(notes.bytes)});
    File file(path_ / "notes.new", kCreate);
    file.write_gently(0, bytes);
    publish(file, kNotesName);
  }

 private:
  // What was loaded counts as durable from now on, so it must be. Syncing the old file would not do: after a failed
  // sync, the kernel goes on serving bytes that it will never write. So the log goes on in a copy.
  void resume(const Scan& found) {
    closed_.assign(found.segments.begin(), found.segments.end() - 1);
    current_ = found.segments.back();
    log_.emplace(path_ / "log.new", kCreate);
    log_->write(0, std::string_view(found.last_segment).substr(0, file_bytes_ = current_.bytes));
    publish(*log_, segment_name(current_.number));
    // The head of a new segment names the number of members and today's format, which an earlier release refuses.
    if (found.members == 0 || found.format < kStoreVersion)
      start_segment({found.loaded.stored.hard_state, found.loaded.stored.snapshot.index});
  }

  // What could be read goes into one new segment, with the fact of the loss, before the damaged files move away.
  void rewrite(const Scan& found) {
    const Stored& stored = found.loaded.stored;
    end_founding(path_);
    std::vector<fs::path> old = store_files(path_);
    std::erase(old, path_ / kMarkName);
    if (stored.snapshot.data) std::erase(old, path_ / kSnapshotName);
    current_.number = std::max(found.mark.segment, found.segments.empty() ? 0 : found.segments.back().number);
    start_segment({stored.hard_state, stored.snapshot.index, stored.snapshot.term, stored.entries});
    set_aside_damaged(path_, old);
  }

  void start_segment(const Record& record) {
    const Segment before = std::exchange(current_, {current_.number + 1});
    buffer_.clear();
    add_frame(buffer_, {current_.number, 0}, Versioned<SegmentHead>{.head = {lineage_, members_, before.bytes}});
    add_frame(buffer_, {current_.number, 0}, record);
    log_.emplace(path_ / "log.new", kCreate);
    log_->write(0, buffer_);
    publish(*log_, segment_name(current_.number));
    note_synced(record, file_bytes_ = buffer_.size());
    const std::lock_guard lock(mutex_);
    if (before.bytes > 0) closed_.push_back(before);
  }

  void note_synced(const Record& record, std::uint64_t end) {
    current_.bytes = end;
    if (!record.entries.empty()) current_.highest = std::max(current_.highest, record.entries.back().index);
    if (!mark_) mark_.emplace(path_ / kMarkName, kCreate);  // emptied, since its old block may be unreadable
    buffer_.clear();
    add_frame(buffer_, {}, Versioned<Mark>{.head = {current_.number, end}});
    mark_->write(0, buffer_);
  }

  void publish(File& file, std::string_view name) {
    file.sync_data();
    file.rename(path_ / name);
    directory_.sync_all();
  }

  std::optional<std::uint64_t> take_covered_segment(Index index) {
    const std::lock_guard lock(mutex_);
    if (closed_.empty() || closed_.front().highest > index) return std::nullopt;
    const std::uint64_t number = closed_.front().number;
    closed_.pop_front();
    return number;
  }

  const fs::path path_;
  const File directory_;
  const std::uint32_t members_;
  Lineage lineage_;  // changes only while no snapshot is being saved
  bool is_founded_ = false;

  std::optional<File> log_;
  std::optional<File> mark_;
  Segment current_;
  std::uint64_t file_bytes_ = 0;
  std::string buffer_;

  std::mutex mutex_;
  std::deque<Segment> closed_;
};

}  // namespace

class Store::Files {
 public:
  Files(const fs::path& path, std::uint32_t members) : directory(path, members), loaded(directory.open()) {}

  Directory directory;
  Loaded loaded;
};

Store::Store(const fs::path& directory, std::uint32_t members)
    : files_(with_store_errors([&] { return std::make_unique<Files>(directory, members); })) {}

Store::~Store() = default;

Loaded Store::take_loaded() { return std::exchange(files_->loaded, {}); }

void Store::write(const LogWrite& write) {
  with_store_errors([&] {
    const Record record{write.hard_state, write.covered, write.previous_term, write.entries};
    write.join ? files_->directory.begin(*write.join, record) : files_->directory.append(record);
  });
}

void Store::save(const SnapshotWrite& snapshot) {
  with_store_errors([&] { files_->directory.save(snapshot); });
}

Snapshot Store::read_snapshot() const {
  return with_store_errors([&] { return scan_snapshot(files_->directory.path()); });
}

void Store::save_notes(std::string notes) {
  with_store_errors([&] { files_->directory.save_notes({kStoreVersion, std::move(notes)}); });
}

std::optional<Notes> Store::read_notes() const {
  return with_store_errors([&] { return scan_notes(files_->directory.path()); });
}

void seed(const fs::path& directory, const Seed& seed) {
  CHECK(seed.lineage.cluster != 0 && seed.lineage.epoch != 0 && seed.state);
  with_store_errors([&] {
    Directory target(directory, 0);
    if (!seed.replace && !store_files(directory).empty()) {
      throw StoreError(fmt::format("{} already holds a controller's data", directory.string()));
    }
    Lineage lineage = seed.lineage;
    std::random_device entropy;
    if (lineage.origin == 0) lineage.origin = std::uniform_int_distribution<std::uint64_t>(1)(entropy);
    target.begin(lineage, {{.term = kGenesisTerm, .founder = seed.founder}, kGenesisIndex}, &seed);
  });
}

Loaded read_directory(const fs::path& directory) {
  return with_store_errors([&] {
    const File lock = lock_directory(directory);
    return scan(directory).loaded;
  });
}

}  // namespace hollowmere::replica
