#pragma once

// A generated plant of long rings of small industrial switches, whose ports have 16 to 128 kB each.

#include "workload/dice.h"
#include "workload/works.h"

namespace hollowmere::workload {

// Cabinets on a ring of fibre. Each is an area with four servers, and has two rings of 20 switches at 1 Gbit/s.
Works build_conveyors(int edge_nodes, int stations, Dice& dice);

}  // namespace hollowmere::workload
