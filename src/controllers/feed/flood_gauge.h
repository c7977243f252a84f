#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace hollowmere::feed {

// Tells a flood of new grants from ordinary work.
//
// A write to an agent costs a system call here and a wake-up there, however little it holds, and so does each step of
// a probe. That buys a start within milliseconds. In a flood it would take the processors from the admissions instead.
// journal/health.md has what holding news back gains.
class FloodGauge {
 public:
  void count_grant(Micros now) { busy_until_ = std::clamp(busy_until_ + kForEachGrant, now, now + kMostBacklog); }

  // How long news that is not urgent waits for more to share its write. A few agents cost little even in a flood.
  [[nodiscard]] Micros hold(std::size_t agents, Micros now) const {
    if (busy_until_ - now < kFloodBacklog) return 0;
    return std::min(kLongestHold, static_cast<Micros>(agents) * kHoldForEachAgent);
  }

  // Beside a hold this long, hurrying a probe gains little.
  static constexpr Micros kLongHold = 10 * kMillisecond;

 private:
  // A flood is more than 4,000 grants a second, once it is 1,000 ahead of that pace.
  static constexpr Micros kForEachGrant = 250;
  static constexpr Micros kFloodBacklog = 250 * kMillisecond;
  static constexpr Micros kMostBacklog = 400 * kMillisecond;
  static constexpr Micros kHoldForEachAgent = 150;
  static constexpr Micros kLongestHold = 60 * kMillisecond;

  Micros busy_until_ = -kNever;
};

}  // namespace hollowmere::feed
