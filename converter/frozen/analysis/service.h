#pragma once

// The one check that a spec's grants must pass, wherever they come from: the planner, an edit, a client or a copy. A
// change of the plant, an upgrade and `verify` ask the same questions of the grants that a chain has.

#include <optional>
#include <span>
#include <string>

#include "converter/frozen/model/grant.h"
#include "converter/frozen/model/spec.h"

namespace frozen::analysis {

// Why one grant or fallback does not carry the spec to the sinks that it has: its path, its proof with the headers of
// real packets, or the memory of its own programs. What others have booked is not its concern.
std::optional<std::string> grant_fault(const Plant& plant, const Spec& spec, const Grant& grant);

// Whether one can be the standby of the other.
bool has_own_edge_nodes(const Grant& grant, const Grant& twin);

}  // namespace frozen::analysis
