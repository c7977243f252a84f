#include "workload/floor.h"

#include <fmt/format.h>

#include <functional>
#include <numeric>

namespace hollowmere::workload {
namespace {

constexpr JitterIndex kPortJitter = 0;
constexpr JitterIndex kCpuJitter = 1;
constexpr JitterIndex kGpuJitter = 2;

}  // namespace

Floor::Floor(std::string name, const Timing& timing) {
  works_.layout.name = std::move(name);
  works_.layout.timing = timing;
  works_.layout.profiles = {{.name = "port", .table = {{10, 0.01}, {40, 0}}},
                            {.name = "cpu", .table = {{40, 0.05}, {120, 0}}},
                            {.name = "gpu", .table = {{300, 0.05}, {1'500, 0}}}};
}

void Floor::add_stations(std::span<const Task> tasks, int count, Dice& dice) {
  std::vector<double> totals(tasks.size());
  std::transform_inclusive_scan(tasks.begin(), tasks.end(), totals.begin(), std::plus(), std::mem_fn(&Task::weight));
  for (int station = 0; station < count; ++station) add_station(tasks[dice.weighted(totals)], dice);
}

void Floor::add_station(const Task& task, Dice& dice) {
  const Timing& timing = works_.layout.timing;
  const auto [on_switch, plc] = dice.any_of(cells_);
  const NodeIndex sensor =
      add(works_.layout.nodes[on_switch].zone, fmt::format("{}{}", task.name, works_.stations.size()), {});
  connect(sensor, on_switch, task.cable_mbps);
  mean_mbps_[on_switch] += 8e-6 * task.bytes * task.hertz;
  Spec spec{.source = sensor,
            .sink = plc,
            .deadline_us = 1'000 * task.deadline_ms,
            .bytes = task.bytes,
            .period_us = static_cast<std::int32_t>(kSecond / task.hertz),
            .priority = task.priority,
            .stages = {{.wcet_us = task.wcet_us, .out_bytes = 128, .needs = {std::string(task.chip)}}}};
  if (kSecond / timing.slot_us % task.hertz != 0) {
    spec.rate = Rate::best(1'000 * task.hertz, timing.slots(), timing.slot_us);
    spec.period_us = spec.rate.period() * timing.slot_us;
  }
  spec.standby = task.standby_share > 0 && dice.fraction() < task.standby_share;
  if (task.protected_share > 0 && dice.fraction() < task.protected_share) spec.protection = Protection::edge;
  if (task.has_fixed_phase) spec.release_us = timing.slot_us * dice.below(spec.period_us / timing.slot_us);
  works_.stations.push_back(std::move(spec));
}

NodeIndex Floor::add(std::string zone, std::string_view name, Node node) {
  node.id = fmt::format("{}-{}", zone, name);
  node.zone = std::move(zone);
  works_.layout.nodes.push_back(std::move(node));
  return works_.layout.nodes.size() - 1;
}

NodeIndex Floor::add_switch(const std::string& zone, std::string_view name) {
  return add(zone, name, {.kind = NodeKind::network_switch});
}

NodeIndex Floor::add_cpu_server(const std::string& zone, int number, int lanes) {
  return add(zone, fmt::format("edge{}", number),
             {.kind = NodeKind::edge, .lanes = lanes, .labels = {"cpu"}, .jitter = kCpuJitter});
}

NodeIndex Floor::add_gpu_server(const std::string& zone, int number, int lanes) {
  return add(zone, fmt::format("edge{}", number),
             {.kind = NodeKind::edge, .lanes = lanes, .labels = {"gpu"}, .jitter = kGpuJitter});
}

NodeIndex Floor::add_cell(const std::string& zone, const std::string& name, double plc_mbps) {
  const NodeIndex cell_switch = add_switch(zone, name);
  const NodeIndex plc = add(zone, name + "-plc", {});
  connect(plc, cell_switch, plc_mbps);
  cells_.emplace_back(cell_switch, plc);
  return cell_switch;
}

void Floor::connect(NodeIndex a, NodeIndex b, double mbps) { add_link(works_.layout, a, b, mbps, kPortJitter); }

}  // namespace hollowmere::workload
