#pragma once

#include "model/rate.h"

namespace hollowmere::carrier {

// One turn of a source, or one word to a sink: a release, and the cycle that it lies in.
struct Instance {
  Instance() = default;
  Instance(const Cycles& cycles, Micros release_us)
      : name_us(release_us),
        start_us(cycles.start_of(cycles.containing(release_us))),
        end_us(cycles.after(start_us, 1)) {}

  [[nodiscard]] bool has_cycle_of(const Instance& other) const {
    return start_us == other.start_us && end_us == other.end_us;
  }
  // The one rule for sources and sinks alike: names ascend, and a cycle has one.
  [[nodiscard]] bool follows(const Instance& last) const { return name_us > last.name_us && !has_cycle_of(last); }

  Micros name_us = -kNever;
  Micros start_us = -kNever;
  Micros end_us = -kNever;
};

}  // namespace hollowmere::carrier
