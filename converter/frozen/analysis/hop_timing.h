#pragma once

// A legal grant, reduced to what timing needs. Slots count from the release.

#include <absl/container/inlined_vector.h>
#include <cstdint>

#include "converter/frozen/model/walk.h"

namespace frozen::analysis {

// A message that is ready in slot `ready`, and missed the chance before, is done at the start of slot `done`.
struct Chance {
  std::int64_t ready;
  std::int64_t done;
};

struct HopTiming {
  absl::InlinedVector<Chance, 32> chances;  // `ready` ascends, and `done` never falls
  Micros delay_us = 0;
  const Jitter* jitter = nullptr;  // after the hop
};

HopTiming timing_of(const Plant& plant, const Spec& spec, const Grant& grant, const WalkedHop& hop);

// A hard bound may not lean on independence.
inline bool treats_as_independent(const Plant& plant, const Spec& spec) {
  return plant.timing().jitter_independent && spec.max_miss > 0;
}

}  // namespace frozen::analysis
