#pragma once

#include <vector>

#include "model/plant.h"

namespace hollowmere::controller {

// What repairs need to know of the evidence, beyond the ledger's verdicts. Both lists ascend.
struct Doubts {
  // Nodes that some neighbour misses and that have not been heard since. Their other links are probably about to be
  // reported too, so repairs keep away from them.
  std::vector<PartIndex> avoid;
  // Links that were failed early, and their ends. They may yet come back, so no chain is revoked for them.
  std::vector<PartIndex> early;
};

}  // namespace hollowmere::controller
