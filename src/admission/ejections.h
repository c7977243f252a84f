#pragma once

// Which jobs to take off an edge node so that a longer one fits. Any such move spends free time elsewhere, and a plant
// that always spends its long gaps is soon left with slivers alone. So the ways are ranked by what they leave.

#include <absl/functional/function_ref.h>
#include <span>
#include <vector>

#include "admission/holders.h"

namespace hollowmere::admission {

// Sets of chains whose leaving would open a gap for the spec's longest stage on one of the resources, the best first.
// It looks at lanes alone, so the planner still has to confirm each.
std::vector<std::vector<const Chain*>> rank_ejections(const Holders& holders, const Spec& spec,
                                                      std::span<const ResourceIndex> resources,
                                                      absl::FunctionRef<bool(const Chain&)> may_leave);

}  // namespace hollowmere::admission
