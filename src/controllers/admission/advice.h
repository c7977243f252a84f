#pragma once

// What a refusal for lack of room says beyond the planner's reason.

#include "admission/holders.h"
#include "admission/plan_request.h"

namespace hollowmere::admission {

// Adds to the refusals of a planned request the chains that hold the room. If there are only a few, it also tries
// whether `interrupt` or `make_room` would help, and says so only if one did.
// The planner must mirror the holders' tables, and is left as it was.
void advise(planner::Planner& planner, const Holders& holders, Request& request, job_pool::Progress& progress);

}  // namespace hollowmere::admission
