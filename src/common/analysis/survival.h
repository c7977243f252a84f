#pragma once

#include <vector>

#include "model/chain.h"

namespace hollowmere::analysis {

// Whether the topology has any way for the chain without this part, whatever its load and its deadline.
bool has_way_around(const Plant& plant, const Spec& spec, PartIndex part);

// The parts whose loss the chain asked to survive, and could, but would not within its survival_us. It looks at the
// plant afresh, and takes no word of the planner's. The paths must be legal.
std::vector<PartIndex> unsurvived_parts(const Plant& plant, const Chain& chain);

}  // namespace hollowmere::analysis
