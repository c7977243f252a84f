// What a chain once held shows it a way that the search misses.

#include <gmock/gmock.h>

#include "fixture.h"
#include "repair/protect_again.h"

namespace hollowmere::repair {
namespace {

class FormerPlace : public RepairTest {
 protected:
  FormerPlace() {
    spec.protection = Protection::edge;
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = place(kEdgeA, kEdgeC)}}, .plant_version = 1}});
    start("c");
    chain = *ledger.find("c");
  }

  // A grant and its fallback, as on an empty plant.
  job_pool::Grants place(NodeIndex edge, NodeIndex spare) {
    planner::Planner planner(ledger.tables().plant);
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(chain_spec("c")));
    planner.book(grants.front());
    planner.set_open(node_part(spare), true);
    std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = grants})), std::back_inserter(grants));
    return grants;
  }

  // The edge nodes of the grants that it gets from a planner whose searches all fail.
  std::vector<NodeIndex> offered() {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(edge), false);
    const Need need{.kind = Need::protection, .best = chain.grants.data(), .version = &chain};
    const planner::Plan plan = protect_again(ledger.tables(), planner, chain, need, false, twin);
    const auto* grants = std::get_if<job_pool::Grants>(&plan);
    return edges_of(grants != nullptr ? *grants : job_pool::Grants());
  }

  static std::vector<NodeIndex> edges_of(const job_pool::Grants& grants) {
    std::vector<NodeIndex> edges;
    for (const GrantPtr& grant : grants) edges.push_back(edge_of({.grant = grant}));
    return edges;
  }

  Spec spec = chain_spec("c");
  Chain chain;
  GrantId twin = 0;
};

TEST_F(FormerPlace, AChainLeavesAGrantThatHoldsItsFallbacksRoomThoughItHasSomeProtectionThere) {
  chain.former_grants = place(kEdgeB, kEdgeA);
  EXPECT_EQ(offered(), std::vector{kEdgeB});
  EXPECT_EQ(twin, 0U);
}

TEST_F(FormerPlace, AFormerFallbackIsTakenThoughAnotherHasLostItsRoom) {
  run_on(kEdgeB, "other", 5);
  Grant for_link = *place(kEdgeA, kEdgeB).back();
  for_link.covers = {link_part(link_to(kEdgeA))};
  chain.former_grants = place(kEdgeA, kEdgeC);
  chain.former_grants.push_back(std::make_shared<const Grant>(std::move(for_link)));
  chain.grants.pop_back();
  EXPECT_EQ(offered(), std::vector{kEdgeC});
  EXPECT_EQ(twin, chain.grants.front().id);
}

// The ledger would let the third go at once, and the chain would be sent home again and again.
TEST_F(FormerPlace, AHomeHasOneStandbyThoughAnotherWasAboutToReplaceIt) {
  spec = chain_spec("c");
  spec.standby = true;
  chain.spec = share(spec);
  chain.home = {grant_on(kEdgeA), grant_on(kEdgeB), grant_on(kEdgeC)};
  EXPECT_EQ(edges_of(proven_home(ledger.tables(), chain)), (std::vector{kEdgeA, kEdgeB}));
}

// Its new grant would become a second copy there, which the ledger may prefer, and which no fallback protects.
TEST_F(FormerPlace, HasNoGrantThatTheChainWasOnlyMovingTo) {
  chain.grants.push_back({.id = 100, .generation = chain.generation, .spec = chain.spec, .grant = grant_on(kEdgeB)});
  judge(kEdgeC, Condition::down);
  settle(ledger.tables(), chain, true);
  EXPECT_EQ(edges_of(chain.former_grants), (std::vector{kEdgeA, kEdgeC}));
}

TEST_F(FormerPlace, LeavesOutADrainingFallbackWhileNoFramesFlow) {
  chain.grants.back().phase = Phase::draining;
  chain.grants.back().stop_us = ledger.tables().time_us + 10'000;
  Chain idle = chain;
  settle(ledger.tables(), chain, true);
  ASSERT_TRUE(chain.protection_missing);
  idle.has_run = false;
  idle.grants.front().phase = Phase::installing;
  idle.grants.front().is_reported = false;
  settle(ledger.tables(), idle, true);
  EXPECT_TRUE(idle.protection_missing);
}

// Its grant is as late as a promoted fallback's, so no fallback of its own could be on time.
TEST_F(RepairTest, AChainWhoseOwnGrantIsInTheWayOfItsProtectionStepsAside) {
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  spec.survival_us = 10'000;
  spec.deadline_us = 60'000;
  const auto has_a_place = [&] {
    return std::holds_alternative<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  };
  ASSERT_TRUE(has_a_place());
  while (has_a_place()) spec.deadline_us -= 1'000;
  spec.deadline_us += 1'000;
  Grant late = *grant_on(kEdgeA);
  for (Hop& hop : late.hops) hop.runs.front().first += spec.deadline_us / 1'000 - 12;
  const Put put{.spec = share(spec), .grants = {std::make_shared<const Grant>(std::move(late))}};
  leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  leader.grooms = true;
  for (int second = 0; second < 30; ++second) {
    start("c");
    leader.pass(kSecond);
    leader.mend();
  }
  ASSERT_EQ(state("c"), State::running);
  EXPECT_FALSE(ledger.find("c")->protection_missing);
}

// A standby that was too close to its twin keeps its mark when it becomes the chain's only grant.
TEST_F(RepairTest, AGrantThatWasOnceTooCloseGetsOneFallbackThatCounts) {
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  const auto alone = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec, {.alone = true}));
  const Put put{.spec = share(spec), .grants = {marked_too_close(*alone.front())}};
  leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  start("c");
  for (int round = 0; round < 5 && leader.plan(); ++round) leader.commit();
  EXPECT_EQ(grants("c", true).size(), 1U);
  EXPECT_FALSE(need_of(ledger.tables(), *ledger.find("c")));
}

// Each new ledger stands for one that has taken the repair, and has let its grants go again.
TEST_F(RepairTest, AChainWhoseRepairsGoRoundInACircleRestsUntilAPartChanges) {
  run_on(kEdgeA, "c", 5);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  Ledger same(decode_tables(encode_tables(ledger.tables())));
  Queue queue;
  queue.reset(same);
  const auto repairs = [&] {
    for (int count = 0;; ++count) {
      const std::shared_ptr<Round> round = count < 100 ? queue.next_round(same, HostTime()) : nullptr;
      if (!round) return count;
      const View view = same.view();
      job_pool::Progress progress;
      job_pool::Workspace workspace{planner, view, progress};
      round->plan(workspace);
      same = Ledger(decode_tables(encode_tables(same.tables())));
      queue.on_round(same, *round, false, HostTime());
    }
  };
  EXPECT_EQ(repairs(), 3);
  queue.on_parts(same, {node_part(kEdgeB)});
  EXPECT_EQ(repairs(), 3);
}

}  // namespace
}  // namespace hollowmere::repair
