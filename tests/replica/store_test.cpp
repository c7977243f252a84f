#include "replica/store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "base/codec.h"
#include "replica/bad_block.h"
#include "replica/file.h"
#include "replica/scan.h"
#include "replica/tally.h"
#include "support/scratch.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;
using simulation::bytes_of;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr Lineage kLineage{7, 1, 1};

class Stores : public testing::Test {
 protected:
  Stores() { seed(directory, {kLineage, bytes_of("genesis")}); }

  // One record for each of the entries 2 to `last`.
  void fill(Index last, std::uint32_t members = 3, std::size_t padding = 0) {
    Store store(directory, members);
    for (Index index = 2; index <= last; ++index) store.write(entry_write(index, padding));
  }

  static LogWrite entry_write(Index index, std::size_t padding = 0) {
    return {.hard_state = {2, 0},
            .entries = {{index, 2, bytes_of(fmt::format("<entry {}>", index) + std::string(padding, 'x'))}},
            .previous_term = index == 2 ? 1U : 2U};
  }

  [[nodiscard]] fs::path newest_segment() const {
    return directory / segment_name(scan(directory).segments.back().number);
  }
  static std::size_t find(const fs::path& path, std::string_view text) {
    return read_what_is_left(path).bytes.find(text);
  }
  static void spoil(const fs::path& path, std::size_t offset) {
    const File file(path, O_RDWR);
    file.write(offset, std::string(1, static_cast<char>(read_what_is_left(path).bytes.at(offset) ^ 1)));
  }

  Loaded load(std::uint32_t members = 3) { return Store(directory, members).take_loaded(); }

  void expect_damaged_with(std::size_t entries) {
    const Loaded loaded = load();
    EXPECT_THAT(loaded.damage, testing::Not(IsEmpty()));
    EXPECT_EQ(loaded.stored.entries.size(), entries);
    EXPECT_TRUE(fs::exists(directory / "damaged-1"));
    const Loaded again = load();  // the files are whole now, but the loss is remembered
    EXPECT_THAT(again.damage, IsEmpty());
    EXPECT_TRUE(again.stored.hard_state.damaged);
    EXPECT_EQ(again.stored.entries.size(), entries);
  }

  Scratch scratch;
  const fs::path directory = scratch / "data";
};

std::string text_of(Stored stored) {
  if (!stored.snapshot.data) stored.snapshot.data = bytes_of("");
  return encode(stored);
}

// Appends, overwrites, compactions and snapshots from a leader, with a restart after any of them.
TEST_F(Stores, LoadWhatTheSimulatedDiskDoes) {
  simulation::World world(1);
  simulation::Disk disk(load().stored);
  for (Term term = 2; term < 200; ++term) {
    Store store(directory, 3);
    const Stored stored = store.take_loaded().stored;
    ASSERT_EQ(text_of(stored), text_of(disk.load())) << term;
    const std::size_t kept = world.percent(70) ? stored.entries.size() : world.below(stored.entries.size() + 1);
    const Entry last = kept > 0 ? stored.entries[kept - 1] : Entry{stored.snapshot.index, stored.snapshot.term};
    if (world.percent(70)) {
      LogWrite write{.hard_state = {term}, .previous_term = last.term, .covered = stored.snapshot.index};
      for (Index i = 1, count = world.below(5); i <= count; ++i) {
        write.entries.push_back({last.index + i, term, bytes_of(std::string(world.spread(1, 200'000), 'x'))});
      }
      store.write(write);
      disk.write(write);
    } else {
      const SnapshotWrite snapshot = kept > 0 && world.percent(60)
                                         ? SnapshotWrite{last.index, last.term, source_of(bytes_of("own"))}
                                         : SnapshotWrite{last.index + 1, term, source_of(bytes_of("leader's"))};
      store.save(snapshot);
      disk.save(snapshot);
    }
  }
}

TEST_F(Stores, SmallAndLargeWritesMixFreely) {
  simulation::World world(1);
  simulation::Disk disk(load().stored);
  for (Index index = 2; index < 1'500;) {
    Store store(directory, 3);
    const Loaded loaded = store.take_loaded();
    ASSERT_THAT(loaded.damage, IsEmpty());
    ASSERT_TRUE(text_of(loaded.stored) == text_of(disk.load())) << index;
    for (const Index end = index + world.between(1, 200); index < end; ++index) {
      const LogWrite write = entry_write(index, world.percent(2) ? 700'000 : world.spread(1, 40'000));
      store.write(write);
      disk.write(write);
    }
  }
  EXPECT_GT(scan(directory).segments.size(), 1);
  EXPECT_TRUE(text_of(load().stored) == text_of(disk.load()));
}

TEST_F(Stores, NotesLastAsLongAsTheirClusterAndDamagedOnesHarmNothing) {
  EXPECT_EQ(Store(directory, 3).read_notes(), std::nullopt);
  for (const char* notes : {"first", "second"}) Store(directory, 3).save_notes(notes);
  EXPECT_EQ(Store(directory, 3).read_notes().value().bytes, "second");
  spoil(directory / kNotesName, find(directory / kNotesName, "second"));
  EXPECT_THAT(load().damage, IsEmpty());
  Store store(directory, 3);
  EXPECT_EQ(store.read_notes(), std::nullopt);
  store.save_notes("third");
  store.write({.join = Lineage{7, 2, 3}});
  EXPECT_EQ(store.read_notes().value().bytes, "third");
  store.write({.join = Lineage{8, 3, 3}});
  EXPECT_EQ(store.read_notes(), std::nullopt);
}

TEST_F(Stores, StayFlatUnderSnapshots) {
  Store store(directory, 3);
  for (Index index = 2; index < 100; ++index) {
    store.write(entry_write(index, 1 << 20));
    if (index % 10 == 0) store.save({index, 2, source_of(bytes_of("state"))});
  }
  std::uintmax_t bytes = 0;
  for (const fs::path& file : store_files(directory)) bytes += fs::file_size(file);
  EXPECT_LT(bytes, 30 << 20);
}

TEST_F(Stores, ATornLastWriteIsNoDamage) {
  fill(4);
  const std::string mark = read_what_is_left(directory / kMarkName).bytes;
  Store(directory, 3).write(entry_write(5));
  File(directory / kMarkName, O_WRONLY).write(0, mark);  // as if the sync had never returned
  spoil(newest_segment(), find(newest_segment(), "<entry 5>"));

  const Loaded loaded = load();
  EXPECT_THAT(loaded.damage, IsEmpty());
  EXPECT_EQ(loaded.stored.entries.size(), 3);
  Store(directory, 3).write(entry_write(5));
  EXPECT_EQ(load().stored.entries.size(), 4);
}

// After a failed sync the kernel serves the record from its cache, and no later sync of that file writes it.
TEST_F(Stores, ARecordThatOnlyTheCacheHeldIsDurableAfterARestart) {
  fill(4);
  const std::string mark = read_what_is_left(directory / kMarkName).bytes;
  Store(directory, 3).write(entry_write(5));
  File(directory / kMarkName, O_WRONLY).write(0, mark);
  const File never_written(newest_segment(), O_WRONLY);
  const std::size_t record = find(newest_segment(), "<entry 5>");

  Store(directory, 3).write(entry_write(6));
  never_written.write(record, std::string(8, '\0'));  // the cache is dropped
  const Loaded loaded = load();
  EXPECT_THAT(loaded.damage, IsEmpty());
  EXPECT_EQ(loaded.stored.entries.size(), 5);
}

TEST_F(Stores, AnUnreadableRecordIsDamageAndWhatPrecedesItIsKept) {
  fill(6, 3, 10'000);
  const BadBlock bad(newest_segment(), find(newest_segment(), "<entry 5>") + 5'000);
  EXPECT_THAT(read_directory(directory).damage, testing::Contains(HasSubstr("cannot be read from the disk")));
  expect_damaged_with(3);
}

TEST_F(Stores, AnUnreadableLastRecordIsDamageEvenWithoutTheMark) {
  fill(5, 3, 10'000);
  fs::remove(directory / kMarkName);
  const BadBlock bad(newest_segment(), find(newest_segment(), "<entry 5>") + 5'000);
  expect_damaged_with(3);
}

TEST_F(Stores, AnUnreadableSnapshotIsDamage) {
  fill(5);
  std::optional<Store> running(std::in_place, directory, 3);
  const BadBlock bad(directory / kSnapshotName, 0);
  EXPECT_EQ(running->read_snapshot().data, nullptr);
  running.reset();
  expect_damaged_with(0);
}

TEST_F(Stores, UnreadableNotesOrAnUnreadableMarkHarmNothing) {
  fill(5, 1);
  Store(directory, 1).save_notes("counts");
  for (const std::string_view name : {kMarkName, kNotesName}) {
    const BadBlock bad(directory / name, 0);
    Store store(directory, 1);
    EXPECT_EQ(store.take_loaded().stored.entries.size(), 4);
    EXPECT_EQ(store.read_notes().has_value(), name != kNotesName);
  }
}

TEST_F(Stores, ALastRecordThatDecayedAfterItsSyncIsDamage) {
  fill(5);
  spoil(newest_segment(), find(newest_segment(), "<entry 5>"));
  expect_damaged_with(3);
}

TEST_F(Stores, ABadRecordBeforeWholeOnesIsDamageEvenWithoutTheMark) {
  fill(5);
  fs::remove(directory / kMarkName);
  spoil(newest_segment(), find(newest_segment(), "<entry 3>"));
  expect_damaged_with(1);
}

TEST_F(Stores, ALogCutShortIsDamage) {
  fill(5);
  fs::resize_file(newest_segment(), find(newest_segment(), "<entry 4>"));
  expect_damaged_with(2);
}

TEST_F(Stores, AMissingSegmentIsDamage) {
  fill(5);
  fs::remove(newest_segment());
  expect_damaged_with(0);
}

TEST_F(Stores, ABadSnapshotIsNeverLoaded) {
  fill(5);
  spoil(directory / kSnapshotName, find(directory / kSnapshotName, "genesis"));
  expect_damaged_with(0);
  EXPECT_EQ(load().stored.snapshot.data, nullptr);
}

TEST_F(Stores, ASnapshotSavedInPiecesIsReadBackWholeOrNotAtAll) {
  const std::string piece = std::string(700'001, 'x') + "end";
  Store store(directory, 3);
  store.save({4, 2, std::make_shared<Source::element_type>([&](const Sink& sink) {
                for (int i = 0; i < 3; ++i) sink(piece);
              })});
  EXPECT_EQ(store.read_snapshot().index, 4);
  EXPECT_TRUE(*store.read_snapshot().data == piece + piece + piece);
  spoil(directory / kSnapshotName, 2'000'000);
  EXPECT_EQ(store.read_snapshot().data, nullptr);
}

TEST_F(Stores, AMissingSnapshotIsDamage) {
  fill(5);
  fs::remove(directory / kSnapshotName);
  expect_damaged_with(0);
}

TEST_F(Stores, DamageThatASnapshotCoversCostsNothing) {
  fill(6, 1);
  Store(directory, 1).save({4, 2, source_of(bytes_of("state"))});
  spoil(newest_segment(), find(newest_segment(), "<entry 3>"));
  const Loaded loaded = load(1);
  EXPECT_EQ(loaded.damage.size(), 1);
  EXPECT_FALSE(loaded.stored.hard_state.damaged);
  EXPECT_EQ(loaded.stored.entries.size(), 2);
}

TEST_F(Stores, NoFlippedBitChangesWhatIsLoadedUnnoticed) {
  fill(4);
  const std::string whole = text_of(load().stored);
  for (const fs::path& file : store_files(directory)) {
    for (std::size_t offset = 0; offset < fs::file_size(file); ++offset) {
      spoil(file, offset);
      const Stored stored = read_directory(directory).stored;
      EXPECT_TRUE(stored.hard_state.damaged || text_of(stored) == whole) << file << " at " << offset;
      spoil(file, offset);
    }
  }
}

TEST_F(Stores, ALoneMemberRefusesDamageAndLeavesItsFiles) {
  fill(5, 1);
  spoil(newest_segment(), find(newest_segment(), "<entry 3>"));
  const auto files = store_files(directory);
  EXPECT_THAT([&] { load(1); }, ThrowsMessage<StoreError>(HasSubstr("restore a backup")));
  EXPECT_EQ(store_files(directory), files);
}

TEST_F(Stores, JoiningAnEpochSetsTheOldOneAside) {
  fill(5);
  Store(directory, 3).write({.join = Lineage{7, 2, 3}});
  EXPECT_EQ(text_of(load().stored), text_of({{7, 2, 3}}));
  EXPECT_EQ(read_directory(directory / "replaced-1").stored.entries.size(), 4);
}

TEST_F(Stores, SeedingRefusesDataUnlessToldToReplaceIt) {
  EXPECT_THAT(
      [&] {
        seed(directory, {{7, 2}, bytes_of("new")});
      },
      ThrowsMessage<StoreError>(HasSubstr("already holds")));
  seed(directory, {{7, 2}, bytes_of("new"), true, true});
  const Stored stored = load().stored;
  EXPECT_EQ(*stored.snapshot.data, "new");
  EXPECT_TRUE(stored.hard_state.founder);
  EXPECT_NE(stored.lineage.origin, 0);
}

TEST_F(Stores, OnlyOneMayOpenADirectory) {
  const Store store(directory, 3);
  EXPECT_THAT([&] { load(); }, ThrowsMessage<StoreError>(HasSubstr("in use")));
  EXPECT_THAT([&] { return read_directory(directory); }, ThrowsMessage<StoreError>(HasSubstr("in use")));
}

TEST_F(Stores, WaitsForAnOwnerThatIsOnItsWayOut) {
  auto dying = std::make_unique<Store>(directory, 3);
  const std::jthread end([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    dying.reset();
  });
  EXPECT_EQ(*load().stored.snapshot.data, "genesis");
}

TEST_F(Stores, AMemberOfThreeCannotRunAlone) {
  fill(2);
  EXPECT_THAT([&] { load(1); }, ThrowsMessage<StoreError>(HasSubstr("cluster of 3")));
}

TEST_F(Stores, ALaterFormatIsRefusedAndNotTakenForDamage) {
  const std::string head = encode(kStoreVersion + 1);
  File(directory / kSnapshotName, O_WRONLY).write(0, frame_header({}, head) + head);
  EXPECT_THAT([&] { load(); }, ThrowsMessage<StoreError>(HasSubstr(fmt::format("has format {}", kStoreVersion + 1))));
}

TEST_F(Stores, ThereIsNoFormatZero) {
  const std::string head = encode(0U);
  File(directory / kSnapshotName, O_WRONLY).write(0, frame_header({}, head) + head);
  EXPECT_THAT([&] { load(); }, ThrowsMessage<StoreError>(HasSubstr("has format 0")));
}

TEST_F(Stores, AFullDiskThrowsAndLosesNothingEarlier) {
  fill(4);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{4096, usual.rlim_max};
  {
    Store store(directory, 3);
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &small);
    EXPECT_THROW(store.write(entry_write(5, 8192)), StoreError);
    EXPECT_THROW(store.save({4, 2, source_of(bytes_of(std::string(8192, 'x')))}), StoreError);
    setrlimit(RLIMIT_FSIZE, &usual);
    std::signal(SIGXFSZ, handler);
  }
  const Loaded loaded = load();
  EXPECT_THAT(loaded.damage, IsEmpty());
  EXPECT_EQ(loaded.stored.entries.size(), 3);
}

}  // namespace
}  // namespace hollowmere::replica
