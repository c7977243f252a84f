#pragma once

// Whether a new plant would break a chain. Nothing here guesses which chains a change touches: an added cable can give
// a device to another agent, and one link's queue takes memory from all ports of its switch.
// In all of these, `next` keeps the indices of the present plant, and a result says for a person what would break.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ledger/tables.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

using Harm = std::optional<std::string>;

// To its path, its proof or its addresses. What other grants have booked is not its concern.
Harm harm_to_grant(const Plant& present, const Plant& next, const Spec& spec, const Grant& grant);

// A failure is noticed later over a longer link, also if every grant still proves its deadline.
Harm slowdown_of(const Plant& present, const Plant& next, const Spec& spec, std::span<const Grant* const> grants);

// The spec's sources and sinks that the next plant gives to another agent.
std::vector<NodeIndex> ends_changing_agents(const Tables& tables, const Plant& next, const Spec& spec);
// The present hosts of those of the spec's devices that the next plant gives a further host, unless they have failed.
// One that does not hear of it would serve beside it.
std::vector<NodeIndex> hosts_to_tell(const Tables& tables, const Plant& next, const Spec& spec);
bool is_heard(const Tables& tables, NodeIndex node);

// To its devices, to its state, or to what an abort would bring back. No move of its grants avoids that.
Harm unavoidable_harm_to(const Tables& tables, const Plant& next, const Chain& chain, bool may_interrupt);
// That, or any of the above to one of its grants.
Harm harm_to_chain(const Tables& tables, const Plant& next, const Chain& chain, bool may_interrupt);

struct BrokenChain {
  std::string id;
  std::string harm;
};

// The chains that would come to harm by themselves, or that would no longer fit beside the rest, by id. It books the
// whole ledger as loading does. The statuses up to `proven_at` are known to pass harm_to_chain.
std::vector<BrokenChain> chains_broken_by(const PlantPtr& next, const Tables& tables, bool may_interrupt,
                                          std::optional<Revision> proven_at = std::nullopt);
// Whether there is any. `booked` has the tables' grants, and mostly only those that the change concerns are booked
// again. If none breaks, it may be left in the next plant.
bool breaks_a_chain(const PlantChange& change, const Tables& tables, Occupancy& booked, bool may_interrupt,
                    Revision proven_at);

}  // namespace hollowmere::ledger
