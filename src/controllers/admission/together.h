#pragma once

// Plans several chains as a whole. The planner places one chain at a time, and this searches for the order.

#include <span>
#include <vector>

#include "admission/booking.h"

namespace hollowmere::admission {

struct Applicant {
  SpecPtr spec;
  Grants grants;  // tried first if they fit, and so they must be proven; afterwards its place, or none
};

// For one that has no grants: plans it once more. It then has a place, which is booked, or the reason is returned.
RefusalPtr place_or_explain(planner::Planner& planner, Applicant& applicant);

struct TogetherOptions {
  bool all_or_none = false;  // the search may stop once it knows that one has no place
  bool one_order = false;
  bool starts_threads = false;  // for a large set, as zone_drafts.h says
};

// Places as many as it can, and at least as many as the order given would. One that is left over then puts out the
// lower priorities that are in its way. Their grants stay booked.
void plan_together(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
                   job_pool::Progress& progress);

}  // namespace hollowmere::admission
