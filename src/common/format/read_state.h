#pragma once

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

inline constexpr std::size_t kMaxParamsBytes = 4'096;

// A spec's `params`, as the text that its programs get. Equal values give the same text, whatever the order of keys.
std::string read_params(const Field& field);

// Refuses a spec whose stages could not keep one line of states (model/state.h). The spec is otherwise complete.
void check_states(const Fields& fields, const Plant& plant, const Spec& spec);

// A copy that names no nodes may run on any but its sink's host (model/state_copy.h).
void place_copies(Spec& spec);

}  // namespace hollowmere::format
