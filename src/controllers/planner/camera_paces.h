#pragma once

// A hosted camera paces its own packets, and keeps to that pace until somebody sets another. So the new grants of a
// chain book the rate that its camera has. If that is too slow for them they book more, but never less, since a camera
// that is faster than its booking would use the room of other chains.

#include <span>
#include <vector>

#include "model/grant.h"

namespace hollowmere::planner {

struct CameraPace {
  NodeIndex camera = 0;
  std::int64_t rate = 0;  // bytes in a slot
  bool may_rise = false;
  std::int32_t slots = 0;  // of the run that had that rate
};

// The paces of the spec's real hosted cameras in the chain's earlier grants, of which any may be null. A camera whose
// frames had another size or period there has to be set anew in any case, and has none.
std::vector<CameraPace> paces_to_keep(const Plant& plant, const Spec& spec, std::span<const GrantPtr> earlier);

}  // namespace hollowmere::planner
