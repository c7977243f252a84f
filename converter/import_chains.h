#pragma once

// Release 0.4.0 gave a chain its new spec at once, and kept what it needed to go back in several places. Today a chain
// has a committed version, and a candidate for each open change. This makes the second from the first.

#include "converter/frozen/ledger/ledger.h"
#include "ledger/tables.h"

namespace hollowmere::converter {

// A status that is only shown: a retired chain's, or one that a key was answered with.
[[nodiscard]] Chain import_status(const frozen::Chain& old);

// Adds the live and the retired chains, and their changes, to tables that have their plant, health and counters.
void import_chains(const frozen::ledger::Ledger& old, ledger::Tables& tables);

}  // namespace hollowmere::converter
