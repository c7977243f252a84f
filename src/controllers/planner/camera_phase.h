#pragma once

// A hosted camera sends one picture after the other at its booked pace, and its last one may reach far into the next
// period. So a chain that runs can take an earlier phase only by as much as that picture leaves of the period.

#include <absl/functional/function_ref.h>
#include <span>

#include "planner/planner.h"

namespace hollowmere::planner {

// Gives `plan`, unless its grant would want a picture while the camera still sends the last one for any of `own`, which
// are the chain's booked grants. Then `plan_in_phase` looks for a place at later phases, or the plan is refused.
Plan in_time_for_cameras(const Plant& plant, const Spec& spec, const PlanOptions& options,
                         std::span<const GrantPtr> own, Plan plan, absl::FunctionRef<Plan(const Spec&)> plan_in_phase);

}  // namespace hollowmere::planner
