#pragma once

#include <optional>

#include "analysis/proof.h"
#include "model/state.h"

namespace hollowmere::analysis {

// The host of the stage's keeper, if the stage may run there. That machine would hold the only two copies of the state.
// Release 0.5.0 has admitted specs that name no other node. Those are still read, and the ledger refuses new ones.
inline std::optional<NodeIndex> host_shared_with_keeper(const Plant& plant, const Spec& spec, std::size_t stage) {
  for (const NodeIndex host : plant.nodes()[keeper_of(spec, stage).node].hosts) {
    if (may_run(plant, spec.stages[stage], host) && spec.stages[stage].on.size() != 1) return host;
  }
  return std::nullopt;
}

}  // namespace hollowmere::analysis
