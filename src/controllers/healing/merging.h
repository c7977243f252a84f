#pragma once

// Empties batches that changes have thinned out, so that their fixed time is paid no longer.

#include "healing/itinerary.h"
#include "job_pool/progress.h"
#include "ledger/tables.h"
#include "planner/planner.h"

namespace hollowmere::healing {

// One wave of moves. Each batch's moves together free lanes, so merging comes to an end. The planner must hold the
// tables' grants, and is left as it was.
Itinerary plan_merges(planner::Planner& planner, const ledger::Tables& tables, job_pool::Progress& progress);

// Whether a chain has given up a seat in a batch. It may be new, and then `before` is null.
bool frees_a_seat(const Chain* before, const Chain& after);

}  // namespace hollowmere::healing
