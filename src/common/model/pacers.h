#pragma once

#include <algorithm>
#include <span>

#include "model/segment.h"

namespace hollowmere {

// Whether a fallback that covers these parts may take over the pacer of its twin's segment. A sender cannot tell which
// part of a silent segment has failed, so it may have to start all the fallbacks around it at once. Only one of them
// can have the pacer, and that is the one for the edge node at which the segment ends.
inline bool yields_its_pacer(const Plant& plant, const Segment& segment, std::span<const PartIndex> covers) {
  const NodeIndex receiver = segment.receiver(plant);
  return plant.nodes()[receiver].kind == NodeKind::edge && std::ranges::count(covers, node_part(receiver)) > 0;
}

}  // namespace hollowmere
