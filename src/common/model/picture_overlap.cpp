#include "model/picture_overlap.h"

#include <algorithm>

#include "model/segment.h"

namespace hollowmere {

Micros picture_overlap_us(const Plant& plant, const Grant& old, const Grant& next, Micros instant_us) {
  const bool has_same_cycles = old.period_us == next.period_us && old.rate == next.rate;
  if (!old.attached || !plant.has_segments() || (has_same_cycles && old.release_us <= next.release_us)) return 0;
  const Micros slot_us = plant.timing().slot_us;
  // Both count from the instant.
  const Micros next_cycle_us = Cycles(next).first_release(next.release_us, instant_us) - next.release_us - instant_us;
  const Micros last_cycle_us = -Micros{old.period_us};
  Micros most_us = 0;
  for (const Segment& last : segments_of(old.hops)) {
    if (!plant.is_hosted(last.sender(plant))) continue;
    const Micros rested =
        last.run().first + last.run().count + ceil_div(last.hops.front().frame_bytes, last.run().amount);
    for (const Segment& first : segments_of(next.hops)) {
      if (first.sender(plant) == last.sender(plant))
        most_us = std::max(most_us, last_cycle_us + rested * slot_us - (next_cycle_us + first.run().first * slot_us));
    }
  }
  return most_us;
}

Micros first_switch_without_overlap(const Plant& plant, const Grant& old, const Grant& next, Micros instant_us) {
  if (old.period_us == next.period_us && old.rate == next.rate) return instant_us;
  for (Micros at_us = instant_us; at_us < instant_us + plant.timing().hyperperiod_us;
       at_us = Cycles(old).after(at_us, 1)) {
    if (picture_overlap_us(plant, old, next, at_us) == 0) return at_us;
  }
  return instant_us;
}

}  // namespace hollowmere
