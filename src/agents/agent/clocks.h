#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "model/timers.h"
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
  bool correct(const protocol::Clock& clock, Micros local) {
    Micros offset = protocol::corrected_offset(offset_, clock, local);
    if (offset_ && local - corrected_local_ > micros(timers::kOverdueAfter)) slews_until_ = local + kSlewFor;
    corrected_local_ = local;
    if (offset_ && local < slews_until_ && *offset_ - offset < kMostSlewed)
      offset = std::max(offset, *offset_ - kSlewAtOnce);
    const bool stepped = offset_ && std::abs(offset - *offset_) > kStep;
    if (stepped || !offset_) latest_ = local + offset;
    offset_ = offset;
    return stepped;
  }

 private:
  // After a vote the controllers' time is behind by a heartbeat's journey, and agents hear of that one after another.
  // If each went back at once, real frames would miss their slots until the last has.
  static constexpr Micros kMostSlewed = 5 * kMillisecond;
  static constexpr Micros kSlewAtOnce = 50;
  static constexpr Micros kSlewFor = kMostSlewed / kSlewAtOnce * micros(timers::kHeartbeatEvery);

  Micros corrected_local_ = 0;
  Micros slews_until_ = -kNever;  // only after the controllers were silent
  std::optional<Micros> offset_;
  Micros latest_ = 0;
};

}  // namespace hollowmere::agent
