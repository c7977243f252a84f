#pragma once

#include "ledger/failures/need.h"
#include "planner/planner.h"

namespace hollowmere::repair {

// New grants for a graph that runs: with more of its sources and sinks, or, if it is torn, at least off the silent
// parts. It keeps its protection, unless that would cost it a source or a sink, or the options say `alone`.
planner::Plan regrow(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                     const ledger::Need& need, planner::PlanOptions options);

// What is left of a torn graph's best grant. Null if that will not do.
GrantPtr remnant_for(const ledger::Tables& tables, const Version& version, const ledger::Need& need);

}  // namespace hollowmere::repair
