#include "agent_host/time_mark_file.h"

#include <gtest/gtest.h>
#include <fstream>

#include "base/check.h"

namespace hollowmere::agent_host {
namespace {

class TimeMarks : public testing::Test {
 protected:
  TimeMarks() { CHECK(mkdtemp(disk.data()) != nullptr); }
  ~TimeMarks() override { std::filesystem::remove_all(disk); }

  [[nodiscard]] agent::Settings loaded() const {
    agent::Settings settings;
    TimeMarkFile(disk).load(settings);
    return settings;
  }

  std::string disk = std::filesystem::temp_directory_path() / "hollowmere-test-XXXXXX";
};

TEST_F(TimeMarks, N64TheNextProcessHasTheLastOne) {
  EXPECT_FALSE(loaded().time_mark);
  TimeMarkFile(disk).save({7, kSecond});
  TimeMarkFile(disk).save({7, 6 * kSecond});
  const agent::Settings settings = loaded();
  EXPECT_EQ(settings.time_mark.value().cluster, 7);
  EXPECT_EQ(settings.time_mark.value().plant_us, 6 * kSecond);
  EXPECT_FALSE(settings.has_booted);
}

TEST_F(TimeMarks, ADamagedOneIsNotBelieved) {
  TimeMarkFile(disk).save({7, kSecond});
  std::ofstream(std::filesystem::directory_iterator(disk)->path(), std::ios::app) << "!";
  EXPECT_FALSE(loaded().time_mark);
}

TEST_F(TimeMarks, ADiskThatHasGoneStopsNothing) {
  std::filesystem::remove(disk);
  TimeMarkFile(disk).save({7, kSecond});
  EXPECT_FALSE(loaded().time_mark);
}

}  // namespace
}  // namespace hollowmere::agent_host
