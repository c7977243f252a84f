#include "simulation/small_plant.h"

#include <array>
#include <cmath>

#include "format/read.h"
#include "model/graph.h"
#include "simulation/programs.h"

namespace hollowmere::simulation {
namespace {

constexpr std::int32_t kCycle = 20'000;
constexpr std::int32_t kSlot = 1'000;
constexpr double kSerialStep = 1e-10;

void choose_model(World& world, Stage& stage) {
  stage.program = model_name(world.below(kModels));
  stage.wcet_us = static_cast<std::int32_t>(run_time_of(stage.program) + world.between(200, 1'000));
}

// Frames sit together only if their stages state the same times.
void state_batches(World& world, Stage& stage) {
  stage.program = model_name(world.below(kModels));
  for (std::size_t frames = 1, most = world.any_of(std::array{2, 4, 4}); frames <= most; ++frames)
    stage.batch_us.push_back(static_cast<std::int32_t>(run_time_of(stage.program, frames) + 200));
  stage.wcet_us = stage.batch_us.front();
}

// Any shape: forks, joins, inputs that may be lacking, and sinks on sources and inner stages.
void make_graph(World& world, NodeIndex cells, Spec& spec) {
  spec.other_sources.clear();
  spec.other_sinks.clear();
  std::vector<Message> made{sent_by(spec.source)};
  for (NodeIndex cell = 0; cell < cells; ++cell) {
    if (camera_of(cell) == spec.source || spec.stages.empty() || !world.percent(35)) continue;
    spec.other_sources.push_back({camera_of(cell), static_cast<std::int32_t>(world.spread(500, 4'000))});
    made.push_back(sent_by(camera_of(cell)));
  }
  std::vector<Message> unused = made;
  for (std::size_t index = 0; index < spec.stages.size(); ++index) {
    Stage& stage = spec.stages[index];
    stage.name = fmt::format("s{}", index);
    stage.from.clear();
    stage.min_inputs = 0;
    for (const Message input : made) {
      const bool is_last_chance = index + 1 == spec.stages.size() && std::ranges::count(unused, input) > 0;
      if (is_last_chance || world.percent(25)) stage.from.push_back(input);
    }
    if (stage.from.empty()) stage.from = {world.any_of(unused)};
    if (stage.from.size() > 1 && world.percent(50)) stage.min_inputs = 1 + world.below(stage.from.size());
    for (const Message input : stage.from) std::erase(unused, input);
    unused.push_back(made.emplace_back(made_by(index)));
  }
  for (NodeIndex cell = 0; cell < cells; ++cell) {
    if (plc_of(cell) == spec.sink || !world.percent(40)) continue;
    const auto own_deadline_us = static_cast<std::int32_t>(spec.deadline_us + world.between(0, 30'000));
    spec.other_sinks.push_back({plc_of(cell), world.any_of(made), world.percent(50) ? 0 : own_deadline_us});
  }
}

Stage random_stage(World& world, const Mix& mix, NodeIndex cells, const Spec& spec) {
  Stage stage{static_cast<std::int32_t>(world.spread(500, spec.stages.size() > 2 ? 2'000 : 6'000)),
              static_cast<std::int32_t>(world.spread(50, 3'000))};
  if (mix.percent(Feature::batches, 70)) {
    state_batches(world, stage);
  } else if (spec.attached || world.percent(20)) {
    choose_model(world, stage);
  }
  if (mix.percent(Feature::loading, 40))
    stage.startup_us = static_cast<std::int32_t>(world.spread(30 * kMillisecond, 2 * kSecond / spec.stages.size()));
  if (mix.percent(Feature::memory, 40)) stage.memory_mb = static_cast<std::int32_t>(world.between(500, 3'000));
  if (!spec.attached && stage.batch_us.empty() && world.percent(20)) stage.wcet_us_on = {{"quick", stage.wcet_us / 2}};
  if (world.percent(15)) stage.on = {edge_of(world.below(cells))};
  return stage;
}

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
    const bool is_tree = shape.topology == Feature::tree;
    const NodeIndex next = is_tree ? switch_of(0) : switch_of((cell + 1) % shape.cells);
    const bool has_next = is_tree ? cell != 0 : shape.topology == Feature::ring || next != 0;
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

Spec random_spec(World& world, const Mix& mix, NodeIndex cells, std::string id, std::uint32_t serial) {
  Spec spec = *modest_spec(std::move(id), serial);
  spec.source = camera_of(world.below(cells));
  spec.sink = plc_of(world.below(cells));
  spec.deadline_us = static_cast<std::int32_t>(world.between(8'000, 80'000));
  spec.bytes = static_cast<std::int32_t>(world.spread(500, 30'000));
  spec.period_us = world.any_of(std::array{kCycle / 2, kCycle, 2 * kCycle, 2 * kCycle});
  if (mix.percent(Feature::frame_rate, 40)) {
    // With and without leap slots, and with and without a wait for the next instance.
    spec.rate = Rate::best(world.any_of(std::array{24'000, 29'970, 30'000, 60'000, 75'000}), 2 * kCycle / kSlot, kSlot);
    spec.period_us = spec.rate.period() * kSlot;
    spec.deadline_us += static_cast<std::int32_t>(spec.rate.wait_us(spec.deadline_us));
  }
  if (world.percent(15)) spec.release_us = static_cast<std::int32_t>(world.below(spec.period_us / kSlot)) * kSlot;
  spec.priority = static_cast<std::uint8_t>(world.below(10));
  spec.standby = mix.percent(Feature::standby, 30);
  if (mix.percent(Feature::protection, 55)) {
    spec.protection = world.percent(50) ? Protection::edge : Protection::full;
    if (mix.has_zones && world.percent(50)) spec.protection = Protection::zone;
    if (world.percent(20)) spec.survival_us = static_cast<std::int32_t>(world.between(20, 60) * kMillisecond);
  }
  spec.attached = mix.percent(Feature::attached, 50);
  spec.readmit = mix.percent(Feature::readmit, 60);
  spec.stages.resize(mix.percent(Feature::several_stages, 60) ? world.any_of(std::array{2, 2, 2, 3, 3, 5})
                                                              : (world.percent(10) ? 0 : 1));
  for (Stage& stage : spec.stages) stage = random_stage(world, mix, cells, spec);
  // A protected graph takes long to plan.
  const unsigned graphs = mix.aims_at(Feature::graphs) ? 90 : spec.protection == Protection::none ? 45 : 20;
  if (mix.percent(Feature::graphs, graphs)) make_graph(world, cells, spec);
  if (spec.attached && serial % 5 == 0) spec.deliver_at_us = spec.deadline_us - spec.deadline_us / 4;
  return spec;
}

SpecPtr edited_spec(World& world, const Mix& mix, NodeIndex cells, Spec spec, std::uint32_t serial) {
  spec.max_miss = serial * kSerialStep;
  spec.priority = static_cast<std::uint8_t>(world.below(10));
  if (world.percent(20)) spec.deadline_us = static_cast<std::int32_t>(world.between(8'000, 80'000));
  if (world.percent(30)) spec.bytes = static_cast<std::int32_t>(world.between(spec.bytes / 2 + 50, 3 * spec.bytes / 2));
  Spec stateless = spec;
  for (Stage& stage : stateless.stages) stage.state_bytes = 0;
  if (!has_graph_form(stateless)) {
    if (mix.percent(Feature::other_camera, 30)) spec.source = camera_of(world.below(cells));
    if (world.percent(5)) spec.sink = plc_of(world.below(cells));
  } else if (world.percent(15)) {
    make_graph(world, cells, spec);
  }
  if (!spec.stages.empty() && world.percent(40)) {
    Stage& stage = spec.stages[world.below(spec.stages.size())];
    const Stage old = std::exchange(stage, random_stage(world, mix, cells, spec));
    std::tie(stage.name, stage.from, stage.min_inputs) = std::tie(old.name, old.from, old.min_inputs);
  }
  if (spec.attached && !spec.stages.empty() && mix.percent(Feature::broken_model, 30)) {
    std::string& program = spec.stages[world.below(spec.stages.size())].program;
    program = broken_model_name(program.back() - '0');
  }
  if (mix.percent(Feature::standby, 15)) spec.standby = !spec.standby;
  if (mix.percent(Feature::protection, 10))
    spec.protection = static_cast<Protection>(world.below(mix.has_zones ? 4 : 3));
  if (spec.protection == Protection::none) spec.survival_us.reset();
  for (const Sink& sink : sinks_of(spec)) spec.deliver_at_us = std::min(spec.deliver_at_us, sink.deadline_us);
  return std::make_shared<const Spec>(std::move(spec));
}

std::uint32_t serial_of(const Spec& spec) { return std::lround(spec.max_miss / kSerialStep); }

}  // namespace hollowmere::simulation
