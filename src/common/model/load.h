#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "model/grant.h"

namespace hollowmere {

using LoadVisitor = std::function<void(ResourceIndex resource, std::span<const std::int64_t> slots)>;

// Calls `visit` for each resource that the grants use, in order, with their sum in each slot of the hyperperiod.
// Fallbacks add their reserve.
// This is for grants from a file. It adds up in another way than Occupancy, which it can therefore check, and its time
// does not grow with the length of a run. Each period divides the hyperperiod, and no run has a negative number.
void for_each_load(const Plant& plant, std::span<const Grant* const> grants, const LoadVisitor& visit);

}  // namespace hollowmere
