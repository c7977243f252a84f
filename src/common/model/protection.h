#pragma once

// What a chain survives, and at what cost in cycles.

#include <optional>
#include <span>
#include <vector>

#include "model/grant.h"
#include "model/spec.h"

namespace hollowmere {

// A standby is the highest level of protection: the chain's second grant then has edge nodes of its own too.
inline bool asks_for_protection(const Spec& spec) { return spec.standby || spec.protection != Protection::none; }
// Whether a second grant may flow beside the first.
inline bool has_twin(const Spec& spec) { return spec.standby || spec.protection == Protection::full; }

// Every node and link of the path, ascending.
std::vector<PartIndex> parts_on(const Plant& plant, const Grant& grant);
// The same, and then the zones of those nodes.
std::vector<PartIndex> parts_and_zones_on(const Plant& plant, const Grant& grant);

// Whether one level of protection names all that the other does. Neither of `full` and `zone` includes the other.
inline bool includes(Protection level, Protection other) {
  return level == other || other == Protection::none || (other == Protection::edge && level != Protection::none);
}

// Whether the level of protection names parts of this kind. Here and below, a part may be a zone.
bool is_named_by(Protection protection, const Plant& plant, PartIndex part);

// Whether the twin has this hop of a graph too, slot for slot.
bool has_hop(const Grant& twin, const Hop& hop, Message message);
// The first of the hops before that one of a graph's way, which in the twin does not lead to it. A node may get one
// message by two links, and a stage takes only the copy that it is wired to.
std::optional<HopIndex> other_input_of(const Grant& twin, const Grant& way, HopIndex hop);

// How many hops at the start of a fallback are its twin's. In a graph, the twin may list them in another order.
std::uint32_t common_hops(const Grant& twin, const Grant& fallback);

// Where a gap comes from. The times count from the twin's turn at the node that keeps the frames.
struct SwitchOver {
  Micros on_the_way_us = 0;  // until a frame has cleared the part, with the agents' ticks
  Micros detection_us = 0;   // from the part's last keep-alive until the keeping node knows
  Micros kept_us = 0;        // until the frame's turn on the fallback
  Micros gap_us = 0;         // the first two less the third, rounded up to whole periods
};

SwitchOver switch_over(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part);

// The cycles that can be lost when the part fails and the fallback takes over from its twin, times the period.
Micros gap_us(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part);

// Whether the chain goes on when the fallback's part fails. A graph's fallback around a node lists the links into it,
// but does not stand in for one of those alone if it needs a branch that would never hear of the failure.
bool stands_in(const Plant& plant, const Grant& twin, const Grant& fallback, PartIndex part);

struct Exposure {
  std::vector<PartIndex> exposed;  // whose loss would stop the chain; ascending
  // Those that its protection names and the topology has a way around, and those whose loss would take longer than
  // survival_us.
  std::vector<PartIndex> missing;
  Micros gap_us = 0;  // the longest that the loss of any other part can cause
};

// For a chain that has these grants and fallbacks. A fallback counts only if its twin is among them.
Exposure exposure_of(const Plant& plant, const Spec& spec, std::span<const Grant* const> grants);

}  // namespace hollowmere
