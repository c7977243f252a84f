#pragma once

#include <vector>

#include "converter/frozen/model/plant.h"

namespace frozen {

// Whether a node or a link has changed. Profiles are numbered afresh by each change, so they are compared by content.
template <class Part>
bool differs(const Layout& present, Part before, const Layout& next, const Part& after) {
  const bool both_jitter = before.jitter != kNoJitter && after.jitter != kNoJitter;
  if (!both_jitter) return before != after;
  if (present.profiles[before.jitter] != next.profiles[after.jitter]) return true;
  before.jitter = after.jitter;
  return before != after;
}

// The parts of `present` on which a proof may no longer hold in `next`, which keeps its indices.
std::vector<PartIndex> altered_parts(const Plant& present, const Plant& next);

}  // namespace frozen
