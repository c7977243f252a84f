#include "model/state_copy.h"

#include <algorithm>

#include "model/graph.h"

namespace hollowmere {
namespace {

// Far more than an agent needs to copy the largest state twice.
constexpr std::int32_t kCopyUs = 100;

bool only_adds_the_copy(const Spec& stored, const Spec& sent) {
  return stored.stages.size() == sent.stages.size() + 1 && is_copy(stored.stages.back()) && with_copy(sent) == stored;
}

}  // namespace

std::optional<std::size_t> copy_before(const Spec& spec, NodeIndex sink) {
  for (const Sink& one : sinks_of(spec)) {
    if (one.node != sink || is_from_source(one.from)) continue;
    const Stage& stage = spec.stages[stage_of(one.from)];
    if (is_copy(stage) && stage.state_bytes > 0) return stage_of(one.from);
  }
  return std::nullopt;
}

std::optional<Spec> with_copy(Spec spec) {
  const bool is_graph = std::ranges::any_of(spec.stages, [](const Stage& stage) { return !stage.name.empty(); });
  if (spec.stages.empty() || spec.stages.size() >= (is_graph ? kMaxGraphStages : kMaxStages)) return std::nullopt;
  const Sinks sinks = sinks_of(spec);
  const Message last = made_by(spec.stages.size() - 1);
  if (std::ranges::count(sinks, last, &Sink::from) != 1) return std::nullopt;
  const auto index = std::ranges::find(sinks, last, &Sink::from) - sinks.begin();
  spec.stages.push_back({.wcet_us = kCopyUs,
                         .out_bytes = spec.stages.back().out_bytes,
                         .on = {sinks[index].node},
                         .program = std::string(kCopyProgram),
                         .state_bytes = 1});
  // A sink that names no stage takes the last one's results.
  (index == 0 ? spec.sink_from : spec.other_sinks[index - 1].from) = Message::none;
  return spec;
}

bool are_same_but_for_copy(const Spec& one, const Spec& other) {
  return one == other || only_adds_the_copy(one, other) || only_adds_the_copy(other, one);
}

bool keeps_states_of(const Plant& plant, NodeIndex sink, NodeIndex node) {
  return std::ranges::count(plant.nodes()[sink].hosts, node) > 0 || plant.home(sink) == node;
}

std::vector<NodeIndex> nodes_named_by(const Plant& plant, const Stage& stage) {
  std::vector<NodeIndex> nodes = stage.on;
  const std::optional<NodeIndex> sink = sink_avoided_by(plant, stage);
  for (NodeIndex node = 0; sink && node < plant.nodes().size(); ++node) {
    if (plant.nodes()[node].kind == NodeKind::edge && !keeps_states_of(plant, *sink, node)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace hollowmere
