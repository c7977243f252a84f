#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/scenario.h"
#include "workload/dice.h"
#include "workload/works.h"

namespace hollowmere::workload {

// Within these, the files stay inside the readers' limits.
inline constexpr int kMaxEdgeNodes = 50'000;
inline constexpr int kMaxCampusNodes = 5'000;  // and of the other plants with stations
inline constexpr int kMaxPrograms = 10'000;
inline constexpr int kMaxGeneratedEvents = 1'000'000;

struct Topology {
  std::string_view name;
  std::string_view noun;
  int usual_edge_nodes = 0;
  double chains_on_a_node = 0;
  // Set if each source is made for one task, so that the plant depends on its chains.
  Works (*with_stations)(int edge_nodes, int stations, Dice& dice) = nullptr;

  [[nodiscard]] int chains_for(int edge_nodes) const { return static_cast<int>(chains_on_a_node * edge_nodes); }
};

// Throws InputError if there is none.
const Topology& topology_named(const std::string& name);

// The defaults give the steelworks: 400 edge nodes, 1,800 links, 3,000 chains and 500 changes a minute.
struct Recipe {
  std::string topology = "tree";  // or ring, line, campus, halls, conveyors
  std::uint64_t seed = 1;
  int edge_nodes = 400;  // the rest of the plant grows with it; 10,000 gives the site
  int chains = 3'000;
  double seconds = 60;
  double changes_per_second = 500.0 / 60;
  int programs = 0;       // above zero, each chain runs one of so many programs, which state their times for batches
  bool storm = false;     // adds silent failures: one node, 8 nodes and the leader, a switch, a whole area
  bool passive = false;   // the switches run no agents, and each device has its own
  bool hosted = false;    // the switches are passive, and the devices run no agents either
  bool attached = false;  // the chains carry real frames
};

struct Workload {
  PlantPtr plant;
  std::vector<Event> scenario;
};

// The same recipe always gives the same workload. Throws InputError for one that makes no sense.
Workload generate(const Recipe& recipe);

// Writes plant.json and scenario.jsonl, and makes the folder if need be.
void save(const Workload& workload, const std::string& folder);

}  // namespace hollowmere::workload
