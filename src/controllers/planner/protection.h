#pragma once

// Protected chains: a second copy for the links and switches, and fallbacks in the shared reserve for the rest.

#include <span>

#include "planner/diagnosis.h"
#include "planner/planner.h"

namespace hollowmere::planner {

// The same grants of a protected chain, with Grant::unavoidable filled in, and the quickest tick if it wants a short
// gap.
std::vector<GrantPtr> with_unavoidable(GrantSearch& search, const Spec& spec, const std::vector<GrantPtr>& grants);

// Adds to a chain's booked grants and fallbacks, of which the first is a grant, what its protection lacks.
Plan plan_protection(GrantSearch& search, const Spec& spec, std::span<const GrantPtr> kept);

// A grant, or two for a chain with a standby, and their protection.
Plan plan_protected(GrantSearch& search, const Spec& spec, SearchFilter filter, Detail detail);

}  // namespace hollowmere::planner
