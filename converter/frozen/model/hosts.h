#pragma once

// A device lives in the agent of its first switch and stops with it, whichever cable its frames take. So a chain
// depends on those switches although its path may avoid them.

#include <vector>

#include "converter/frozen/model/chain.h"

namespace frozen {

// A chain that is exposed to a device is also exposed to the node in whose agent it lives.
void expose_hosts(const Plant& plant, Chain& chain);

}  // namespace frozen
