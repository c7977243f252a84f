#include "agent_host/state_file.h"

#include <gtest/gtest.h>
#include <fstream>

#include "base/check.h"

namespace hollowmere::agent_host {
namespace {

namespace fs = std::filesystem;

const attachment::Program kPlc{attachment::Role::sink, "plc", "strip"};

class Shelves : public testing::Test {
 protected:
  Shelves() { CHECK(mkdtemp(folder.data()) != nullptr && mkdtemp(disk.data()) != nullptr); }
  ~Shelves() override {
    fs::remove_all(folder);
    fs::remove_all(disk);
  }

  [[nodiscard]] fs::path only_file() const { return fs::directory_iterator(folder)->path(); }
  void boot() const { std::fstream(only_file()) << "its boot"; }
  // Each of these two is the whole life of an agent.
  void write(std::string_view bytes) const { StateFiles(folder, disk).open(kPlc)->write(bytes); }
  [[nodiscard]] std::string read() const { return StateFiles(folder, disk).open(kPlc)->read(); }

  std::string folder = fs::temp_directory_path() / "hollowmere-test-XXXXXX";
  std::string disk = folder;
};

TEST_F(Shelves, HoldTheLastWriteForTheSameSinkOfTheSameChain) {
  const StateFiles files(folder, "");
  for (const std::string& bytes : {std::string("short"), std::string(200'000, 'x'), std::string("short again")}) {
    files.open(kPlc)->write(bytes);
    EXPECT_EQ(files.open(kPlc)->read(), bytes);
  }
  EXPECT_EQ(files.open({kPlc.role, "plc", "other"})->read(), "");
}

TEST_F(Shelves, OutlastBootsAfterAnOrderlyStop) {
  write("kept");
  boot();
  { const StateFiles without_a_grant(folder, disk); }
  fs::remove(only_file());
  EXPECT_EQ(read(), "kept");
}

TEST_F(Shelves, AreNotBelievedAfterALossOfPower) {
  write("older");
  const StateFiles never_stopped(folder, disk);
  never_stopped.open(kPlc)->write("old");
  boot();
  EXPECT_EQ(read(), "");
}

TEST_F(Shelves, AreNotTakenFromADamagedCopy) {
  write("kept");
  std::ofstream(fs::directory_iterator(disk)->path(), std::ios::app) << "!";
  boot();
  EXPECT_EQ(read(), "");
}

TEST_F(Shelves, OfAnotherAgentAreNotCopied) {
  StateFiles(folder, "").open(kPlc)->write("another's");
  { const StateFiles files(folder, disk); }
  EXPECT_TRUE(fs::is_empty(disk));
}

TEST_F(Shelves, N1562AreKeptWhateverTheDate) {
  write("kept");
  fs::remove(only_file());
  fs::last_write_time(fs::directory_iterator(disk)->path(), fs::file_time_type::clock::now() - std::chrono::years(20));
  EXPECT_EQ(read(), "kept");
}

TEST_F(Shelves, AreRemovedWhenTooManyOthersHaveBeenUsedSince) {
  auto shelf = StateFiles(folder, "").open(kPlc);
  const fs::path file = only_file();
  const auto is_kept_after = [&](std::chrono::days age) {
    fs::last_write_time(file, fs::file_time_type::clock::now() - age);
    const StateFiles files(folder, "");
    return fs::exists(file);
  };
  for (std::size_t index = 0; index < StateFiles::kMostIdleFiles; ++index) {
    const fs::path other = folder + "/" + std::to_string(index) + ".state";
    std::ofstream(other).flush();
    fs::last_write_time(other, fs::file_time_type::clock::now() - std::chrono::days(90));
  }
  ASSERT_TRUE(is_kept_after(std::chrono::days(91)));
  fs::copy(file, disk + "/as a killed agent leaves it");
  shelf.reset();
  fs::rename(disk + "/as a killed agent leaves it", file);
  ASSERT_TRUE(is_kept_after(std::chrono::days(91)));
  ASSERT_TRUE(is_kept_after(std::chrono::days(91))) << "one of the others has gone in its place";
  std::ofstream(folder + "/one more.state").flush();
  EXPECT_FALSE(is_kept_after(std::chrono::days(91)));
}

TEST_F(Shelves, N1753StayOnTheDiskIfTheyCannotBeTakenBack) {
  write("kept");
  fs::remove(only_file());
  { const StateFiles files(folder + "/gone", disk); }
  EXPECT_EQ(read(), "kept");
}

TEST_F(Shelves, N1900LeaveTheDiskOnceTheirChainIsServed) {
  write("kept");
  fs::remove(only_file());
  {
    const StateFiles files(folder + "/gone", disk);
    const std::unique_ptr<carrier::Shelf> shelf = files.open(kPlc);
    EXPECT_EQ(shelf ? shelf->read() : "none", "kept");
  }
  EXPECT_EQ(read(), "");
}

TEST_F(Shelves, AreDoneWithoutIfTheFolderIsGone) { EXPECT_EQ(StateFiles(folder + "/gone", "").open(kPlc), nullptr); }

}  // namespace
}  // namespace hollowmere::agent_host
