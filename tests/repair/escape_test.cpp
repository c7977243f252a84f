// A protected chain on a degraded link, where no other place has room for its protection too.

#include "fixture.h"

namespace hollowmere::repair {
namespace {

class Escape : public RepairTest {
 protected:
  // Its fallback is on edge-c.
  void run_protected(const std::string& id, NodeIndex edge) {
    Spec spec = chain_spec(id);
    spec.protection = Protection::edge;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    job_pool::Grants all = std::get<job_pool::Grants>(planner.plan(chain_spec(id)));
    planner.book(all.front());
    planner.set_open(node_part(kEdgeC), true);
    std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = all})), std::back_inserter(all));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = all}}, .plant_version = 1}});
    start(id);
  }

  void expect_it_leaves_for(NodeIndex edge) {
    judge_and_mend(kEdgeA, Condition::degraded);
    ASSERT_EQ(grants("a"), (Grants{{edge, Phase::installing}, {kEdgeA, Phase::active}}));
    start("a");
    const ChainPtr chain = ledger.find("a");
    EXPECT_EQ(chain->state, State::running);
    EXPECT_EQ(chain->degraded, std::nullopt);
    EXPECT_TRUE(chain->protection_missing);
  }
};

TEST_F(Escape, ItGoesAloneToFreeRoom) {
  run_protected("a", kEdgeA);
  run_protected("b", kEdgeB);
  retire("b");
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  expect_it_leaves_for(kEdgeB);
}

TEST_F(Escape, OnAFullPlantItsFallbackBecomesItsGrant) {
  run_protected("a", kEdgeA);
  run_protected("b", kEdgeB);
  expect_it_leaves_for(kEdgeC);
  EXPECT_EQ(grants("b"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(Escape, ItKeepsItsProtectionWhereThereIsRoom) {
  run_protected("a", kEdgeA);
  judge_and_mend(kEdgeA, Condition::degraded);
  start("a");
  EXPECT_EQ(ledger.find("a")->degraded, std::nullopt);
  EXPECT_FALSE(ledger.find("a")->protection_missing);
}

TEST_F(RepairTest, AChainStaysOnItsOnlyCableRatherThanBeRevokedForAnotherFailure) {
  run_on(kEdgeA, "c", 5);
  leader.apply({SetHealth{{{link_part(link_to(kCamera)), Condition::degraded}}}});
  judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(RepairTest, ACordonedPartGetsNoGrantEvenOfAChainThatWasOnIt) {
  run_on(kEdgeA, "c", 5);
  leader.apply({SetMode{{link_part(link_to(kCamera))}, Mode::cordoned}});
  judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(RepairTest, N2263ItTakesADegradedLinkRatherThanBeRevokedAndLeavesItWhenItCan) {
  run_on(kEdgeA, "c", 5);
  for (const NodeIndex edge : {kEdgeB, kEdgeC}) judge(edge, Condition::degraded);
  judge_and_mend(kEdgeA, Condition::down);
  EXPECT_EQ(state("c"), State::displaced);
  judge_and_mend(kEdgeA, Condition::failed);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_TRUE(ledger.find("c")->degraded);
  judge_and_mend(kEdgeA, Condition::healthy);
  start("c");
  EXPECT_EQ(ledger.find("c")->degraded, std::nullopt);
}

TEST_F(RepairTest, ChainsLeaveDegradedLinksOnlyAsFastAsTheBudgetAllows) {
  for (const auto& [edge, id] : {std::pair(kEdgeA, "a"), {kEdgeB, "b"}}) {
    ASSERT_FALSE(put_on(edge, id, 5, 1'000).again);
    start(id);
  }
  Leader thrifty(ledger, 2, {.escapes_at_once = 0});
  const auto degrade = [&](NodeIndex edge) {
    thrifty.apply({SetHealth{{{link_part(link_to(edge)), Condition::degraded}}}});
    thrifty.mend();
  };
  degrade(kEdgeA);
  EXPECT_EQ(grants("a").size(), 2);
  degrade(kEdgeB);
  EXPECT_EQ(grants("b").size(), 1);
  // Each takes 10 ms, and a move is paid for after 20.
  thrifty.mend();
  EXPECT_EQ(grants("b").size(), 2);
}

TEST_F(RepairTest, ASoundLinkComesBeforeADegradedOneAtTheFinalVerdictToo) {
  run_on(kEdgeA, "c", 5);
  judge(kEdgeB, Condition::degraded);
  judge_and_mend(kEdgeA, Condition::failed);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(ledger.find("c")->degraded, std::nullopt);
}

}  // namespace
}  // namespace hollowmere::repair
