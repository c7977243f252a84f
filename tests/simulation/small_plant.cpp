#include "simulation/small_plant.h"

#include <array>
#include <cmath>

#include "format/read.h"

namespace hollowmere::simulation {
namespace {

constexpr std::int32_t kCycle = 20'000;
constexpr std::int32_t kSlot = 1'000;
constexpr double kSerialStep = 1e-10;

}  // namespace

Layout small_plant(World& world, const Shape& shape) {
  Layout layout{.name = "small", .timing = {kCycle, kSlot, 2 * kCycle, 1}};
  const auto connect = [&](NodeIndex a, NodeIndex b, double mbps) {
    layout.links.push_back({fmt::format("l{}", layout.links.size()), a, b, mbps, 1,
                            static_cast<std::int32_t>(format::slot_bytes(mbps, 1, kSlot)), 5});
  };
  for (NodeIndex cell = 0; cell < shape.cells; ++cell) {
    layout.nodes.push_back({fmt::format("sw{}", cell), NodeKind::network_switch});
    layout.nodes.push_back(
        {.id = fmt::format("edge{}", cell), .kind = NodeKind::edge, .lanes = world.percent(50) ? 1 : 2});
    if (world.percent(30)) layout.nodes.back().labels = {"quick"};
    if (world.percent(50)) layout.nodes.back().memory_mb = 4'000;
    layout.nodes.push_back({fmt::format("cam{}", cell), NodeKind::device, fmt::format("cell{}", cell)});
    layout.nodes.push_back({fmt::format("plc{}", cell), NodeKind::device});
    const NodeIndex next = switch_of((cell + 1) % shape.cells);
    const bool has_next = shape.ring || next != 0;
    if (has_next) connect(switch_of(cell), next, 20);
    for (const NodeIndex node : {edge_of(cell), camera_of(cell), plc_of(cell)}) {
      connect(switch_of(cell), node, 100);
      if (has_next && world.percent(shape.second_link_percent)) connect(next, node, 50);
    }
  }
  return layout;
}

SpecPtr modest_spec(std::string id, std::uint32_t serial) {
  return std::make_shared<const Spec>(Spec{.id = std::move(id),
                                           .source = camera_of(0),
                                           .sink = plc_of(1),
                                           .deadline_us = 3 * kCycle,
                                           .bytes = 1000,
                                           .period_us = kCycle,
                                           .max_miss = serial * kSerialStep,
                                           .stages = {{.wcet_us = kSlot, .out_bytes = 100}}});
}

Spec random_spec(World& world, NodeIndex cells, std::string id, std::uint32_t serial) {
  Spec spec = *modest_spec(std::move(id), serial);
  spec.source = camera_of(world.below(cells));
  spec.sink = plc_of(world.below(cells));
  spec.deadline_us = static_cast<std::int32_t>(world.between(8'000, 80'000));
  spec.bytes = static_cast<std::int32_t>(world.spread(500, 30'000));
  spec.period_us = world.any_of(std::array{kCycle / 2, kCycle, 2 * kCycle, 2 * kCycle});
  if (world.percent(25)) {
    // With and without leap slots, and with and without a wait for the next instance.
    spec.rate = Rate::best(world.any_of(std::array{24'000, 29'970, 30'000, 60'000, 75'000}), 2 * kCycle / kSlot, kSlot);
    spec.period_us = spec.rate.period() * kSlot;
    spec.deadline_us += static_cast<std::int32_t>(spec.rate.wait_us(spec.deadline_us));
  }
  if (world.percent(15)) spec.release_us = static_cast<std::int32_t>(world.below(spec.period_us / kSlot)) * kSlot;
  spec.priority = static_cast<std::uint8_t>(world.below(10));
  spec.standby = world.percent(20);
  if (world.percent(20)) spec.protection = world.percent(50) ? Protection::edge : Protection::full;
  spec.stages.resize(world.any_of(std::array{0, 1, 1, 1, 1, 2, 2, 3, 5}));
  for (Stage& stage : spec.stages) {
    stage = {static_cast<std::int32_t>(world.spread(500, spec.stages.size() > 2 ? 2'000 : 6'000)),
             static_cast<std::int32_t>(world.spread(50, 3'000)), world.percent(10) ? 30'000 : 0};
    if (world.percent(30)) stage.memory_mb = static_cast<std::int32_t>(world.between(500, 3'000));
    if (world.percent(20)) stage.program = fmt::format("model{}", world.below(3));
    if (world.percent(20)) stage.wcet_us_on = {{"quick", stage.wcet_us / 2}};
    if (world.percent(15)) stage.on = {edge_of(world.below(cells))};
  }
  return spec;
}

SpecPtr edited_spec(World& world, Spec spec, std::uint32_t serial) {
  spec.max_miss = serial * kSerialStep;
  spec.priority = static_cast<std::uint8_t>(world.below(10));
  if (world.percent(30)) spec.deadline_us = static_cast<std::int32_t>(world.between(8'000, 80'000));
  if (world.percent(30)) spec.bytes = static_cast<std::int32_t>(world.between(spec.bytes / 2, 3 * spec.bytes / 2));
  if (world.percent(20)) spec.standby = !spec.standby;
  if (world.percent(10)) spec.protection = static_cast<Protection>(world.below(3));
  return std::make_shared<const Spec>(std::move(spec));
}

std::uint32_t serial_of(const Spec& spec) { return std::lround(spec.max_miss / kSerialStep); }

}  // namespace hollowmere::simulation
