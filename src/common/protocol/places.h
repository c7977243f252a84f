#pragma once

// A place is where a message is whole. Place 0 is the source of a grant's first hop, place i + 1 is the end of hop i,
// and any other sources follow. Install::path has the node of each.

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>

#include "model/walk.h"
#include "protocol/management.h"

namespace hollowmere::protocol {

using PlaceIndex = std::uint32_t;
using Places = absl::InlinedVector<PlaceIndex, 4>;

inline constexpr std::size_t kMaxPlaces = 1 << 16;

// Whether its hops are wired for its spec, and its path fits them. All that follows needs that.
bool has_places(const Install& install);

Places source_places(std::span<const NodeIndex> path, const Grant& grant);
// From which the hop takes its messages. The hop is served by their node.
Places places_before(std::span<const NodeIndex> path, const Grant& grant, const WalkedHop& hop);

// The node of that entry of the grant's checklist. None if the spec or the grant has no such entry.
std::optional<NodeIndex> node_of(Check check, const Spec& spec, const Grant& grant);
// The node whose agent reports on an entry at that node. For a hosted device that is its host.
NodeIndex host_of(Check check, NodeIndex node, const Install& install);

// Hops in a row from a source, to a sink or to a join that another branch goes on through.
struct Branch {
  NodeIndex source = 0;
  Path hops;
  bool ends_at_sink = true;
  NodeIndex host = 0;  // whose agent has the source
};
using Branches = absl::InlinedVector<Branch, 1>;

// Together they pass every hop. A line is one.
Branches branches_of(const Install& install);

// A hop of a fallback's own takes a message that the twin has brought.
struct Keeping {
  PlaceIndex twin_place = 0;
  PlaceIndex place = 0;  // these two are the fallback's
  HopIndex hop = 0;
  bool needs_notice = true;  // false at a join that waits for another input of the fallback's own
};

absl::InlinedVector<Keeping, 2> keepings_of(std::span<const NodeIndex> path, const Grant& fallback,
                                            std::span<const NodeIndex> twin_path, const Grant& twin);

}  // namespace hollowmere::protocol
