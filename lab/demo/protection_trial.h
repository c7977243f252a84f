#pragma once

#include "demo/promise_checks.h"

namespace hollowmere::lab {

// Stops all controllers, kills the edge node with the most protected chains, and holds what those lose against the gaps
// in their statuses. Everything is running again afterwards.
PromiseCheck try_protection(const TemporaryCluster& cluster, const PlantPtr& plant);

}  // namespace hollowmere::lab
