#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/scenario.h"

namespace hollowmere::workload {

// Within these, the files stay inside the readers' limits.
inline constexpr int kMaxEdgeNodes = 50'000;
inline constexpr int kMaxCampusNodes = 5'000;
inline constexpr int kMaxPrograms = 10'000;
inline constexpr int kMaxGeneratedEvents = 1'000'000;

inline constexpr int kChainsOnACampusNode = 15;

// The defaults give the steelworks: 400 edge nodes, 1,800 links, 3,000 chains and 500 changes a minute.
struct Recipe {
  std::string topology = "tree";  // or ring, line, campus
  std::uint64_t seed = 1;
  int edge_nodes = 400;  // the rest of the plant grows with it; 10,000 gives the site
  int chains = 3'000;
  double seconds = 60;
  double changes_per_second = 500.0 / 60;
  int programs = 0;      // above zero, each chain runs one of so many programs, which state their times for batches
  bool storm = false;    // adds silent failures: one node, 8 nodes and the leader, a switch, a whole area
  bool passive = false;  // the switches run no agents, and each device has its own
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
