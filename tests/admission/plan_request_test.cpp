#include "admission/plan_request.h"

#include <gtest/gtest.h>

#include "bench.h"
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

// A new spec first tries its chain's own slots, which no search has checked for its programs.
TEST(PlanRequest, ANewSpecLeavesItsSlotsIfItsProgramIsBarredThere) {
  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();
  Bench bench(std::move(tables));
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.stages[0].program = "old";
  bench.leader.apply({ledger::SetHealth{.programs = {{kEdgeA, ProgramRole::stage, "old", 1},
                                                     {kEdgeA, ProgramRole::stage, "new", 1},
                                                     {kEdgeB, ProgramRole::stage, "new", 1}}}});
  ASSERT_FALSE(bench.put(spec));
  bench.leader.apply({ledger::SetHealth{.suspects = {{key_of_name("new"), chain_key("c"), {}, {kEdgeA}}}}});
  spec.stages[0].program = "new";
  const std::vector<GrantPtr> grants = bench.grants_for(spec);
  ASSERT_EQ(grants.size(), 1U);
  EXPECT_TRUE(uses(bench.ledger.plant(), *grants[0], node_part(kEdgeB)));
}

}  // namespace
}  // namespace hollowmere::admission
