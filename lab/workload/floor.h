#pragma once

// What the plants have in common in which each source is made for one task: their servers, cells and stations.

#include <span>
#include <string>
#include <string_view>

#include "workload/dice.h"
#include "workload/works.h"

namespace hollowmere::workload {

// What a station does. The pictures' sizes are those of common sensors; the run times and the mixes are guesses.
struct Task {
  std::string_view name;
  double weight;  // in the mix
  std::int32_t bytes;
  std::int32_t hertz;
  std::int32_t wcet_us;
  std::int32_t deadline_ms;
  std::int32_t cable_mbps;
  std::uint8_t priority;
  std::string_view chip;
  double standby_share = 0;    // of its chains
  double protected_share = 0;  // against the loss of an edge node
  bool has_fixed_phase = false;
};

class Floor {
 public:
  // Plugs each station into a cell that is drawn at random.
  void add_stations(std::span<const Task> tasks, int count, Dice& dice);
  Works finish() { return std::move(works_); }

 protected:
  Floor(std::string name, const Timing& timing);

  NodeIndex add_switch(const std::string& zone, std::string_view name);
  NodeIndex add_cpu_server(const std::string& zone, int number, int lanes);
  NodeIndex add_gpu_server(const std::string& zone, int number, int lanes);
  // A switch with a PLC, which is the sink of that switch's stations.
  NodeIndex add_cell(const std::string& zone, const std::string& name, double plc_mbps = 1'000);
  void connect(NodeIndex a, NodeIndex b, double mbps);

  Works works_;
  std::map<NodeIndex, double> mean_mbps_;  // that the stations of each cell's switch send

 private:
  NodeIndex add(std::string zone, std::string_view name, Node node);
  void add_station(const Task& task, Dice& dice);

  std::vector<std::pair<NodeIndex, NodeIndex>> cells_;  // a switch, and its PLC
};

}  // namespace hollowmere::workload
