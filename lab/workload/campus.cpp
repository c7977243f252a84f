#include "workload/campus.h"

#include <fmt/format.h>

#include <array>
#include <functional>
#include <numeric>

namespace hollowmere::workload {
namespace {

constexpr Timing kTiming{
    .cycle_us = 10'000, .slot_us = 125, .hyperperiod_us = 1'000'000, .clock_error_us = 1, .jitter_independent = true};
constexpr int kEdgesPerBuilding = 50;
constexpr int kEdgesPerRack = 10;
constexpr int kEdgesPerTree = 2;
constexpr int kSwitchesPerTree = 4;
constexpr JitterIndex kPortJitter = 0;
constexpr JitterIndex kCpuJitter = 1;
constexpr JitterIndex kGpuJitter = 2;

// What a station does. The pictures' sizes are those of common sensors; the run times and the mix are guesses.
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
};

constexpr std::array kTasks{Task{"drive", 8, 128, 250, 200, 4, 1'000, 9, "cpu"},
                            Task{"gauge", 17, 400, 125, 500, 8, 100, 7, "cpu"},
                            Task{"bearing", 10, 8'000, 50, 900, 40, 100, 3, "cpu"},
                            Task{"video", 15, 60'000, 25, 1'500, 200, 100, 1, "gpu"},
                            Task{"guide", 12, 640 * 480, 60, 1'600, 30, 1'000, 8, "gpu"},
                            Task{"code", 10, 1440 * 1080, 30, 3'000, 60, 2'500, 4, "gpu"},
                            Task{"pick", 12, 2448 * 2048, 10, 12'000, 100, 2'500, 6, "gpu"},
                            Task{"weld", 8, 4096 * 3000, 4, 35'000, 250, 5'000, 5, "gpu"},
                            Task{"surface", 8, 5328 * 4608, 1, 90'000, 600, 10'000, 2, "gpu"}};

class Campus {
 public:
  Campus() {
    works_.layout.name = "campus";
    works_.layout.timing = kTiming;
    works_.layout.profiles = {{.name = "port", .table = {{10, 0.01}, {40, 0}}},
                              {.name = "cpu", .table = {{40, 0.05}, {120, 0}}},
                              {.name = "gpu", .table = {{300, 0.05}, {1'500, 0}}}};
  }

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

  void add_station(const Task& task, Dice& dice) {
    const auto [on_switch, plc] = dice.any_of(cells_);
    const NodeIndex sensor =
        add(works_.layout.nodes[on_switch].zone, fmt::format("{}{}", task.name, works_.stations.size()), {});
    connect(sensor, on_switch, task.cable_mbps);
    Spec spec{.source = sensor,
              .sink = plc,
              .deadline_us = 1'000 * task.deadline_ms,
              .bytes = task.bytes,
              .period_us = kTiming.hyperperiod_us / task.hertz,
              .priority = task.priority,
              .stages = {{.wcet_us = task.wcet_us, .out_bytes = 128, .needs = {std::string(task.chip)}}}};
    if (kTiming.slots() % task.hertz != 0) {
      spec.rate = Rate::best(1'000 * task.hertz, kTiming.slots(), kTiming.slot_us);
      spec.period_us = spec.rate.period() * kTiming.slot_us;
    }
    works_.stations.push_back(std::move(spec));
  }

  Works finish() { return std::move(works_); }

 private:
  NodeIndex add(std::string zone, std::string_view name, Node node) {
    node.id = fmt::format("{}-{}", zone, name);
    node.zone = std::move(zone);
    works_.layout.nodes.push_back(std::move(node));
    return works_.layout.nodes.size() - 1;
  }

  NodeIndex add_switch(const std::string& zone, std::string_view name) {
    return add(zone, name, {.kind = NodeKind::network_switch});
  }

  // One server in five has no GPU, and runs the loops.
  NodeIndex add_server(const std::string& zone, int number) {
    const Node server = number % 5 == 1
                            ? Node{.kind = NodeKind::edge, .lanes = 6, .labels = {"cpu"}, .jitter = kCpuJitter}
                            : Node{.kind = NodeKind::edge, .lanes = 3, .labels = {"gpu"}, .jitter = kGpuJitter};
    return add(zone, fmt::format("edge{}", number), server);
  }

  NodeIndex add_cell(const std::string& zone, const std::string& name) {
    const NodeIndex cell_switch = add_switch(zone, name);
    const NodeIndex plc = add(zone, name + "-plc", {});
    connect(plc, cell_switch, 1'000);
    cells_.emplace_back(cell_switch, plc);
    return cell_switch;
  }

  void connect(NodeIndex a, NodeIndex b, double mbps) { add_link(works_.layout, a, b, mbps, kPortJitter); }

  Works works_;
  std::vector<std::pair<NodeIndex, NodeIndex>> cells_;  // a switch, and its PLC
};

}  // namespace

Works build_campus(int edge_nodes, int stations, Dice& dice) {
  Campus campus;
  const auto buildings = static_cast<int>(ceil_div(edge_nodes, kEdgesPerBuilding));
  for (int building = 0; building < buildings; ++building) campus.add_building((edge_nodes + building) / buildings);
  campus.join_buildings();
  std::array<double, kTasks.size()> totals{};
  std::transform_inclusive_scan(kTasks.begin(), kTasks.end(), totals.begin(), std::plus(), std::mem_fn(&Task::weight));
  for (int station = 0; station < stations; ++station) campus.add_station(kTasks.at(dice.weighted(totals)), dice);
  return campus.finish();
}

}  // namespace hollowmere::workload
