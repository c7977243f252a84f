#include "agent_host/loop_guard.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/machine.h"

namespace hollowmere::agent_host {
namespace {

bool is_real_time() { return (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO; }

void work_for(Micros us) {
  const auto used_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec / 1'000;
  };
  for (const Micros end = used_us() + us; used_us() < end;) continue;
}

// One thread plays both sides, on a clock that the test moves. It uses next to no processor time unless it is told to.
void as_a_loop(const auto& test) {
  bool is_allowed = false;
  std::jthread([&] { is_allowed = ask_for_real_time(1); }).join();
  if (!is_allowed || sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "this process may not change its priority";
  std::jthread([&] {
    LoopGuard guard;
    guard.note_round(0);
    test(guard);
  }).join();
}

// N2284
TEST(LoopGuard, RaisesALoopThatStarvesForAWhile) {
  as_a_loop([](LoopGuard& guard) {
    EXPECT_FALSE(guard.look(20 * kMillisecond));
    EXPECT_FALSE(guard.look(22 * kMillisecond)) << "the whole process may have been stalled";
    EXPECT_FALSE(is_real_time());
    EXPECT_TRUE(guard.look(kSecond));
    EXPECT_TRUE(is_real_time());
    EXPECT_LT(guard.next_look(), kNever);
    std::jthread([] { EXPECT_FALSE(is_real_time()); }).join();
    guard.note_round(kSecond + 500 * kMillisecond);
    EXPECT_TRUE(guard.look(kSecond + 500 * kMillisecond));
    guard.note_round(2 * kSecond);
    EXPECT_FALSE(guard.look(2 * kSecond));
    EXPECT_FALSE(is_real_time());
    EXPECT_EQ(guard.next_look(), kNever);
  });
}

TEST(LoopGuard, PutsOneLateRoundAheadOfTheFramesButNoTable) {
  as_a_loop([](LoopGuard& guard) {
    guard.expect_round(kMillisecond);
    guard.look(2 * kMillisecond);
    EXPECT_FALSE(is_real_time());
    guard.look(3 * kMillisecond);
    EXPECT_TRUE(is_real_time());
    guard.expect_round(3 * kMillisecond);
    guard.look(6 * kMillisecond);
    EXPECT_FALSE(is_real_time()) << "the frames have their turn between two such rounds";
    guard.expect_round(kNever);
    guard.look(15 * kMillisecond);
    EXPECT_FALSE(is_real_time());
  });
}

TEST(LoopGuard, LeavesALoopOrdinaryThatHasMoreThanAFifthOfACore) {
  as_a_loop([](LoopGuard& guard) {
    guard.look(22 * kMillisecond);
    work_for(2 * kMillisecond);
    EXPECT_FALSE(guard.look(27 * kMillisecond));
    EXPECT_TRUE(guard.look(kSecond));
    work_for(2 * kMillisecond);
    EXPECT_FALSE(guard.look(kSecond + 2 * kMillisecond));
    EXPECT_FALSE(is_real_time());
  });
}

}  // namespace
}  // namespace hollowmere::agent_host
