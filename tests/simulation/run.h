#pragma once

#include <cstdint>

#include "replica/world.h"

namespace hollowmere::simulation {

// In all but the first, a Drill or a scene takes the place of the storm.
enum class Kind : std::uint8_t {
  storm,
  drill,
  rolling,
  contest,
  bad_link,
  regions,
  clocks,
  protection,
  changeovers,
  timed_storm
};

// One life of a whole cluster: a start, a storm of requests and faults, healing, and progress. Throws Violation.
void run_cluster(World& world, std::uint32_t members, Kind kind);

}  // namespace hollowmere::simulation
