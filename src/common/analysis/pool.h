#pragma once

// The proof of a pool (model/trigger.h). A seat is a triggered chain whose least gap is its standing period, and a
// frame within that rate has the chain's own proof. What is left to bound is the chance that a frame is beyond the
// rate. journal/pools.md has the measurements.

#include "model/spec.h"

namespace hollowmere::analysis {

// So that a bound takes a fraction of a millisecond.
inline constexpr std::int32_t kMostCamerasForASeat = 2'000;

double beyond_rate_bound(const Pool& pool, const Trigger& trigger);

// Gives a pool's seat the least burst that keeps that bound within its max_miss, in its standing period. Returns false
// if the wait for such a burst would leave nothing of the deadline. The trigger is then of no use.
bool derive_trigger(Spec& spec);

// As the client has stated it: for the path and, in a pool, for the rate.
inline double whole_max_miss(const Spec& spec) { return spec.pool ? 2 * spec.max_miss : spec.max_miss; }

}  // namespace hollowmere::analysis
