#pragma once

// The searches for several grants or branches are heuristics, so that one has failed rules nothing out. These are the
// reasons that do.

#include "planner/grant_search.h"

namespace hollowmere::planner {

// Whether no fallback could keep the chain's `survival_us`, wherever it ran. The search must have nothing booked.
bool is_survival_out_of_reach(GrantSearch& search, const Spec& spec);

// Whether the chain cannot have all that it asks for even on the empty plant, which is all that the search has booked.
// `unsurvived` is a part for whose loss no fallback was found.
bool is_impossible(GrantSearch& search, const Spec& spec, std::optional<PartIndex> unsurvived);

}  // namespace hollowmere::planner
