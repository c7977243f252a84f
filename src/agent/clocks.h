#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/management.h"

namespace hollowmere::agent {

// One instant, on each of the agent's three clocks.
struct Moment {
  Micros local = 0;  // the host's monotonic clock
  Micros awake = 0;  // counts only the ticks that it has run, so that it blames no one else for its own stalls
  Micros plant = 0;
};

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
  //
  // The controller read its clock after the echoed pulse left and before now, which bounds the offset from both sides.
  // Moving only as far as the bounds demand means that a slow answer, with its wide bounds, changes nothing.
  bool correct(const protocol::Clock& clock, Micros local) {
    const Micros least = clock.plant_us - local;
    const Micros most = clock.echo_local_us ? std::max(least, clock.plant_us - *clock.echo_local_us) : kNever;
    const Micros offset = std::clamp(offset_.value_or(least), least, most);
    const bool stepped = offset_ && std::abs(offset - *offset_) > kStep;
    if (stepped || !offset_) latest_ = local + offset;
    offset_ = offset;
    return stepped;
  }

 private:
  std::optional<Micros> offset_;
  Micros latest_ = 0;
};

}  // namespace hollowmere::agent
