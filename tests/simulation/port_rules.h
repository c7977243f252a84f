#pragma once

#include "ledger/tables.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// Requires that the segments of all grants together fit the ports of the present plant. It sums them from scratch, the
// rates with none of the ledger's code.
void require_ports_hold(const World& world, const ledger::Tables& tables);

}  // namespace hollowmere::simulation
