#pragma once

// What a client's grants must keep to before any work is done on them. The planner's own are far inside these bounds.

#include <span>

#include "model/grant.h"
#include "model/spec.h"

namespace hollowmere::analysis {

inline constexpr std::size_t kMostRuns = 1'024;  // of one hop

// At most, in steps of a few nanoseconds.
std::int64_t steps_to_book(const Plant& plant, const Grant& grant);

// No amount exceeds its link or node, no run lies far past the deadline, and there are not so many hops, runs or slots
// that proving or booking them would hold anyone up. Linear in the grants' size.
bool is_within_bounds(const Plant& plant, const Spec& spec, std::span<const GrantPtr> grants);

}  // namespace hollowmere::analysis
