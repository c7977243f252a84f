#pragma once

// Below feature version 2, two grants of a chain could name one slot for different messages and be booked as one.

#include "converter/frozen/model/chain.h"
#include "converter/frozen/model/occupancy.h"

namespace frozen::ledger {

// Sets Holding::overbooks on each second copy, standby or fallback that does so where there is no room for both, and
// says whether there was one. The occupancy tells messages apart.
bool mark_overlaps(const Occupancy& occupancy, Chain& chain);

}  // namespace frozen::ledger
