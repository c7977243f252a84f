#pragma once

#include <algorithm>

#include "model/graph.h"
#include "planner/workshop.h"

namespace hollowmere::workshop {

// Any shape: forks, joins, diamonds, inputs that may be lacking, and sinks on sources and inner stages.
inline Spec random_graph(Dice& dice, const std::vector<NodeIndex>& devices, std::int32_t period_us,
                         std::int32_t deadline_us) {
  const auto some_devices = [&] {
    std::vector<NodeIndex> picked;
    for (int left = dice.between(1, 3); left > 0; --left) {
      if (const NodeIndex device = dice.pick(devices); std::ranges::count(picked, device) == 0)
        picked.push_back(device);
    }
    return picked;
  };
  Spec spec{.id = "g" + std::to_string(dice.between(0, 1'000'000)), .deadline_us = deadline_us, .period_us = period_us};
  std::vector<Message> made;
  for (const NodeIndex node : some_devices()) {
    const Source source{node, dice.between(0, 1'200)};
    made.empty() ? void(std::tie(spec.source, spec.bytes) = std::pair(node, source.bytes))
                 : spec.other_sources.push_back(source);
    made.push_back(sent_by(node));
  }
  std::vector<Message> unused = made;
  for (int left = dice.between(made.size() > 1 ? 1 : 0, 4); left > 0; --left) {
    Stage stage{.wcet_us = dice.between(1, 400), .out_bytes = dice.between(0, 300)};
    stage.name = "s" + std::to_string(spec.stages.size());
    for (const Message input : made) {
      if ((left == 1 && std::ranges::count(unused, input) > 0) || dice.one_in(3)) stage.from.push_back(input);
    }
    if (stage.from.empty()) stage.from = {dice.pick(made)};
    if (stage.from.size() > 1 && dice.one_in(2))
      stage.min_inputs = dice.between(1, static_cast<int>(stage.from.size()));
    for (const Message input : stage.from) std::erase(unused, input);
    unused.push_back(made.emplace_back(made_by(spec.stages.size())));
    spec.stages.push_back(std::move(stage));
  }
  const std::vector<NodeIndex> sinks = some_devices();
  spec.sink = sinks.front();
  for (const NodeIndex node : std::span(sinks).subspan(1))
    spec.other_sinks.push_back(
        {node, dice.pick(made), dice.one_in(2) ? 0 : deadline_us + dice.between(0, deadline_us)});
  return spec;
}

}  // namespace hollowmere::workshop
