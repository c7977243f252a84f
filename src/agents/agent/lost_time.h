#pragma once

#include <algorithm>

#include "base/time.h"

namespace hollowmere::agent {

// Tells whether this agent's host is behind: short of processor time, and not just late once. That may stall the agent
// itself, or only its packets. The next stall of such a host can be many times as long as any so far, so the
// controllers do not take a short silence there for a failure.
class LostTime {
 public:
  // Call it at each tick, with how late that is. Returns whether the host has just fallen behind.
  bool add(Micros late_us, Micros tick_us) {
    if (late_us >= kLeastStall) debt_us_ += std::min(late_us, kMostForOneStall);
    debt_us_ = std::clamp<Micros>(debt_us_ - ceil_div(tick_us, kTimeForEachForgiven), 0, kMostDebt);
    const bool was_behind = is_behind_;
    is_behind_ = debt_us_ > (was_behind ? 0 : kBehindAt);
    return is_behind_ && !was_behind;
  }

  [[nodiscard]] bool is_behind() const { return is_behind_; }

 private:
  static constexpr Micros kLeastStall = 5 * kMillisecond;
  static constexpr Micros kMostForOneStall = 40 * kMillisecond;  // so one alone is never enough
  static constexpr Micros kBehindAt = 60 * kMillisecond;
  static constexpr Micros kTimeForEachForgiven = 100;      // a host may lose 1% of its time
  static constexpr Micros kMostDebt = 300 * kMillisecond;  // so it has caught up after 30 s without a stall

  Micros debt_us_ = 0;
  bool is_behind_ = false;
};

}  // namespace hollowmere::agent
