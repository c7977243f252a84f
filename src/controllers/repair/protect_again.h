#pragma once

#include "ledger/lifecycle.h"
#include "planner/planner.h"

namespace hollowmere::repair {

// For a chain that runs, but lacks its standby or some of its protection. What it gives up must have been released in
// the planner. Sets `twin` if the grants are to stand beside the chain's best one, and leaves it if the chain moves as
// a whole.
planner::Plan protect_again(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                            const ledger::Need& need, bool explain, GrantId& twin);

}  // namespace hollowmere::repair
