#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/clock.h"

namespace hollowmere::agent {

// Plant time, as the monotonic clock plus an offset that the controllers correct.
class PlantClock {
 public:
  // A greater correction is a step. A smaller one backwards makes the clock stand still instead.
  static constexpr Micros kStep = 100 * kMillisecond;

  [[nodiscard]] bool known() const { return offset_.has_value(); }

  Micros at(Micros local) {
    if (offset_) latest_ = std::max(latest_, local + *offset_);
    return latest_;
  }

  // Returns whether a clock that was known has stepped.
  bool correct(const protocol::Clock& clock, Micros local, bool is_same_speaker = false) {
    const Micros offset = follower_.follow(offset_, clock, local, is_same_speaker);
    const bool stepped = offset_ && std::abs(offset - *offset_) > kStep;
    if (stepped || !offset_) latest_ = local + offset;
    offset_ = offset;
    return stepped;
  }

 private:
  protocol::ClockFollower follower_;
  std::optional<Micros> offset_;
  Micros latest_ = 0;
};

}  // namespace hollowmere::agent
