#pragma once

// What a refusal says of an attached chain's programs.

#include <optional>
#include <string>

#include "model/attached.h"
#include "model/refusal.h"

namespace hollowmere::planner {

// If some stage's program is ready on none of the nodes that may run it.
std::optional<Refusal> missing_program(const Plant& plant, const AttachedPrograms& programs, const Spec& spec);

// Where each program is ready, unless that is everywhere and with a process for each lane. Each clause starts with ";
// ".
std::string limits_of_programs(const Plant& plant, const AttachedPrograms& programs, const Spec& spec);

}  // namespace hollowmere::planner
