#pragma once

#include "admission/plan_request.h"

namespace hollowmere::lab {

// One put with its grants or its refusal, for a caller whose planner follows the ledger. It leaves nothing booked.
inline ledger::Decide plan_put(const ledger::Ledger& ledger, planner::Planner& planner, const SpecPtr& spec) {
  admission::Request request{.decide = {.steps = {ledger::Put{.spec = spec}}}};
  read_ledger(ledger, request);
  job_pool::Progress progress;
  for (const GrantPtr& grant : plan_request(planner, request, progress)) planner.release(*grant);
  return std::move(request.decide);
}

}  // namespace hollowmere::lab
