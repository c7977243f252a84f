#pragma once

// The one check that a spec's grants must pass, wherever they come from: the planner, an edit, a client or a copy. A
// change of the plant, an upgrade and `verify` ask the same questions of the grants that a chain has.

#include <optional>
#include <span>
#include <string>

#include "model/grant.h"
#include "model/spec.h"

namespace hollowmere::analysis {

// Why one grant or fallback does not carry the spec to the sinks that it has: its path, its proof with the headers of
// real packets, or the memory of its own programs. What others have booked is not its concern.
std::optional<std::string> grant_fault(const Plant& plant, const Spec& spec, const Grant& grant);

// Whether one can be the standby of the other.
bool has_own_edge_nodes(const Grant& grant, const Grant& twin);

// Why these are not all that the spec asks for: each passes the above and has every source and sink, a standby is
// apart, and the chain survives what it must within its survival_us. The first is a grant, and its `unavoidable` must
// be right for this plant. Only the repair of a graph has ends that it `may_lack`.
std::optional<std::string> service_fault(const Plant& plant, const Spec& spec, std::span<const GrantPtr> grants,
                                         std::span<const NodeIndex> may_lack = {});

// Why a standby, a second copy or a fallback cannot go with its twin across passive switches, or nothing if it can. A
// device has one host and sends once, and only a fallback may take over a pacer of an agent. The paths must be legal.
std::optional<std::string> pacer_fault(const Plant& plant, const Grant& grant, const Grant& twin);

}  // namespace hollowmere::analysis
