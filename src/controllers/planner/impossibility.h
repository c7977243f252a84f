#pragma once

// The searches for several grants or branches are heuristics, so that one has failed rules nothing out. These are the
// reasons that do.

#include "planner/grant_search.h"

namespace hollowmere::planner {

// Whether the chain cannot have all that it asks for even on the empty plant, which is all that the search has booked.
// `unsurvived` is a part for whose loss no fallback was found.
bool is_impossible(GrantSearch& search, const Spec& spec, std::optional<PartIndex> unsurvived);

}  // namespace hollowmere::planner
