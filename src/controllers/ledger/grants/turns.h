#pragma once

// A real source has one turn in a cycle, so of a spec's grants with several phases only some bring a fresh picture.
// Its agent leaves the turn with the old grants for as long as they stay, since it cannot see the health of paths.

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Sets Holding::yields_turn on the grants of each phase that runs or has fallen silent, and brings less than another.
void mark_yielding_grants(const Tables& tables, Version& version);

}  // namespace hollowmere::ledger
