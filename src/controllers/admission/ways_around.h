#pragma once

#include <vector>

#include "ledger/tables.h"

namespace hollowmere::admission {

// The protected chains for which the next plant has a way around parts that had none, or the other way round.
std::vector<ledger::SetPlant::WaysAround> changed_ways_around(const ledger::Tables& tables, const Plant& next);

}  // namespace hollowmere::admission
