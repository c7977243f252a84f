#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace hollowmere::self_timing {

// The processor time that this thread takes for `work`.
double nanoseconds_for(auto work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  };
  const std::int64_t before = used();
  work();
  return static_cast<double>(used() - before);
}

// The first round pays for new pages and cold caches. A busy machine gets fewer, so that its agent starts in time.
void in_rounds(auto round) {
  constexpr int kLeastRounds = 3;
  constexpr int kMostRounds = 5;
  const Micros end = monotonic_now() + 10 * kMillisecond;
  for (int count = 0; count < kMostRounds && (count < kLeastRounds || monotonic_now() < end); ++count) round();
}

}  // namespace hollowmere::self_timing
