#pragma once

// Finds one grant for a graph. docs/internals/planner.md has the method.

#include <span>
#include <vector>

#include "planner/grafter.h"

namespace hollowmere::planner {

// What a search for a graph starts from, and what it may leave out.
struct Mending {
  const Grant* grant = nullptr;         // of the same spec; its hops stay where they can
  const Grant* twin = nullptr;          // it is to serve just what this one does
  std::span<const NodeIndex> may_lack;  // sources and sinks that are left out if they find no way
  bool must_gain = false;               // a grant that lacks all of those is of no use

  [[nodiscard]] bool allows(const Remnant& remnant) const;
};

// As find_beside_own, and with SearchFilter::mending.
SearchResult find_graph(GrantSearch& search, const Spec& spec, SearchFilter filter);

// A way for the twin's instances that keeps off the banned parts, and fits as a fallback for the covered ones. It
// differs from the twin only where it must. Null if there is none.
GrantPtr find_graph_around(GrantSearch& search, const Spec& spec, const Grant& twin, const Terms& terms);

}  // namespace hollowmere::planner
