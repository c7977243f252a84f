#pragma once

// A generated plant whose servers all stand in two central rooms. Its control loops cross the same spines as its
// pictures, which come to more than 1 Tbit/s with 112 edge nodes.

#include "workload/dice.h"
#include "workload/works.h"

namespace hollowmere::workload {

// Each room is an area. The switch of each production line has two uplinks, which are bought for its stations.
Works build_halls(int edge_nodes, int stations, Dice& dice);

}  // namespace hollowmere::workload
