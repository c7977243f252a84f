#include "replica/scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "replica/file.h"
#include "replica/founding.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

class Scanner {
 public:
  explicit Scanner(fs::path directory) : directory_(std::move(directory)) {}

  Scan run() && {
    for (const fs::path& path : store_files(directory_)) {
      if (const auto number = segment_number(path.filename().string())) found_.segments.push_back({*number});
    }
    read_mark();
    const Lineage snapshot_lineage = read_snapshot();
    for (std::size_t i = 0; i < found_.segments.size(); ++i) read_segment(i);
    const std::uint64_t last = found_.segments.empty() ? 0 : found_.segments.back().number;
    if (last < found_.mark.segment || (last == 0 && stored().snapshot.data)) {
      note_hole(segment_name(std::max(found_.mark.segment, last + 1)), "is missing");
    }
    if (stored().lineage.cluster == 0) stored().lineage = snapshot_lineage;
    if (stored().snapshot.data && snapshot_lineage != stored().lineage) {
      stored().snapshot = {};
      note_loss(kSnapshotName, "belongs to another history than the log");
    }
    join_log_to_snapshot();
    found_.lost_records |= in_hole_;
    stored().hard_state.damaged |= found_.lost_records;
    check_founding();
    return std::move(found_);
  }

  Snapshot only_snapshot() && {
    read_snapshot();
    return std::move(stored().snapshot);
  }

  [[nodiscard]] std::optional<Notes> only_notes() && {
    Place place;
    auto notes = read_head<std::string>(kNotesName, read(kNotesName).bytes, place);
    if (!notes) return std::nullopt;
    return Notes{notes->version, std::move(notes->head)};
  }

 private:
  Stored& stored() { return found_.loaded.stored; }

  void note(std::string_view name, std::string_view fault) {
    found_.loaded.damage.push_back(fmt::format("{} {}", (directory_ / name).string(), fault));
  }
  void note_loss(std::string_view name, std::string_view fault) {
    note(name, fault);
    found_.lost_records = true;
  }
  void note_hole(std::string_view name, std::string_view fault) {
    note(name, fault);
    in_hole_ = true;
  }

  [[nodiscard]] Contents read(std::string_view name) const { return read_what_is_left(directory_ / name); }

  // Advances the place past the first frame.
  template <class Head>
  std::optional<Versioned<Head>> read_head(std::string_view name, std::string_view bytes, Place& place) {
    const auto payload = read_frame(bytes, place);
    if (!payload) return std::nullopt;
    const auto version = Decoder(*payload).get<std::uint32_t>();
    if (version == 0 || version > kStoreVersion) {
      throw StoreError(fmt::format("{} has format {}, and this version of Hollowmere reads up to format {}",
                                   (directory_ / name).string(), version, kStoreVersion));
    }
    found_.format = std::max(found_.format, version);
    place.offset = frame_bytes(payload->size());
    return decode<Versioned<Head>>(*payload);
  }

  // A crash may leave the mark in any state, so an unreadable one is no damage.
  void read_mark() {
    Place place;
    if (const auto first = read_head<Mark>(kMarkName, read(kMarkName).bytes, place)) found_.mark = first->head;
  }

  Lineage read_snapshot() {
    auto [bytes, missing, unreadable_at] = read(kSnapshotName);
    if (missing) return {};
    Place place;
    const auto first = read_head<SnapshotHead>(kSnapshotName, bytes, place);
    const SnapshotHead* head = first ? &first->head : nullptr;
    const auto state = first ? read_frame(bytes, place) : std::nullopt;
    if (!state) {
      note_loss(kSnapshotName, unreadable_at ? "cannot be read from the disk" : "fails its checksum");
      return first ? head->lineage : Lineage{};
    }
    bytes.erase(0, place.offset + kFrameHeaderBytes).resize(state->size());
    stored().snapshot = {head->index, head->term, std::make_shared<const std::string>(std::move(bytes))};
    return head->lineage;
  }

  void read_segment(std::size_t position) {
    Segment& segment = found_.segments[position];
    const std::string name = segment_name(segment.number);
    auto [bytes, missing, unreadable_at] = read(name);
    if (unreadable_at) note(name, fmt::format("cannot be read from the disk at byte {}", *unreadable_at));
    Place place{segment.number, 0};
    if (const auto head = read_head<SegmentHead>(name, bytes, place)) {
      if (!begin_segment(head->head, position)) return note_hole(name, "belongs to another history");
    }
    segment.bytes = place.offset;
    const std::uint64_t first = place.offset;
    while (place.offset < bytes.size()) {
      const auto payload = read_frame(bytes, place);
      if (!payload) {
        place.offset += kFrameAlignment;
        continue;
      }
      // A write begins only after the last one is synced, so what lies before a whole record was not merely torn.
      if (place.offset != segment.bytes) note_hole(name, fmt::format("fails its checksum at byte {}", segment.bytes));
      auto record = decode<Record>(*payload);
      if (!record.entries.empty()) segment.highest = std::max(segment.highest, record.entries.back().index);
      replay(std::move(record));
      segment.bytes = place.offset += frame_bytes(payload->size());
    }
    // A segment gets its name only after its first record is synced.
    if (segment.bytes == first || (segment.number == found_.mark.segment && segment.bytes < found_.mark.bytes)) {
      note_hole(name, fmt::format("is cut short or fails its checksum at byte {}", segment.bytes));
    }
    if (position + 1 < found_.segments.size()) return;
    // The mark may lag, so nothing says that the unreadable part held no record.
    in_hole_ |= unreadable_at >= segment.bytes;
    found_.last_segment = std::move(bytes);
  }

  bool begin_segment(const SegmentHead& head, std::size_t position) {
    if (stored().lineage.cluster != 0 && head.lineage != stored().lineage) return false;
    stored().lineage = head.lineage;
    found_.members = head.members;
    if (head.previous_bytes == 0) {
      stored().entries.clear();
      in_hole_ = false;
    } else if (position > 0) {
      const Segment& before = found_.segments[position - 1];
      const std::uint64_t expected = found_.segments[position].number - 1;
      if (before.number != expected || before.bytes != head.previous_bytes) {
        note_hole(segment_name(expected), "is missing, cut short or damaged at its end");
      }
    }
    return true;
  }

  void replay(Record record) {
    // Whatever a hole swallowed no longer matters once a record replaces everything after the snapshot.
    if (!record.entries.empty() && record.entries.front().index <= stored().snapshot.index + 1) in_hole_ = false;
    if (in_hole_) return;
    stored().hard_state = record.hard_state;
    covered_ = record.covered;
    if (record.entries.empty()) return;
    std::vector<Entry>& entries = stored().entries;
    const Index first = record.entries.front().index;
    while (!entries.empty() && entries.back().index >= first) entries.pop_back();
    // After a snapshot from the leader the log goes on elsewhere, or from another branch.
    if (!entries.empty() && (entries.back().index + 1 != first || entries.back().term != record.previous_term)) {
      entries.clear();
    }
    if (entries.empty()) previous_term_ = record.previous_term;
    std::ranges::move(record.entries, std::back_inserter(entries));
  }

  void join_log_to_snapshot() {
    std::vector<Entry>& entries = stored().entries;
    const Snapshot& snapshot = stored().snapshot;
    const auto after = std::ranges::upper_bound(entries, snapshot.index, {}, &Entry::index);
    if (after != entries.begin()) previous_term_ = std::prev(after)->term;
    entries.erase(entries.begin(), after);
    if (covered_ > snapshot.index || (!entries.empty() && entries.front().index != snapshot.index + 1)) {
      if (!found_.lost_records) note_loss(kSnapshotName, "is missing, or ends before the log begins");
      entries.clear();
    }
    // The member stopped between saving the leader's snapshot and writing over its own abandoned branch.
    if (previous_term_ != snapshot.term) entries.clear();
  }

  void check_founding() {
    Founding founding = read_founding(directory_, stored().lineage);
    stored().replaces = std::move(founding.replaces);
    if (founding.founder && !stored().hard_state.damaged) return;
    found_.loaded.override_lapsed = std::exchange(stored().hard_state.founder, false);
  }

  fs::path directory_;
  Scan found_;
  bool in_hole_ = false;
  Index covered_ = 0;
  Term previous_term_ = 0;  // of the entry before the first one kept
};

}  // namespace

std::vector<fs::path> store_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename().string();
    if (name == kSnapshotName || name == kMarkName || name == kNotesName || name == kFoundingName ||
        segment_number(name))
      paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

Scan scan(const fs::path& directory) {
  try {
    return Scanner(directory).run();
  } catch (const DecodeError& error) {
    throw StoreError(fmt::format("{} holds a record that cannot be read: {}", directory.string(), error.what()));
  }
}

Snapshot scan_snapshot(const fs::path& directory) { return Scanner(directory).only_snapshot(); }

std::optional<Notes> scan_notes(const fs::path& directory) { return Scanner(directory).only_notes(); }

}  // namespace hollowmere::replica
