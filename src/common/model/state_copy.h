#pragma once

// A stage with state that runs on its sink's host has no witness on another machine (model/state.h). Its results then
// pass one more stage on their way to the sink, the copy, which every agent runs by itself:
//
//   tracker, on the host ──► copy, on another node ──► keeper, on the host ──► sink
//
// The copy hands the result on as it is, and its node is the witness of all states that come with it. It has a
// `state_bytes`, so that the keeper sends it the states back too, but it never makes a state. To the planner and the
// proof it is a stage like any other, so the sink hears no result whose states another machine lacks.

#include <optional>
#include <string_view>

#include "model/spec.h"

namespace hollowmere {

inline constexpr std::string_view kCopyProgram = "hollowmere-copy";

inline bool is_copy(const Stage& stage) { return stage.program == kCopyProgram; }

// The copy from which that sink has its results, if there is one.
std::optional<std::size_t> copy_before(const Spec& spec, NodeIndex sink);

}  // namespace hollowmere
