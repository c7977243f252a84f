#pragma once

#include "ledger/failures/need.h"
#include "planner/planner.h"

namespace hollowmere::repair {

// For a chain that runs, but lacks its standby or some of its protection. What it gives up must have been released in
// the planner. Sets `twin` if the grants are to stand beside the chain's best one, and leaves it if the chain moves as
// a whole.
planner::Plan protect_again(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                            const ledger::Need& need, bool explain, GrantId& twin);

// For a revoked version whose search has failed beside the grants of its chain's other versions: copies of those, or
// the place of a new chain in their phase. Empty if neither is free.
std::vector<GrantPtr> beside_other_versions(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                                            const Version& version);

// Copies of the chain's home grants (ledger/failures/home.h). Empty unless it could go there if the room were free.
std::vector<GrantPtr> proven_home(const ledger::Tables& tables, const Version& version);
// The same, if all of that room is free.
std::vector<GrantPtr> free_home(const ledger::Tables& tables, planner::Planner& planner, const Version& version);

// Whether the ledger would find no protection missing once the chain has these grants and fallbacks.
bool is_protected_by(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& place);

// Whether a planner with nothing booked or closed finds a grant and a standby that share no part with a way around.
// On a ring, say, not all of those ways can be taken at once.
bool can_be_apart(planner::Planner& empty, const Plant& plant, const Spec& spec);

}  // namespace hollowmere::repair
