#pragma once

#include <span>

#include "model/chain.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// Books all their grants, and says whether those fit. Each port's level moves once, and not after every grant, which is
// most of the work of loading a plant with passive switches.
bool book_chains(std::span<const ChainPtr> chains, const Plant& plant, Occupancy& occupancy);

}  // namespace hollowmere::ledger
