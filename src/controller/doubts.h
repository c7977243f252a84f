#pragma once

#include <vector>

#include "model/plant.h"

namespace hollowmere::controller {

// What repairs need to know of the evidence, beyond the ledger's verdicts. Both lists ascend.
struct Doubts {
  // Links whose verdict is on its way, and nodes that a neighbour misses and that have yet to show that the fault is
  // the link's. Their chains are probably about to be displaced, and repairs keep away from them.
  std::vector<PartIndex> avoid;
  // Links that were failed early, and their ends. They may yet come back, so no chain is revoked for them.
  std::vector<PartIndex> early;
};

}  // namespace hollowmere::controller
