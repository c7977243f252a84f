#pragma once

#include "simulation/agents.h"
#include "simulation/breakdowns.h"
#include "simulation/controllers.h"

namespace hollowmere::simulation {

// Asks the controllers for every chain's misses, as a user would, and holds the answers against the sinks' counts, the
// grants, and what the programs did and heard. Its messages would change a run, so it comes last, with all at rest.
void require_true_misses(World& world, Controllers& controllers, Agents& agents, const Breakdowns& breakdowns);

}  // namespace hollowmere::simulation
