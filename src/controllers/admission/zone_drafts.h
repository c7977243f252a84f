#pragma once

// Plans a large set of chains on several threads. Chains from different zones seldom want the same room, so each zone's
// are planned together on a copy of the planner, which does not see the other zones' plans. The planner itself then
// books each plan if it still fits, and otherwise searches again. Nearly all that are left over would be so without
// the other zones too. The result depends on no clock and no count of cores.

#include "admission/together.h"

namespace hollowmere::admission {

// False if they are too few to gain from it, or if the zones have turned out to compete. Nothing has changed then.
// Otherwise it is as plan_together.
bool plan_zone_by_zone(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
                       job_pool::Progress& progress);

}  // namespace hollowmere::admission
