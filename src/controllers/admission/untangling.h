#pragma once

// Release 0.2.0 could give two messages of a chain one slot that has room for only one (ledger/overlaps.h), and the
// ledger keeps its rules until an upgrade is complete. Those rules do allow a move, so such a chain need not wait.

#include "admission/itinerary.h"
#include "ledger/tables.h"
#include "planner/planner.h"

namespace hollowmere::admission {

// One wave of moves. The planner must hold the tables' grants, and is left as it was.
Itinerary plan_untangling(planner::Planner& planner, const ledger::Tables& tables);

}  // namespace hollowmere::admission
