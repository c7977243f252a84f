#pragma once

#include <cstdint>

#include "replica/world.h"

namespace hollowmere::simulation {

// One life of a whole cluster: a start, a storm of requests and faults, healing, and progress. Throws Violation.
// With `drill`, a Drill takes the place of the storm.
void run_cluster(World& world, std::uint32_t members, bool drill);

}  // namespace hollowmere::simulation
