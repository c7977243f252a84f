#include "server/relay.h"

#include <gtest/gtest.h>
#include <future>
#include <numeric>

namespace hollowmere::server {
namespace {

TEST(Relay, LightTasksNeverOvertakeHeavyOnes) {
  Relay relay;
  relay.thread.start("relay", [](const std::exception& error) { FAIL() << error.what(); });
  std::vector<int> wanted(20'000);
  std::iota(wanted.begin(), wanted.end(), 0);
  std::vector<int> done;
  for (const int task : wanted) relay.run(task % 1'000 == 999, [&done, task] { done.push_back(task); });
  std::promise<void> finished;
  relay.run(false, [&] { finished.set_value(); });
  finished.get_future().wait();
  relay.thread.stop();
  EXPECT_EQ(done, wanted);
}

}  // namespace
}  // namespace hollowmere::server
