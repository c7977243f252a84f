#include "admission/plan_request.h"

#include <gtest/gtest.h>

#include "support/small_plant.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// A job that waits for a thread is planned on a later ledger than the one that its request has read.
TEST(PlanRequest, ANewGrantIsNotTakenForAnEqualOneThatHasDrainedMeanwhile) {
  const ledger::Ledger ledger(ledger::genesis(small_plant(), 1, true));
  planner::Planner planner(ledger.tables().plant);
  job_pool::Progress progress;
  Request request{.decide = {.changeover = true}, .dry_run = true};
  for (const char* id : {"a", "b", "c", "d"}) request.decide.steps.emplace_back(ledger::Put{share(chain_spec(id))});
  read_ledger(ledger, request);
  plan_request(planner, request, progress);
  const std::vector<GrantPtr> drained = grants_of(request.decide);
  ASSERT_EQ(drained.size(), 3U);

  read_ledger(ledger, request);
  request.reusable = drained;
  plan_request(planner, request, progress);
  EXPECT_EQ(grants_of(request.decide).size(), 3U);
  for (const GrantPtr& grant : drained) EXPECT_FALSE(planner.is_booked(*grant));
}

}  // namespace
}  // namespace hollowmere::admission
