#pragma once

// A device lives in the agent of its first switch and stops with it, whichever cable its frames take. So a chain
// depends on those switches although its path may avoid them.

#include <vector>

#include "model/chain.h"

namespace hollowmere {

// The sources and sinks of the chain's grants that live in the agent of a node which none of those grants passes.
std::vector<NodeIndex> devices_off_their_hosts(const Plant& plant, const Chain& chain);

// A chain that is exposed to a device is also exposed to the node in whose agent it lives.
void expose_hosts(const Plant& plant, Version& chain);

}  // namespace hollowmere
