#include "agent_host/state_file.h"

#include <gtest/gtest.h>
#include <fstream>

#include "base/check.h"

namespace hollowmere::agent_host {
namespace {

namespace fs = std::filesystem;

const attachment::Program kPlc{attachment::Role::sink, "plc", "strip"};

class StateFiles : public testing::Test {
 protected:
  StateFiles() { CHECK(mkdtemp(folder.data()) != nullptr); }
  ~StateFiles() override { fs::remove_all(folder); }

  [[nodiscard]] fs::path only_file() const { return fs::directory_iterator(folder)->path(); }

  std::string folder = fs::temp_directory_path() / "hollowmere-test-XXXXXX";
};

TEST_F(StateFiles, HoldTheLastWriteForTheSameSinkOfTheSameChain) {
  for (const std::string& bytes : {std::string("short"), std::string(200'000, 'x'), std::string("short again")}) {
    open_state_file(folder, kPlc)->write(bytes);
    EXPECT_EQ(open_state_file(folder, kPlc)->read(), bytes);
  }
  EXPECT_EQ(open_state_file(folder, {kPlc.role, "plc", "other"})->read(), "");
}

TEST_F(StateFiles, AreNotBelievedAfterABoot) {
  open_state_file(folder, kPlc)->write("old");
  std::fstream(only_file()) << "its boot";
  EXPECT_EQ(open_state_file(folder, kPlc)->read(), "");
}

TEST_F(StateFiles, AreRemovedWhenOldAndNotInUse) {
  auto shelf = open_state_file(folder, kPlc);
  const auto is_kept_after = [&](std::chrono::days age) {
    fs::last_write_time(only_file(), fs::file_time_type::clock::now() - age);
    remove_old_state_files(folder);
    return !fs::is_empty(folder);
  };
  ASSERT_TRUE(is_kept_after(std::chrono::days(8)));
  shelf.reset();
  ASSERT_TRUE(is_kept_after(std::chrono::days(6)));
  EXPECT_FALSE(is_kept_after(std::chrono::days(8)));
}

TEST_F(StateFiles, AreDoneWithoutIfTheFolderIsGone) { EXPECT_EQ(open_state_file(folder + "/gone", kPlc), nullptr); }

}  // namespace
}  // namespace hollowmere::agent_host
