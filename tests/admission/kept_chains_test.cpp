// A timed change brings back only a spec that a client could ask for too.

#include "bench.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

TEST(TimedChange, N1975SetsNoRevokedSpecAgainWhoseCameraHasLeftThePlant) {
  Layout layout = small_layout();
  const auto spare = static_cast<NodeIndex>(layout.nodes.size());
  layout.nodes.push_back({"spare"});
  layout.links.push_back({"to-spare", spare, kSwitch, 1'000, 1, 125'000});
  Bench bench(layout);
  Spec spec = chain_spec("c", 1'000);
  spec.source = spare;
  ASSERT_EQ(bench.put(spec), nullptr);
  ASSERT_EQ(bench.put(spec, 100 * kSecond), nullptr);
  ASSERT_EQ(bench.ledger.instants().size(), 1);
  bench.judge(node_part(spare), Condition::failed);
  ASSERT_EQ(bench.ledger.find("c")->state, State::revoked);
  ASSERT_FALSE(bench.leader.apply({bench.checked(small_layout())}).refusal);
  spec.source = kCamera;
  ASSERT_EQ(bench.put(spec), nullptr);
  EXPECT_FALSE(bench.ledger.find("c")->timed);
}

TEST(TimedChange, N1984ADryRunRefusesToInterruptAChainThatItKeeps) {
  Bench bench;
  Spec spec = chain_spec("c");
  spec.stages[0].on = {kEdgeA};
  ASSERT_EQ(bench.put(spec), nullptr);
  ASSERT_EQ(bench.put(spec, 100 * kSecond), nullptr);
  spec.release_us = 5'000;
  spec.deadline_us = 20'000;
  const ledger::Put put{.spec = share(spec), .interrupt = true};
  Request request{.decide = {.steps = {put}}, .dry_run = true};
  read_ledger(bench.ledger, request);
  planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
  job_pool::Progress progress;
  plan_request(planner, request, progress);
  const RefusalPtr foreseen = preview(request).at(0).refusal;
  ASSERT_NE(foreseen, nullptr);
  EXPECT_EQ(foreseen->reason, Reason::change_open);
  EXPECT_EQ(bench.put(put)->message, foreseen->message);
}

}  // namespace
}  // namespace hollowmere::admission
