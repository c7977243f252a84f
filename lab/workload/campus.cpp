#include "workload/campus.h"

#include <fmt/format.h>

#include <array>

#include "workload/floor.h"

namespace hollowmere::workload {
namespace {

constexpr Timing kTiming{
    .cycle_us = 10'000, .slot_us = 125, .hyperperiod_us = 1'000'000, .clock_error_us = 1, .jitter_independent = true};
constexpr int kEdgesPerBuilding = 50;
constexpr int kEdgesPerRack = 10;
constexpr int kEdgesPerTree = 2;
constexpr int kSwitchesPerTree = 4;

constexpr std::array kTasks{Task{"drive", 8, 128, 250, 200, 4, 1'000, 9, "cpu"},
                            Task{"gauge", 17, 400, 125, 500, 8, 100, 7, "cpu"},
                            Task{"bearing", 10, 8'000, 50, 900, 40, 100, 3, "cpu"},
                            Task{"video", 15, 60'000, 25, 1'500, 200, 100, 1, "gpu"},
                            Task{"guide", 12, 640 * 480, 60, 1'600, 30, 1'000, 8, "gpu"},
                            Task{"code", 10, 1440 * 1080, 30, 3'000, 60, 2'500, 4, "gpu"},
                            Task{"pick", 12, 2448 * 2048, 10, 12'000, 100, 2'500, 6, "gpu"},
                            Task{"weld", 8, 4096 * 3000, 4, 35'000, 250, 5'000, 5, "gpu"},
                            Task{"surface", 8, 5328 * 4608, 1, 90'000, 600, 10'000, 2, "gpu"}};

class Campus : public Floor {
 public:
  Campus() : Floor("campus", kTiming) {}

  void add_building(int edges) {
    const std::string zone = fmt::format("b{}", works_.areas.size());
    Area area{.switches = {add_switch(zone, "door0"), add_switch(zone, "door1")}};
    for (int rack = 0; rack * kEdgesPerRack < edges; ++rack) {
      const NodeIndex top = add_switch(zone, fmt::format("rack{}", rack));
      for (const NodeIndex door : area.switches) connect(top, door, 40'000);
      for (int edge = rack * kEdgesPerRack; edge < std::min(edges, (rack + 1) * kEdgesPerRack); ++edge)
        connect(area.edges.emplace_back(add_server(zone, edge)), top, 25'000);
    }
    for (int tree = 0; tree * kEdgesPerTree < edges; ++tree) {
      const NodeIndex root = add_cell(zone, fmt::format("t{}", tree));
      for (const NodeIndex door : area.switches) connect(root, door, 10'000);
      for (int leaf = 1; leaf < kSwitchesPerTree; ++leaf)
        connect(add_cell(zone, fmt::format("t{}.{}", tree, leaf)), root, 2'500);
    }
    works_.areas.push_back(std::move(area));
  }

  void join_buildings() {
    const std::vector<Area>& areas = works_.areas;
    const std::size_t spans = areas.size() > 2 ? areas.size() : areas.size() - 1;
    for (std::size_t span = 0; span < spans; ++span) {
      for (std::size_t door = 0; door < 2; ++door)
        connect(areas[span].switches[door], areas[(span + 1) % areas.size()].switches[door], 40'000);
    }
  }

 private:
  // One server in five has no GPU, and runs the loops.
  NodeIndex add_server(const std::string& zone, int number) {
    return number % 5 == 1 ? add_cpu_server(zone, number, 6) : add_gpu_server(zone, number, 3);
  }
};

}  // namespace

Works build_campus(int edge_nodes, int stations, Dice& dice) {
  Campus campus;
  const auto buildings = static_cast<int>(ceil_div(edge_nodes, kEdgesPerBuilding));
  for (int building = 0; building < buildings; ++building) campus.add_building((edge_nodes + building) / buildings);
  campus.join_buildings();
  campus.add_stations(kTasks, stations, dice);
  return campus.finish();
}

}  // namespace hollowmere::workload
