#pragma once

#include <cstdint>

#include "dataplane/flows.h"

namespace hollowmere::dataplane {

// Where a flow's runs lie in plant time for one frame. Their slots count from the start of its instance's period.
class FrameSlots {
 public:
  FrameSlots(const Flow& flow, const protocol::Frame& frame, Micros slot_us) : rate_(flow.rate) {
    const Micros cycle_us = frame.release_us - flow.release_us;
    origin_ = rate_ ? rate_.instance_of(Cycles(flow).containing(cycle_us)) * rate_.period() : cycle_us / slot_us;
  }

  [[nodiscard]] std::int64_t in_plant_time(std::int64_t slot) const {
    return rate_.has_leap_slots() ? rate_.with_leaps(origin_ + slot) : origin_ + slot;
  }
  // The first that does not start before that slot of plant time.
  [[nodiscard]] std::int64_t first_from(std::int64_t plant_slot) const {
    return (rate_.has_leap_slots() ? rate_.without_leaps(plant_slot) : plant_slot) - origin_;
  }

 private:
  const Rate& rate_;
  std::int64_t origin_ = 0;
};

}  // namespace hollowmere::dataplane
