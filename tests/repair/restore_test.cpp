// After a restore, a node whose agent has yet to be heard may lack the grants that the backup has on it.

#include <memory>

#include "fixture.h"

namespace hollowmere::repair {
namespace {

class Restored : public RepairTest {
 protected:
  Restored() { leader.apply({Register{.nodes = {kEdgeA, kEdgeB, kEdgeC}, .address = "old"}}); }

  void restore() {
    Tables tables = decode_tables(encode_tables(ledger.tables(), Form::backup));
    begin_epoch(tables, 2, 1'000);
    std::destroy_at(&leader);
    ledger = Ledger(std::move(tables));
    std::construct_at(&leader, ledger, 2);
  }
  void hear(NodeIndex node) { leader.apply({Register{.nodes = {node}, .address = "new"}}); }
  void set(NodeIndex node, Condition condition) {
    leader.apply({SetHealth{{{node_part(node), condition, ledger.tables().time_us}}}});
    leader.mend();
  }
  void start_and_drain() {
    start("c");
    leader.mend();
    leader.pass(kSecond);
    leader.mend();
  }
  // On kEdgeA and kEdgeB.
  void run_twins(Protection protection, bool standby) {
    Spec spec = chain_spec("c");
    spec.protection = protection;
    spec.standby = standby;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    planner.set_open(node_part(kEdgeC), false);
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    leader.apply({Decide{.steps = {put}, .plant_version = 1}});
    start("c");
  }
  bool is_on(NodeIndex edge) {
    return std::ranges::any_of(ledger.find("c")->grants, [&](const Holding& holding) {
      return uses(ledger.plant(), *holding.grant, node_part(edge));
    });
  }

  const Grants unmoved_{{kEdgeA, Phase::active}};
};

TEST_F(Restored, AChainLeavesAnUnreachableNodeWithoutStopping) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "other", 0);
  restore();
  set(kEdgeA, Condition::unreachable);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}, {kEdgeA, Phase::active}}));
  start_and_drain();
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::active}}));
}

TEST_F(Restored, AlsoOneThatWasUnreachableInTheBackup) {
  run_on(kEdgeA, "c", 5);
  set(kEdgeA, Condition::unreachable);
  ASSERT_EQ(grants("c"), unmoved_);
  restore();
  leader.mend();
  start_and_drain();
  EXPECT_FALSE(is_on(kEdgeA));
}

TEST_F(Restored, ItWaitsForRoomAndTakesNobodys) {
  run_on(kEdgeA, "c", 9);
  run_on(kEdgeB, "b", 0);
  run_on(kEdgeC, "other", 0);
  restore();
  set(kEdgeA, Condition::unreachable);
  leader.pass(5 * kSecond);
  leader.mend();
  EXPECT_EQ(grants("c"), unmoved_);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(unconfirmed_of(*ledger.find("c")), std::vector<NodeIndex>{kEdgeA});
  retire("other");
  leader.mend();
  EXPECT_TRUE(is_on(kEdgeC));
}

TEST_F(Restored, ItStaysIfTheAgentComesBeforeTheMoveHasStarted) {
  run_on(kEdgeA, "c", 5);
  restore();
  set(kEdgeA, Condition::unreachable);
  hear(kEdgeA);
  set(kEdgeA, Condition::healthy);
  EXPECT_EQ(grants("c"), unmoved_);
}

TEST_F(Restored, OrIfTheAgentHasBeenHeardSince) {
  run_on(kEdgeA, "c", 5);
  restore();
  hear(kEdgeA);
  set(kEdgeA, Condition::unreachable);
  EXPECT_EQ(grants("c"), unmoved_);
}

TEST_F(Restored, ItGoesOnLookingIfItsNewNodeFails) {
  run_on(kEdgeA, "c", 5);
  restore();
  set(kEdgeC, Condition::unreachable);
  set(kEdgeA, Condition::unreachable);
  ASSERT_TRUE(is_on(kEdgeB));
  set(kEdgeB, Condition::failed);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c"), unmoved_);
  set(kEdgeC, Condition::healthy);
  start_and_drain();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::active}}));
}

TEST_F(Restored, ATimedChangeOnANodeThatWasUnreachableInTheBackupIsNotReady) {
  const Put put{.spec = share(chain_spec("c")), .grants = {grant_on(kEdgeA)}};
  leader.apply({Decide{.steps = {put}, .plant_version = 1, .at = Instant{100 * kSecond, 6}}});
  start("c");
  set(kEdgeA, Condition::unreachable);
  ASSERT_TRUE(is_ready_to_switch(*ledger.find("c")));
  restore();
  EXPECT_FALSE(is_ready_to_switch(*ledger.find("c")));
  leader.mend();
  start_and_drain();
  EXPECT_FALSE(is_on(kEdgeA));
  EXPECT_TRUE(is_ready_to_switch(*ledger.find("c")));
}

class RestoredTwins : public Restored, public ::testing::WithParamInterface<std::tuple<bool, NodeIndex>> {};

TEST_P(RestoredTwins, LeaveItToo) {
  const auto [standby, node] = GetParam();
  run_twins(standby ? Protection::none : Protection::edge, standby);
  ASSERT_TRUE(is_on(node));
  restore();
  set(node, Condition::unreachable);
  for (int step = 0; step < 3; ++step) start_and_drain();
  EXPECT_EQ(state("c"), State::running);
  EXPECT_FALSE(is_on(node));
  EXPECT_FALSE(ledger.find("c")->standby_missing || ledger.find("c")->protection_missing);
}

INSTANTIATE_TEST_SUITE_P(EitherNode, RestoredTwins,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(kEdgeA, kEdgeB)));

}  // namespace
}  // namespace hollowmere::repair
