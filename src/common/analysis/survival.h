#pragma once

#include <vector>

#include "model/chain.h"
#include "model/segment.h"

namespace hollowmere::analysis {

// Whether the topology has any way for the chain without this part, whatever its load and its deadline. A
// hosted device does not change its way by itself, so nothing leads around its stretch, nor anywhere if that is not
// given.
bool has_way_around(const Plant& plant, const Spec& spec, PartIndex part, std::span<const Stretch> stretches = {});

// The parts whose loss the chain asked to survive, and could, but would not within its survival_us. It looks at the
// plant afresh, and takes no word of the planner's. The paths must be legal.
std::vector<PartIndex> unsurvived_parts(const Plant& plant, const Chain& chain);

}  // namespace hollowmere::analysis
