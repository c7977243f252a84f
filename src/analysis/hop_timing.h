#pragma once

// A legal grant, reduced to what timing needs. Slots count from the release.

#include <absl/container/inlined_vector.h>
#include <cstdint>

#include "model/grant.h"
#include "model/spec.h"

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
};

// Goes through a grant's hops in order, following the message's size and the stages.
class HopReader {
 public:
  HopReader(const Plant& plant, const Spec& spec, const Grant& grant);

  // The result is valid until the next call.
  const HopTiming& read(const Hop& hop);

 private:
  void read_link(const Hop& hop);
  void read_node(const Hop& hop);

  const Plant& plant_;
  const Spec& spec_;
  const Grant& grant_;
  std::int64_t release_;
  std::int64_t payload_;
  std::size_t stage_ = 0;
  HopTiming timing_;
};

// A hard bound may not lean on independence.
inline bool treats_as_independent(const Plant& plant, const Spec& spec) {
  return plant.timing().jitter_independent && spec.max_miss > 0;
}

}  // namespace hollowmere::analysis
