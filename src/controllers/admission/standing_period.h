#pragma once

// Chooses the standing period of a triggered chain whose client has stated none (model/trigger.h).

#include "ledger/ledger.h"
#include "planner/planner.h"

namespace hollowmere::admission {

// A put that differs from its chain's spec only in that period gets the one which the chain has, and so changes
// nothing.
void keep_standing_period(const ledger::Ledger& ledger, ledger::Step& step);

// A longer period books less, but leaves less of the deadline to the path. The spec gets the longest with which it
// would fit on an empty plant, so that the choice depends on no other chain.
SpecPtr with_standing_period(planner::Planner& planner, const PlantPtr& plant, const SpecPtr& given);

}  // namespace hollowmere::admission
