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

// The first rounds pay for new pages and cold caches. A busy machine gets half as many, so that its agent starts in
// time.
void in_rounds(int rounds, auto round) {
  const Micros end = monotonic_now() + 10 * kMillisecond;
  for (int count = 0; count < rounds && (2 * count < rounds || monotonic_now() < end); ++count) round();
}

}  // namespace hollowmere::self_timing
