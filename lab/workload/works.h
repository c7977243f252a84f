#pragma once

// The generated plants. In those built here, a cell of cameras and PLCs comes with every four edge nodes, and an area
// with every 40.

#include <map>
#include <vector>

#include "model/plant.h"
#include "model/spec.h"

namespace hollowmere::workload {

struct Cell {
  std::vector<NodeIndex> cameras;
  std::vector<NodeIndex> plcs;
  double demand = 1;  // its share of the chains, against other cells
};

struct Area {
  std::vector<NodeIndex> switches;  // those that its edge nodes hang on
  std::vector<NodeIndex> edges;
};

struct SwitchMemory {
  std::int64_t port_bytes = 0;
  std::int64_t shared_bytes = 0;  // zero if each port has its own
};

// A layout, with what a scenario needs to know about its shape.
struct Works {
  Layout layout;
  std::vector<Cell> cells;
  std::vector<Area> areas;
  std::size_t reach = 0;  // how many cells further on a chain may end
  // In a plant of workload/floor.h, each source is made for one task. These are their chains, without ids, and there
  // are no cells.
  std::vector<Spec> stations;
  // The memory that switches have if they are passive. Empty if the plant's design names none.
  std::map<NodeIndex, SwitchMemory> memories;
};

void add_link(Layout& layout, NodeIndex a, NodeIndex b, double mbps, JitterIndex jitter);

// Core switches, a pair of switches in each area, and a switch in each cell. Only a cell's switch has no twin.
Works build_tree(int edge_nodes);
// One switch after another, each with its cell. A ring also joins the ends.
Works build_row(int edge_nodes, bool ring);

}  // namespace hollowmere::workload
