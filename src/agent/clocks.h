#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.h"
#include "protocol/clock.h"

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

  // Plant time less the local clock.
  [[nodiscard]] Micros offset() const { return offset_.value_or(0); }
  // How wrong it can be: the shortest of the recent round trips to a controller.
  [[nodiscard]] Micros error() const { return std::ranges::min(round_trips_); }

  // Returns whether a clock that was known has stepped.
  bool correct(const protocol::Clock& clock, Micros local) {
    const Micros offset = protocol::corrected_offset(offset_, clock, local);
    const bool stepped = offset_ && std::abs(offset - *offset_) > kStep;
    if (stepped || !offset_) {
      latest_ = local + offset;
      round_trips_.fill(kStep);
    }
    offset_ = offset;
    if (clock.echo_local_us) round_trips_[answers_++ % round_trips_.size()] = local - *clock.echo_local_us;
    return stepped;
  }

 private:
  std::optional<Micros> offset_;
  Micros latest_ = 0;
  std::array<Micros, 8> round_trips_{};
  std::size_t answers_ = 0;
};

}  // namespace hollowmere::agent
