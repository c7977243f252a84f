#pragma once

// A stage with state that runs on its sink's host has no witness on another machine (model/state.h). Its results then
// pass one more stage on their way to the sink, the copy, which every agent runs by itself:
//
//   tracker, on the host ──► copy, on another node ──► keeper, on the host ──► sink
//
// The copy hands the result on as it is, and its node is the witness of all states that come with it. It has a
// `state_bytes`, so that the keeper sends it the states back too, but it never makes a state. To the planner and the
// proof it is a stage like any other, so the sink hears no result whose states another machine lacks.
//
// Unless a client has named its nodes, a copy's `on` holds only its sink. That device stands for every edge node which
// is not its host, so the spec stays the same when the plant changes. In JSON such a copy has no `on`.

#include <optional>
#include <string_view>
#include <vector>

#include "model/spec.h"

namespace hollowmere {

inline constexpr std::string_view kCopyProgram = "hollowmere-copy";

inline bool is_copy(const Stage& stage) { return stage.program == kCopyProgram; }

// The copy from which that sink has its results, if there is one.
std::optional<std::size_t> copy_before(const Spec& spec, NodeIndex sink);

// With a copy before the sink that takes the last stage's results. Nothing if the spec has no room for one.
std::optional<Spec> with_copy(Spec spec);

// The cluster may store a spec with a copy that its client has not sent. So this is how the two are compared.
bool are_same_but_for_copy(const Spec& one, const Spec& other);

// Whether the node is a host of the sink, or has it in its agent because of their cable.
bool keeps_states_of(const Plant& plant, NodeIndex sink, NodeIndex node);

// The sink whose hosts are the only edge nodes that the stage's `on` leaves out, if it is such a copy.
inline std::optional<NodeIndex> sink_avoided_by(const Plant& plant, const Stage& stage) {
  const bool names_a_device = stage.on.size() == 1 && plant.nodes()[stage.on.front()].kind == NodeKind::device;
  return names_a_device ? std::optional(stage.on.front()) : std::nullopt;
}

// The stage's `on`, with the nodes that a sink in it stands for. The sink stays, so that only an empty one is empty.
std::vector<NodeIndex> nodes_named_by(const Plant& plant, const Stage& stage);

}  // namespace hollowmere
