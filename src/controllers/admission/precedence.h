#pragma once

// Gives higher priorities their due among chains that have been placed in an order which ignored priority.

#include <array>
#include <span>
#include <vector>

#include "admission/together.h"

namespace hollowmere::admission {

// The grants of each applicant. They are empty for one that has no place.
using Placement = std::vector<Grants>;

// How many applicants are placed of each priority, the highest first. So the greater score is the better by priority.
using Score = std::array<std::uint32_t, 10>;
Score score_of(std::span<const Applicant> applicants, const Placement& placement);

// Each applicant that is left over takes the room of lower priorities, and only those that are in its way are planned
// again or put out. `placement` must be booked, and stays so as it changes. Its score ends at least as high as that of
// `witness`, which is another placement of the same applicants. `order` lists those that can have a place, the quickest
// periods first.
void give_precedence(planner::Planner& planner, std::span<const Applicant> applicants,
                     std::span<const std::uint32_t> order, const Placement& witness, Placement& placement,
                     const job_pool::Progress& progress);

}  // namespace hollowmere::admission
