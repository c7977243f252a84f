#pragma once

// A generated plant in which pictures of megabytes share links and servers with control loops of a few milliseconds.

#include "workload/dice.h"
#include "workload/works.h"

namespace hollowmere::workload {

// Buildings on two rings of fibre. Each has a server room, which is its area, and trees of switches. The hardware
// depends on the edge nodes alone. Stations are plugged in at random, so the busiest switches' uplinks run out first.
Works build_campus(int edge_nodes, int stations, Dice& dice);

}  // namespace hollowmere::workload
