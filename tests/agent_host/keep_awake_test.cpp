#include "agent_host/keep_awake.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace hollowmere::agent_host {
namespace {

constexpr Micros kPatience = 60 * kSecond;

struct Spinner {
  pid_t id = 0;
  char state = 0;  // R if it wants to run, S if it sleeps
};

Spinner find_spinner() {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    Spinner found;
    std::string name;
    std::ifstream(task.path() / "stat") >> found.id >> name >> found.state;
    if (name == "(keep-awake)") return found;
  }
  return {};
}

bool spins_at_idle_priority_only_on(int core) {
  const auto [id, state] = find_spinner();
  cpu_set_t cores;
  return state == 'R' && sched_getscheduler(id) == SCHED_IDLE && sched_getaffinity(id, sizeof cores, &cores) == 0 &&
         CPU_COUNT(&cores) == 1 && CPU_ISSET(core, &cores);
}

bool comes_true(const auto& condition) {
  for (const Micros end = monotonic_now() + kPatience; monotonic_now() < end;) {
    if (condition()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

TEST(KeepAwake, FollowsItsCallerFromCoreToCoreAndEndsInTheMiddleOfASpin) {
  std::jthread([] {
    cpu_set_t allowed;
    ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
    KeepAwake keep_awake(2);
    for (int core = 0, tried = 0; core < CPU_SETSIZE && tried < 2; ++core) {
      if (!CPU_ISSET(core, &allowed)) continue;
      ++tried;
      cpu_set_t only;
      CPU_ZERO(&only);
      CPU_SET(core, &only);
      ASSERT_EQ(sched_setaffinity(0, sizeof only, &only), 0);
      keep_awake.until(kNever);
      EXPECT_TRUE(comes_true([&] { return spins_at_idle_priority_only_on(core); }));
    }
  }).join();
}

TEST(KeepAwake, RestsWhenTheTimeHasComeAndSpinsAgainWhenAsked) {
  KeepAwake keep_awake(2);
  keep_awake.until(monotonic_now() + kMillisecond);
  EXPECT_TRUE(comes_true([] { return find_spinner().state == 'S'; }));
  keep_awake.until(kNever);
  EXPECT_EQ(find_spinner().state, 'R');
}

// N2282
TEST(KeepAwake, StartsNoThreadUnderAQuotaThatItCouldUseUp) {
  const auto threads = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); };
  KeepAwake keep_awake(1.5);
  const auto before = threads();
  keep_awake.until(kNever);
  EXPECT_LE(threads(), before);
}

}  // namespace
}  // namespace hollowmere::agent_host
