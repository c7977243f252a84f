// A data directory on its way into another history, and the override that it may get there.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "replica/file.h"
#include "replica/interruption.h"
#include "replica/scan.h"
#include "replica/store.h"
#include "replica/tally.h"
#include "support/known.h"
#include "support/scratch.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;
using simulation::bytes_of;
using testing::IsEmpty;

constexpr Lineage kOld{7, 1, 1};
constexpr Lineage kNew{7, 2, 2};

LogWrite first_term() { return {.hard_state = {2, 0}, .entries = {{2, 2, bytes_of("confirmed")}}, .previous_term = 1}; }

class NewHistory : public testing::Test {
 protected:
  NewHistory() { fill(); }

  void fill() {
    fs::remove_all(directory);
    seed(directory, {kOld, bytes_of("genesis")});
    Store(directory, 3).write(first_term());
  }

  void recover() { seed(directory, {kNew, bytes_of("recovered"), true, true}); }
  static bool has_override(const fs::path& path) { return Store(path, 3).take_loaded().stored.hard_state.founder; }

  static void expect_old(const Loaded& loaded) {
    EXPECT_THAT(loaded.damage, IsEmpty());
    EXPECT_EQ(loaded.stored.lineage, kOld);
    EXPECT_EQ(loaded.stored.entries.size(), 1);
  }

  static bool gets_through(const std::function<void()>& work, Interruption::Kind kind, int calls) {
    const pid_t child = ::fork();
    if (child == 0) {
      try {
        const Interruption interruption(kind, calls);
        work();
      } catch (const StoreError&) {
        ::_exit(1);
      }
      ::_exit(0);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    return status == 0;
  }

  // After an interruption at any call the directory has one history, whole, and the work can be done again.
  void interrupt_everywhere(const std::function<void()>& work, const std::function<void(const Stored&)>& expect_new) {
    for (const auto kind : {Interruption::killed, Interruption::disk_full}) {
      int unchanged = 0;
      for (int calls = 0; fill(), !gets_through(work, kind, calls); ++calls) {
        SCOPED_TRACE(testing::Message() << "kind " << kind << ", after " << calls << " calls");
        ASSERT_LT(calls, 200);
        if (const Loaded left = read_directory(directory); left.stored.lineage == kNew) {
          EXPECT_THAT(left.damage, IsEmpty());
          expect_new(left.stored);
        } else {
          expect_old(left);
          ++unchanged;
        }
        work();
        expect_new(Store(directory, 3).take_loaded().stored);
        expect_old(read_directory(directory / "replaced-1"));
      }
      EXPECT_GT(unchanged, 3);
    }
  }

  Scratch scratch;
  const fs::path directory = scratch / "data";
  const fs::path copy = scratch / "copy";
};

TEST_F(NewHistory, SeedingIsAllOrNothing) {
  interrupt_everywhere([&] { recover(); },
                       [](const Stored& stored) {
                         ASSERT_TRUE(stored.snapshot.data);
                         EXPECT_EQ(*stored.snapshot.data, "recovered");
                         EXPECT_TRUE(stored.hard_state.founder);
                       });
}

TEST_F(NewHistory, JoiningIsAllOrNothing) {
  interrupt_everywhere([&] { Store(directory, 3).write({.join = kNew, .hard_state = {.damaged = true}}); },
                       [](const Stored& stored) {
                         EXPECT_EQ(stored.lineage, kNew);
                         EXPECT_TRUE(stored.hard_state.damaged);
                       });
}

TEST_F(NewHistory, ADirectoryOfAnEarlierReleaseIsCopiedWholeBeforeItGetsTodaysFormat) {
  const fs::path old = HOLLOWMERE_SOURCE_DIR "/tests/replica/fixtures/format-4-features-3/data";
  const std::string stored = encode(scan(old).loaded.stored);
  const auto start_over = [&] {
    fs::remove_all(directory);
    fs::copy(old, directory);
  };
  const auto open = [&] { const Store store(directory, 3); };
  const auto has_whole_copy = [&] {
    return std::ranges::all_of(store_files(old), [&](const fs::path& file) {
      return read_what_is_left(directory / "before-upgrade-1" / file.filename()).bytes == read_what_is_left(file).bytes;
    });
  };
  for (const auto kind : {Interruption::killed, Interruption::disk_full}) {
    int calls = 0;
    for (; start_over(), !gets_through(open, kind, calls); ++calls) {
      SCOPED_TRACE(testing::Message() << "kind " << kind << ", after " << calls << " calls");
      ASSERT_LT(calls, 200);
      EXPECT_TRUE(scan(directory).format < kStoreVersion || has_whole_copy());
      EXPECT_TRUE(encode(Store(directory, 3).take_loaded().stored) == stored);
      EXPECT_TRUE(has_whole_copy());
      EXPECT_EQ(scan(directory).format, kStoreVersion);
    }
    EXPECT_GT(calls, 15);
    open();
    EXPECT_FALSE(fs::exists(directory / "before-upgrade-2"));
  }
}

TEST_F(NewHistory, TheOverrideOutlastsRestartsUntilItIsUsed) {
  recover();
  EXPECT_TRUE(has_override(directory));
  Store(directory, 3).write({.hard_state = {.term = 2, .vote = 0, .founder = true}});
  EXPECT_TRUE(has_override(directory));
  Store(directory, 3).write(first_term());
  EXPECT_FALSE(has_override(directory));
}

TEST_F(NewHistory, ACopyNeverHasTheOverride) {
  recover();
  fs::copy(directory, copy);
  EXPECT_TRUE(read_directory(copy).override_lapsed);
  Store(directory, 3).write(first_term());
  fs::remove_all(directory);
  fs::copy(copy, directory);  // its files may get the inodes of those that were removed
  EXPECT_FALSE(has_override(directory));
}

// A file system that is rolled back in place brings the very same file back too.
TEST_F(NewHistory, N1NorHasTheOriginalOnceACopyHasRunInItsPlace) {
  recover();
  fs::rename(directory, copy);
  fs::copy(copy, directory);
  Store(directory, 3).write(first_term());
  fs::remove_all(directory);
  fs::rename(copy, directory);
  EXPECT_FALSE(has_override(directory));
}

// Another machine has its own memory, so the copy's run leaves no trace on this one.
TEST_F(NewHistory, N1NorOnceItsCopyHasRunOnAnotherMachine) {
  recover();
  fs::copy(directory, copy);
  fs::remove(copy / kFoundingName);
  Store(copy, 3).write(first_term());
  ASSERT_FALSE(has_override(copy));
  expected_failure("N1", !has_override(directory));
}

TEST_F(NewHistory, N1794AnOverrideEndsButTheClustersThatItReplacesAreRemembered) {
  seed(directory, {.lineage = kNew, .state = bytes_of("recovered"), .replace = true, .founder = true, .replaces = {9}});
  for (int start = 0; start < 2; ++start) {
    Store(directory, 3).write(first_term());
    EXPECT_FALSE(has_override(directory));
    EXPECT_THAT(read_directory(directory).stored.replaces, testing::ElementsAre(9));
  }
}

TEST_F(NewHistory, NorHasOneOfHardLinksOnceItIsUsed) {
  recover();
  fs::copy(directory, copy, fs::copy_options::recursive | fs::copy_options::create_hard_links);
  Store(directory, 3).write(first_term());
  EXPECT_FALSE(has_override(copy));
}

TEST_F(NewHistory, ALostTailDoesNotBringTheOverrideBack) {
  recover();
  Store(directory, 3).write(first_term());
  fs::remove(directory / segment_name(2));
  fs::remove(directory / kMarkName);
  EXPECT_FALSE(has_override(directory));
}

TEST_F(NewHistory, ADamagedDirectoryNeverUsesTheOverride) {
  recover();
  EXPECT_TRUE(has_override(directory));
  File(directory / segment_name(2), O_WRONLY).write(0, std::string(64, '\0'));
  EXPECT_FALSE(has_override(directory));
  EXPECT_FALSE(has_override(directory));
}

TEST_F(NewHistory, WhatRootSeedsBelongsToTheDirectorysOwner) {
  constexpr uid_t kService = 54321;
  if (::chown(directory.c_str(), kService, kService) != 0) GTEST_SKIP() << "only root can give files away";
  recover();
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    struct stat status {};
    ASSERT_EQ(::stat(entry.path().c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kService) << entry.path();
  }
}

TEST_F(NewHistory, ADirectoryOfAnotherSizeOfClusterIsLeftAloneUntilARestore) {
  const Stored stored = Store(directory, 5).take_loaded().stored;
  EXPECT_EQ(stored.other_members, 3);
  EXPECT_FALSE(stored.snapshot.data);
  expect_old(Store(directory, 3).take_loaded());
}

}  // namespace
}  // namespace hollowmere::replica
