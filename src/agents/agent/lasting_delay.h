#pragma once

#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::agent {

// The delay that every keep-alive of a link has had for longer than a host may stall. A busy host makes some of them
// late, but only the link makes them all late.
class LastingDelay {
 public:
  // Call it for each keep-alive.
  void add(Micros delay_us, Micros tick_us) {
    least_us_ = std::min(least_us_, delay_us);
    span_us_ += tick_us;
    if (span_us_ < micros(timers::kMaxLag)) return;
    least_before_us_ = std::exchange(least_us_, kNever);
    span_us_ = 0;
  }

  [[nodiscard]] Micros us() const { return std::min(least_before_us_, least_us_); }

 private:
  Micros span_us_ = 0;  // in which the least delay was `least_us_`
  Micros least_us_ = kNever;
  Micros least_before_us_ = 0;  // in the whole span before that one
};

}  // namespace hollowmere::agent
