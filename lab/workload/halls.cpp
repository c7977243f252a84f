#include "workload/halls.h"

#include <fmt/format.h>

#include <array>

#include "workload/floor.h"

namespace hollowmere::workload {
namespace {

constexpr Timing kTiming{
    .cycle_us = 20'000, .slot_us = 125, .hyperperiod_us = 200'000, .clock_error_us = 1, .jitter_independent = true};
constexpr int kEdgesPerRack = 12;
constexpr int kEdgesPerHall = 19;
constexpr int kLinesPerHall = 22;
constexpr SwitchMemory kDataCentreSwitch{.port_bytes = 16'000'000, .shared_bytes = 32'000'000};
constexpr SwitchMemory kLineSwitch{.port_bytes = 2'000'000, .shared_bytes = 4'000'000};

// A virtual PLC must answer within its period.
constexpr std::array kTasks{Task{"motion", 8, 256, 250, 380, 4, 100, 9, "cpu", 0.75},
                            Task{"logic", 8, 600, 125, 750, 8, 100, 9, "cpu", 0.7},
                            Task{"seam", 19, 400'000, 100, 1'100, 20, 1'000, 8, "gpu", 0.45},
                            Task{"label", 13, 1440 * 1080, 25, 2'500, 60, 1'000, 3, "gpu"},
                            Task{"reel", 20, 2448 * 2048, 10, 8'000, 100, 1'000, 7, "gpu", 0, 0.4, true},
                            Task{"web", 11, 2048 * 2048, 50, 4'000, 80, 2'500, 6, "gpu"},
                            Task{"film", 8, 4096 * 2160, 50, 7'500, 160, 5'000, 5, "gpu"},
                            Task{"seal", 9, 4096 * 3000, 10, 16'000, 100, 2'500, 5, "gpu", 0, 0, true},
                            Task{"xray", 4, 4504 * 4504, 5, 45'000, 200, 2'500, 4, "gpu"}};

class Halls : public Floor {
 public:
  Halls() : Floor("halls", kTiming) {}

  // Two spines, and two switches in each rack. One server in 14 has no GPU, and runs the loops.
  void add_room(const std::string& zone, int edges) {
    Area room{.switches = {add_large_switch(zone, "spine0"), add_large_switch(zone, "spine1")}};
    for (int rack = 0; rack * kEdgesPerRack < edges; ++rack) {
      const std::array leaves{add_large_switch(zone, fmt::format("leaf{}a", rack)),
                              add_large_switch(zone, fmt::format("leaf{}b", rack))};
      for (const NodeIndex leaf : leaves) {
        for (const NodeIndex spine : room.switches) connect(leaf, spine, 100'000);
      }
      for (int edge = rack * kEdgesPerRack; edge < std::min(edges, (rack + 1) * kEdgesPerRack); ++edge) {
        const bool has_gpu = edge % 14 != 1;
        room.edges.push_back(has_gpu ? add_gpu_server(zone, edge, 4) : add_cpu_server(zone, edge, 12));
        for (const NodeIndex leaf : leaves) connect(room.edges.back(), leaf, has_gpu ? 25'000 : 10'000);
      }
    }
    works_.areas.push_back(std::move(room));
  }

  void add_hall(const std::string& zone, int lines) {
    const std::array pair{add_large_switch(zone, "dist0"), add_large_switch(zone, "dist1")};
    for (const NodeIndex own : pair) {
      for (const Area& room : works_.areas) {
        for (const NodeIndex spine : room.switches) connect(own, spine, 100'000);
      }
    }
    for (int line = 0; line < lines; ++line) {
      lines_.emplace_back(add_cell(zone, fmt::format("line{}", line), 100), pair);
      works_.memories[lines_.back().first] = kLineSwitch;
    }
  }

  // Either uplink alone can carry the line's mean rate.
  void buy_uplinks() {
    for (const auto& [line, pair] : lines_) {
      const double needed = mean_mbps_[line] / 0.8;
      for (const NodeIndex to : pair)
        connect(line, to, needed <= 10'000 ? 10'000 : needed <= 25'000 ? 25'000 : 100'000);
    }
  }

 private:
  NodeIndex add_large_switch(const std::string& zone, std::string_view name) {
    return works_.memories.emplace(add_switch(zone, name), kDataCentreSwitch).first->first;
  }

  std::vector<std::pair<NodeIndex, std::array<NodeIndex, 2>>> lines_;  // each with its hall's switches
};

}  // namespace

Works build_halls(int edge_nodes, int stations, Dice& dice) {
  Halls halls;
  halls.add_room("east", (edge_nodes + 1) / 2);
  halls.add_room("west", edge_nodes / 2);
  const auto count = static_cast<int>(ceil_div(edge_nodes, kEdgesPerHall));
  const auto lines = static_cast<int>(ceil_div(edge_nodes * kLinesPerHall, kEdgesPerHall * count));
  for (int hall = 0; hall < count; ++hall) halls.add_hall(fmt::format("hall{}", hall), lines);
  halls.add_stations(kTasks, stations, dice);
  halls.buy_uplinks();
  return halls.finish();
}

}  // namespace hollowmere::workload
