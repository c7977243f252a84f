#pragma once

// A legal grant, reduced to what timing needs. Slots count from the release.

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>

#include "model/walk.h"

namespace hollowmere::analysis {

// A message that is ready in slot `ready`, and missed the chance before, is done at the start of slot `done`.
struct Chance {
  std::int64_t ready;
  std::int64_t done;
};

struct HopTiming {
  absl::InlinedVector<Chance, 32> chances;  // `ready` ascends, and `done` never falls
  Micros delay_us = 0;
  const Jitter* jitter = nullptr;  // after the hop
  // The first hop of a segment stands for all of it, and its jitter is the sender's stall. A message that is done with
  // both by the `slot` at which the run ends has arrived `travel_us` after that. Any other is dropped.
  struct SegmentEnd {
    std::int64_t slot;
    Micros travel_us;
  };
  std::optional<SegmentEnd> segment_end;
  bool is_onward = false;  // a later hop of a segment, which adds nothing
};

HopTiming timing_of(const Plant& plant, const Spec& spec, const Grant& grant, const WalkedHop& hop);

// A hard bound may not lean on independence.
inline bool treats_as_independent(const Plant& plant, const Spec& spec) {
  return plant.timing().jitter_independent && spec.max_miss > 0;
}

}  // namespace hollowmere::analysis
