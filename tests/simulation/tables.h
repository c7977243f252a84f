#pragma once

#include "agent/agent.h"
#include "simulation/record.h"

namespace hollowmere::simulation {

// Call it when the agent of `node` has taken a table. Requires that it now holds what a whole table would have given
// it, though it may have been sent only what had changed since its bookmark.
void require_whole_table(World& world, const Record& record, NodeIndex node, const agent::Agent& agent);

}  // namespace hollowmere::simulation
