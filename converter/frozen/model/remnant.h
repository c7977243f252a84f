#pragma once

// What is left of a graph that has lost some of its sources, sinks or ways.

#include <absl/functional/function_ref.h>
#include <algorithm>
#include <span>
#include <vector>

#include "converter/frozen/model/graph.h"
#include "converter/frozen/model/walk.h"

namespace frozen {

// One of a stage's inputs.
struct StageInput {
  std::size_t stage = 0;
  Message message = Message::none;
  bool operator==(const StageInput&) const = default;
};

struct Remnant {
  Sinks sinks;                     // that still get a result
  Messages messages;               // that lead to one of those
  std::vector<StageInput> spared;  // that the stages among those run without
  // The lost nodes, the sinks that get no result, and the sources that lead to a spared input. Ascending.
  std::vector<NodeIndex> without;

  [[nodiscard]] bool has(Message message) const { return std::ranges::count(messages, message) > 0; }
  [[nodiscard]] bool has(const StageInput& input) const {
    return has(made_by(input.stage)) && std::ranges::count(spared, input) == 0;
  }
};

// A sink's input, whose number follows those of the stages. To cut it leaves a device that is also a source its frames.
StageInput input_of(const Spec& spec, const Sink& sink);

// `cut` are inputs that have no way, though their messages may reach others.
Remnant remnant_of(const Spec& spec, std::span<const NodeIndex> lost = {}, std::span<const StageInput> cut = {});

// What a grant still delivers while the hops that `is_dead` names carry nothing.
Remnant remnant_of(const Plant& plant, const Spec& spec, const Grant& grant,
                   absl::FunctionRef<bool(const WalkedHop&)> is_dead);

// Of any sink.
std::int32_t latest_deadline_us(const Spec& spec);
// How long an attached chain's new spec has to give a good result.
Micros trial_us(const Spec& spec);

}  // namespace frozen
