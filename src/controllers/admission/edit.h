#pragma once

#include "ledger/command.h"
#include "planner/planner.h"

namespace hollowmere::admission {

// Its programs get other sizes, times or params. They have to be tried with those, and real frames of the old spec may
// be on their way, so such a change needs grants of its own and switches at one instance.
bool changes_real_work(const Spec& before, const Spec& spec);

// Whether grants that were supplied or copied share a part with their standby that a plan of both might avoid.
bool needs_a_new_pair(const Plant& plant, const Spec& spec, const Chain* present, std::span<const GrantPtr> copies);

// Plans a put as an edit: the chain keeps its grants, since they prove the new spec as well. That costs no capacity,
// no start-up and no cycle. Only a standby that it newly asks for is planned, and not booked. False, with the put
// unchanged, if the chain has to move.
bool plan_edit(planner::Planner& planner, const Plant& plant, const Chain& present, ledger::Put& put);

}  // namespace hollowmere::admission
