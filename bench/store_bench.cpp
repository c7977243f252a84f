// Times durable appends to the store, and to the designs that it was chosen over: store_bench DIRECTORY
// The directory must not exist, and is removed afterwards.

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "base/time.h"
#include "replica/file.h"
#include "replica/layout.h"
#include "replica/store.h"
#include "timings.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

class Design {
 public:
  virtual ~Design() = default;
  virtual void append(const Entry& entry) = 0;
  // From a second thread.
  virtual void save(const SnapshotWrite& snapshot) = 0;
};

class Shipped : public Design {
 public:
  explicit Shipped(const fs::path& directory) : store_(directory, 3) { store_.write({.join = Lineage{1, 1}}); }
  void append(const Entry& entry) override { store_.write({.entries = {entry}}); }
  void save(const SnapshotWrite& snapshot) override { store_.save(snapshot); }

 private:
  Store store_;
};

// A file that grows with each record, and a snapshot written in one go.
class GrowingFile : public Design {
 public:
  explicit GrowingFile(const fs::path& directory)
      : directory_(directory), log_(directory / "log", O_WRONLY | O_CREAT) {}

  void append(const Entry& entry) override {
    const std::string frame = frame_header({}, *entry.data) + *entry.data;
    log_.write(end_, frame);
    log_.sync_data();
    end_ += frame.size();
  }

  void save(const SnapshotWrite& snapshot) override {
    File file(directory_ / "new", O_WRONLY | O_CREAT);
    (*snapshot.state)([&](std::string_view whole) { file.write(0, whole); });
    file.sync_data();
    file.rename(directory_ / "snapshot");
  }

 private:
  fs::path directory_;
  File log_;
  std::uint64_t end_ = 0;
};

// SQLite has one writer, so the snapshot goes to a file as above, which is its best case.
class Sqlite : public GrowingFile {
 public:
  explicit Sqlite(const fs::path& directory) : GrowingFile(directory) {
    CHECK(sqlite3_open((directory / "log.db").c_str(), &database_) == SQLITE_OK);
    execute("PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL");
    execute("CREATE TABLE log(place INTEGER PRIMARY KEY, checksum BLOB, data BLOB)");
    CHECK(sqlite3_prepare_v2(database_, "INSERT INTO log VALUES(?, ?, ?)", -1, &insert_, nullptr) == SQLITE_OK);
  }
  ~Sqlite() override {
    sqlite3_finalize(insert_);
    sqlite3_close(database_);
  }

  void append(const Entry& entry) override {
    const std::string checksum = frame_header({}, *entry.data);
    sqlite3_bind_int64(insert_, 1, static_cast<sqlite3_int64>(entry.index));
    sqlite3_bind_blob64(insert_, 2, checksum.data(), checksum.size(), SQLITE_STATIC);
    sqlite3_bind_blob64(insert_, 3, entry.data->data(), entry.data->size(), SQLITE_STATIC);
    CHECK(sqlite3_step(insert_) == SQLITE_DONE && sqlite3_reset(insert_) == SQLITE_OK);
  }

 private:
  void execute(const char* sql) { CHECK(sqlite3_exec(database_, sql, nullptr, nullptr, nullptr) == SQLITE_OK); }

  sqlite3* database_ = nullptr;
  sqlite3_stmt* insert_ = nullptr;
};

struct Load {
  const char* name;
  std::size_t bytes;
  std::size_t appends;  // at least; with snapshots, until they are done
  int snapshots;
};

void measure(const char* name, Design& design, const Load& load) {
  const auto data = std::make_shared<const std::string>(load.bytes, 'e');
  const auto state = std::make_shared<const std::string>(load.snapshots > 0 ? 100 << 20 : 0, 's');
  std::atomic<Index> appended = 0;
  std::atomic<bool> saved = false;
  const std::jthread saver([&] {
    for (int i = 0; i < load.snapshots; ++i) design.save({appended, 1, source_of(state)});
    saved = true;
  });
  std::vector<Micros> times;
  while (times.size() < load.appends || !saved) {
    const Micros start = monotonic_now();
    design.append({appended + 1, 1, data});
    times.push_back(monotonic_now() - start);
    ++appended;
  }
  fmt::print("{:<28} {:<13} {} {:>9}\n", load.name, name, bench::percentiles(times),
             kSecond * times.size() / std::reduce(times.begin(), times.end()));
}

template <class Chosen>
void measure(const char* name, const fs::path& directory, const Load& load) {
  CHECK(fs::create_directory(directory));
  {
    Chosen design(directory);
    measure(name, design, load);
  }
  fs::remove_all(directory);
}

}  // namespace
}  // namespace hollowmere::replica

int main(int count, char** arguments) {
  using namespace hollowmere::replica;
  if (count != 2 || fs::exists(arguments[1])) {
    fmt::print(stderr, "usage: store_bench DIRECTORY, which must not exist\n");
    return 2;
  }
  fmt::print("{:<28} {:<13} {} {:>9}\n", "load", "design", hollowmere::bench::percentile_heads(), "a second");
  for (const Load& load : {Load{"300 B", 300, 5000, 0}, Load{"10 kB", 10'000, 3000, 0},
                           Load{"200 kB", 200'000, 1000, 0}, Load{"300 B beside 100 MB saves", 300, 100, 5}}) {
    measure<Sqlite>("SQLite", arguments[1], load);
    measure<GrowingFile>("growing file", arguments[1], load);
    measure<Shipped>("store", arguments[1], load);
  }
}
