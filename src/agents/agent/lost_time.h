#pragma once

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::agent {

// Tells whether this agent's host is behind: short of processor time, and not just late once. That may stall the agent
// itself, or only its packets. The next stall of such a host can be many times as long as any so far, so the
// controllers do not take a short silence there for a failure.
//
// A stall before that is a *surprise*. Hosts share machines and networks, so it warns of the others' stalls too.
class LostTime {
 public:
  // Call it at each tick, with how late that is. Returns whether the controllers should be told at once.
  bool add(Micros late_us, Micros tick_us) {
    surprise_lasts_us_ -= tick_us;
    if (surprise_lasts_us_ <= 0) surprise_us_ = 0;
    // A stall that loses frames is a fault like any other.
    const bool is_surprise = !is_behind_ && late_us >= kLeastSurprise && late_us <= micros(timers::kMaxLag);
    const bool surprises = is_surprise && surprise_us_ == 0;
    if (is_surprise) {
      surprise_us_ = std::max(surprise_us_, late_us);
      surprise_lasts_us_ = kSurpriseLasts;
    }
    if (late_us >= kLeastStall) debt_us_ += std::min(late_us, kMostForOneStall);
    debt_us_ = std::clamp<Micros>(debt_us_ - ceil_div(tick_us, kTimeForEachForgiven), 0, kMostDebt);
    const bool was_behind = is_behind_;
    is_behind_ = debt_us_ > (was_behind ? 0 : kBehindAt);
    return surprises || (is_behind_ && !was_behind);
  }

  // Zero unless there has just been one.
  [[nodiscard]] Micros surprise_us() const { return surprise_us_; }
  [[nodiscard]] bool is_behind() const { return is_behind_; }

 private:
  static constexpr Micros kLeastStall = 5 * kMillisecond;
  static constexpr Micros kLeastSurprise = 15 * kMillisecond;
  static constexpr Micros kSurpriseLasts = micros(timers::kDownAfter);  // as long as a silence that it has begun
  static constexpr Micros kMostForOneStall = 40 * kMillisecond;         // so one alone is never enough
  static constexpr Micros kBehindAt = 60 * kMillisecond;
  static constexpr Micros kTimeForEachForgiven = 100;      // a host may lose 1% of its time
  static constexpr Micros kMostDebt = 300 * kMillisecond;  // so it has caught up after 30 s without a stall

  Micros debt_us_ = 0;
  bool is_behind_ = false;
  Micros surprise_us_ = 0;
  Micros surprise_lasts_us_ = 0;
};

}  // namespace hollowmere::agent
