#include "self_timing/rounds.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <ctime>

#include "base/time.h"

namespace hollowmere::self_timing {
namespace {

constexpr int kOtherCores = 7;
constexpr Micros kTimeForOtherCores = 12 * kMillisecond;

double with_the_clock(absl::FunctionRef<void()> work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  };
  const std::int64_t before = used();
  work();
  return static_cast<double>(used() - before);
}

// The kernel chooses which.
void move_to_another_core() {
  cpu_set_t own;
  if (sched_getaffinity(0, sizeof own, &own) != 0) return;
  cpu_set_t others = own;
  CPU_CLR(sched_getcpu(), &others);
  if (sched_setaffinity(0, sizeof others, &others) == 0) sched_setaffinity(0, sizeof own, &own);
}

}  // namespace

double nanoseconds_for(absl::FunctionRef<void()> work) {
  static const double kClockNs = [] {
    double least_ns = HUGE_VAL;
    for (int count = 0; count < 32; ++count) least_ns = std::min(least_ns, with_the_clock([] {}));
    return least_ns;
  }();
  return std::max(0.0, with_the_clock(work) - kClockNs);
}

void in_rounds(int rounds, absl::FunctionRef<void()> round) {
  for (int count = 0; count < rounds; ++count) round();
  const Micros end = monotonic_now() + kTimeForOtherCores;
  for (int moves = 0; moves < kOtherCores && monotonic_now() < end; ++moves) {
    move_to_another_core();
    for (int count = 0; count < rounds / 2; ++count) round();
  }
}

}  // namespace hollowmere::self_timing
