#pragma once

// Small plants for the tests of the proof and the planner, by hand and from a seed.

#include <memory>
#include <random>
#include <string>
#include <vector>

#include "model/spec.h"

namespace hollowmere::workshop {

// Slots of 100 us, and 20 of them in a cycle.
inline constexpr Timing kTiming{.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 2'000, .jitter_independent = true};

class Sketch {
 public:
  explicit Sketch(Timing timing = kTiming) : layout_{.name = "sketch", .timing = timing} {}

  JitterIndex exponential(double p99_us) { return add({.exponential_p99_us = p99_us}); }
  JitterIndex table(std::vector<Jitter::Point> points) { return add({.table = std::move(points)}); }

  NodeIndex device(JitterIndex jitter = kNoJitter) { return add({.kind = NodeKind::device, .jitter = jitter}); }
  NodeIndex network_switch() { return add({.kind = NodeKind::network_switch}); }
  NodeIndex passive_switch() {
    return add({.kind = NodeKind::network_switch, .passive = true, .buffer_bytes = 1'000'000});
  }
  NodeIndex edge(std::int32_t lanes = 1, std::vector<std::string> labels = {}, JitterIndex jitter = kNoJitter) {
    return add({.kind = NodeKind::edge, .lanes = lanes, .labels = std::move(labels), .jitter = jitter});
  }

  LinkIndex link(NodeIndex a, NodeIndex b, std::int32_t slot_bytes = 1'000, JitterIndex jitter = kNoJitter,
                 std::int32_t delay_us = 0) {
    const auto index = static_cast<LinkIndex>(layout_.links.size());
    layout_.links.push_back({.id = "l" + std::to_string(index),
                             .a = a,
                             .b = b,
                             .mbps = 8.0 * slot_bytes / layout_.timing.slot_us,
                             .slot_bytes = slot_bytes,
                             .delay_us = delay_us,
                             .jitter = jitter});
    return index;
  }

  [[nodiscard]] PlantPtr plant() const { return std::make_shared<const Plant>(layout_); }

 private:
  JitterIndex add(Jitter jitter) {
    jitter.name = "j" + std::to_string(layout_.profiles.size());
    layout_.profiles.push_back(std::move(jitter));
    return static_cast<JitterIndex>(layout_.profiles.size() - 1);
  }

  NodeIndex add(Node node) {
    node.id = "n" + std::to_string(layout_.nodes.size());
    layout_.nodes.push_back(std::move(node));
    return static_cast<NodeIndex>(layout_.nodes.size() - 1);
  }

  Layout layout_;
};

// 100 bytes, or 142 on the wire, from the source and from each stage.
inline Spec chain(NodeIndex source, NodeIndex sink, std::int32_t deadline_us,
                  const std::vector<std::int32_t>& wcets_us = {}, std::int32_t period_us = kTiming.cycle_us) {
  Spec spec{.source = source, .sink = sink, .deadline_us = deadline_us, .bytes = 100, .period_us = period_us};
  for (const std::int32_t wcet_us : wcets_us) spec.stages.push_back({.wcet_us = wcet_us, .out_bytes = 100});
  return spec;
}

// The same numbers with every standard library.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  std::int32_t between(std::int32_t least, std::int32_t most) {
    return least + static_cast<std::int32_t>(engine_() % static_cast<std::uint64_t>(most - least + 1));
  }
  bool one_in(std::int32_t times) { return between(1, times) == 1; }
  template <class Item>
  Item pick(const std::vector<Item>& items) {
    return items[between(0, static_cast<std::int32_t>(items.size()) - 1)];
  }

 private:
  std::mt19937_64 engine_;
};

struct RandomPlant {
  PlantPtr plant;
  std::vector<NodeIndex> devices;
  std::vector<NodeIndex> edges;
};

// A few switches in a tree with some further links, and devices and edge nodes on one or two of them. Now and then
// those are also linked to each other. Every link and node has its own speed and jitter.
inline RandomPlant random_plant(Dice& dice, Timing timing, std::int32_t most_switches) {
  timing.jitter_independent = !dice.one_in(3);
  timing.clock_error_us = dice.between(0, 2);
  Sketch sketch(timing);
  const std::vector<JitterIndex> jitters{
      kNoJitter, sketch.exponential(dice.between(20, 250)),
      sketch.table(
          {{1.0 * dice.between(1, 90), 0.2}, {1.0 * dice.between(100, 250), 4e-5}, {1.0 * dice.between(260, 700), 0}}),
      sketch.table({{1.0 * dice.between(1, 150), 1e-3}, {1.0 * dice.between(160, 500), 2e-6}})};
  const auto link = [&](NodeIndex a, NodeIndex b) {
    if (a != b)
      sketch.link(a, b, dice.pick<std::int32_t>({300, 1'000, 5'000}), dice.pick(jitters),
                  dice.pick<std::int32_t>({0, 5, 130}));
  };
  std::vector<NodeIndex> switches{sketch.network_switch()};
  for (int left = dice.between(0, most_switches - 1); left > 0; --left) {
    const NodeIndex parent = dice.pick(switches);
    link(parent, switches.emplace_back(sketch.network_switch()));
  }
  for (int left = dice.between(0, 2); left > 0; --left) {
    const NodeIndex a = dice.pick(switches);
    link(a, dice.pick(switches));
  }
  RandomPlant made;
  const auto attach = [&](NodeIndex node) {
    for (int left = dice.one_in(3) ? 2 : 1; left > 0; --left) link(node, dice.pick(switches));
    if (!made.edges.empty() && dice.one_in(6)) link(node, dice.pick(made.edges));
    return node;
  };
  for (int left = dice.between(2, 4); left > 0; --left) {
    const std::int32_t lanes = dice.between(1, 3);
    std::vector<std::string> labels{dice.one_in(3) ? "fpga" : "gpu"};
    made.edges.push_back(attach(sketch.edge(lanes, std::move(labels), dice.pick(jitters))));
  }
  for (int left = dice.between(2, 4); left > 0; --left)
    made.devices.push_back(attach(sketch.device(dice.pick(jitters))));
  made.plant = sketch.plant();
  return made;
}

inline Spec random_chain(Dice& dice, const RandomPlant& made, std::int32_t period_us, std::int32_t most_stages) {
  const std::int32_t slot_us = made.plant->timing().slot_us;
  Spec spec{.id = "c" + std::to_string(dice.between(0, 1'000'000)),
            .source = dice.pick(made.devices),
            .sink = dice.pick(made.devices),
            .deadline_us = period_us,
            .bytes = dice.between(0, 2'500),
            .period_us = period_us,
            .max_miss = dice.pick<double>({1e-4, 1e-4, 1e-4, 1e-4, 1e-5, 0})};
  if (dice.one_in(3)) spec.release_us = slot_us * dice.between(0, period_us / slot_us - 1);
  for (int left = dice.between(0, most_stages); left > 0; --left) {
    Stage stage{.wcet_us = dice.between(1, 1'000), .out_bytes = dice.between(0, 600)};
    if (dice.one_in(3)) stage.needs = {"gpu"};
    if (dice.one_in(6)) stage.on = {dice.pick(made.edges)};
    spec.stages.push_back(std::move(stage));
  }
  return spec;
}

}  // namespace hollowmere::workshop
