#pragma once

// A zone as something that can fail: all of its nodes at once. model/plant.h gives each zone a number among the parts.

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "model/grant.h"

namespace hollowmere {

// "node", "link" or "zone".
std::string_view kind_of_part(PartIndex part);

// The zones among these parts, which ascend.
inline std::span<const PartIndex> zones_among(std::span<const PartIndex> parts) {
  return {std::ranges::lower_bound(parts, kNoZone), parts.end()};
}

// The zones of the path's nodes, ascending.
std::vector<PartIndex> zones_on(const Plant& plant, const Grant& grant);

// The same parts, with each zone's nodes in the place of that zone. Ascending, and each once.
std::vector<PartIndex> with_zones_as_nodes(const Plant& plant, std::span<const PartIndex> parts);

// Whether a link or an edge node's lanes are lost with that part or zone. A link is lost with either of its ends.
bool is_lost_with(const Plant& plant, ResourceIndex resource, PartIndex lost);

// What the fallback lists as covered, less the zones that a change of the plant has done away with or put it into.
std::vector<PartIndex> covered_now(const Plant& plant, const Grant& fallback);

// Whether one of the chain's sources or sinks, or the agent in which it lives, lies in the zone.
bool holds_an_end(const Plant& plant, const Spec& spec, PartIndex zone);

}  // namespace hollowmere
