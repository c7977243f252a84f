#pragma once

#include "health/evidence.h"

namespace hollowmere::health {

// The latest time at which, by the neighbours' heartbeats, one of them exchanged keep-alives with the node's agent.
// That is the very time of a heartbeat which does not miss it, and long ago if no neighbour has heard it.
[[nodiscard]] PlantTime last_heard_by_neighbours(const Plant& plant, const Evidence& evidence, NodeIndex node);

}  // namespace hollowmere::health
