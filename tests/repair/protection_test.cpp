#include <gmock/gmock.h>

#include "admission/plant_change.h"
#include "analysis/suggested.h"
#include "fixture.h"
#include "model/protection.h"
#include "repair/protect_again.h"
#include "repair/what_if.h"
#include "workload/plan_put.h"

namespace hollowmere::repair {
namespace {

// Two protected chains on two of the three edge nodes, which share the third as their reserve.
class Protected : public RepairTest {
 protected:
  Protected() {
    admit("a", kEdgeA, kEdgeB, 9);
    admit("b", kEdgeB, kEdgeA, 1);
  }

  void admit(const std::string& id, NodeIndex edge, NodeIndex closed, std::uint8_t priority, bool covers_link = true) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.protection = Protection::edge;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {closed, kEdgeC}) planner.set_open(node_part(other), false);
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(chain_spec(id)));
    planner.book(grants.front());
    planner.set_open(node_part(kEdgeC), true);
    std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = grants})), std::back_inserter(grants));
    Grant fallback = *grants.back();
    if (!covers_link) fallback.covers = {node_part(edge)};
    grants.back() = std::make_shared<const Grant>(std::move(fallback));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
    EXPECT_EQ(this->grants(id), (Grants{{edge, Phase::installing}}));
    start(id);
  }

  Grants fallbacks(const std::string& id) { return grants(id, true); }
  bool lacks(const std::string& id) { return ledger.find(id)->protection_missing; }
};

TEST_F(Protected, AStatusSaysWhatTheChainIsExposedTo) {
  const ChainPtr chain = ledger.find("a");
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeC, Phase::active}}));
  EXPECT_FALSE(chain->protection_missing);
  EXPECT_EQ(std::ranges::count(chain->exposed, node_part(kSwitch)), 1);
  EXPECT_EQ(std::ranges::count(chain->exposed, node_part(kEdgeA)), 0);
}

TEST_F(Protected, WhatNoRoomCanBringIsNotSearchedAgainUntilAPartIsBack) {
  retire("b");
  for (const NodeIndex edge : {kEdgeB, kEdgeC}) judge_and_mend(edge, Condition::failed);
  ASSERT_TRUE(lacks("a"));
  const std::size_t jobs = leader.jobs;
  for (int change = 0; change < 5; ++change) {
    ASSERT_FALSE(put_on(kEdgeA, "small", 5, 1'000).again);
    retire("small");
    leader.mend();
  }
  EXPECT_EQ(leader.jobs, jobs);
  judge_and_mend(kEdgeB, Condition::healthy);
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Protected, AFallbackCarriesItsChainThroughAFalseAlarm) {
  const Holding own = ledger.find("a")->grants.front();
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::healthy}) {
    judge_and_mend(kEdgeA, condition);
    EXPECT_EQ(state("a"), State::running);
    EXPECT_EQ(lacks("a"), condition != Condition::healthy);
    EXPECT_FALSE(lacks("b"));
  }
  EXPECT_EQ(ledger.find("a")->grants.front().id, own.id);
}

TEST_F(Protected, OnAFullPlantTheFallbackBecomesTheGrantAndProtectionReturnsWithTheNode) {
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("a"), (Grants{{kEdgeC, Phase::installing}, {kEdgeA, Phase::active}}));
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeC, Phase::active}}));
  EXPECT_EQ(fallbacks("b"), Grants{});
  start("a");
  // The frames that were kept are still on their way.
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeC, Phase::draining}}));
  leader.pass(kSecond);
  leader.mend();
  EXPECT_EQ(grants("a"), (Grants{{kEdgeC, Phase::active}}));
  EXPECT_TRUE(lacks("a") && lacks("b"));

  judge_and_mend(kEdgeA, Condition::healthy);
  for (const char* id : {"a", "b"}) {
    EXPECT_TRUE(lacks(id));
    start(id);
    EXPECT_FALSE(lacks(id));
    leader.pass(100 * kMillisecond);
    leader.mend();
    EXPECT_EQ(fallbacks(id), (Grants{{kEdgeC, Phase::active}}));
  }
  EXPECT_EQ(grants("a"), (Grants{{kEdgeA, Phase::active}}));
}

// The ledger would drop the older one, so nothing that only that one protects may count.
TEST_F(Protected, AFallbackThatALaterOneReplacesIsNotCopied) {
  Chain chain = *ledger.find("a");
  chain.home = grants_of(chain);
  chain.home.push_back(chain.home.back());
  EXPECT_EQ(proven_home(ledger.tables(), chain).size(), 2);
}

TEST_F(Protected, AChainRemembersTheGrantsThatLastProtectedItUntilItIsProtectedAgain) {
  const std::vector<GrantPtr> whole = grants_of(*ledger.find("a"));
  judge_and_mend(kEdgeA, Condition::failed);
  start("a");
  leader.pass(kSecond);
  leader.mend();
  EXPECT_EQ(ledger.find("a")->former_grants, whole);
  EXPECT_EQ(analysis::copy_grants(ledger.plant(), *ledger.find("a")->spec, whole).size(), whole.size());

  judge_and_mend(kEdgeA, Condition::healthy);
  start("a");
  EXPECT_FALSE(lacks("a"));
  EXPECT_TRUE(ledger.find("a")->former_grants.empty());
}

TEST_F(Protected, TheHistoryTellsOfASwitchToAFallbackAtOnceAndOnlyOnce) {
  ledger.advance(ledger.tables().time_us, 1);
  const auto& outages = ledger.tables().history.topics[History::outages];
  judge_and_mend(kEdgeA, Condition::failed);
  ASSERT_EQ(outages.size(), 1);
  const HistoryEntry entry = outages.item(outages.begin_position());
  EXPECT_EQ(entry.subject(), "a");
  EXPECT_EQ(entry.was_on, std::vector{kEdgeA});
  EXPECT_EQ(entry.went_to, std::vector{kEdgeC});
  EXPECT_EQ(entry.condition, Condition::failed);
  start("a");
  EXPECT_EQ(outages.size(), 1);
}

TEST_F(Protected, AMoveMayTakeTheRoomOfItsOwnFallbackThatHasNotStarted) {
  retire("b");
  judge_and_mend(kEdgeC, Condition::failed);
  ASSERT_EQ(fallbacks("a"), (Grants{{kEdgeB, Phase::installing}}));
  leader.apply({Decide{.steps = {Put{.spec = share(chain_spec("a", 7'000)), .grants = {grant_on(kEdgeB, 7)}}},
                       .plant_version = 1}});
  EXPECT_EQ(grants("a"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
  EXPECT_EQ(fallbacks("a"), Grants{});
}

// The same slots for another program, which has yet to load.
Decide upgrade_of(const Ledger& ledger, const std::string& id) {
  const ChainPtr chain = ledger.find(id);
  Spec spec = *chain->spec;
  spec.stages[0].program = "next";
  spec.stages[0].startup_us = 3 * kSecond;
  return {.steps = {Put{.spec = share(spec), .grants = analysis::copy_own_grants(ledger.plant(), spec, *chain, {})}},
          .plant_version = 1};
}

TEST_F(Protected, AFailureWhileItsProgramLoadsFindsTheReserveKept) {
  ASSERT_FALSE(leader.apply({upgrade_of(ledger, "a")}).again);
  EXPECT_FALSE(lacks("a"));
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
    judge_and_mend(kEdgeA, condition);
    EXPECT_EQ(state("a"), State::admitted);
  }
  EXPECT_EQ(grants("a").front(), std::pair(kEdgeC, Phase::installing));
  EXPECT_THAT(fallbacks("a"), ::testing::Contains(std::pair(kEdgeC, Phase::active)));  // the old spec's still carries
}

TEST_F(Protected, AStatusPromisesNoProtectionThatTheSpecStillRunningLacks) {
  retire("a");
  retire("b");
  run_on(kEdgeA, "c", 5);
  Spec spec = chain_spec("c", 5'000);
  spec.protection = Protection::edge;
  spec.stages[0].on = {kEdgeB, kEdgeC};
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  leader.apply({lab::plan_put(ledger, planner, share(spec))});
  EXPECT_TRUE(lacks("c"));
  EXPECT_THAT(ledger.find("c")->exposed, ::testing::Contains(node_part(kEdgeA)));
  start("c");
  EXPECT_FALSE(lacks("c"));
}

// The ledger would let it go at once, and the chain would be given the same pair again and again.
TEST_F(Protected, AFormerStandbyIsNotTakenForProtectionOfEdgeNodes) {
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  EXPECT_THAT(analysis::copy_grants(ledger.plant(), spec, {grant_on(kEdgeA), grant_on(kEdgeB)}), ::testing::IsEmpty());
  spec.standby = true;
  EXPECT_EQ(analysis::copy_grants(ledger.plant(), spec, {grant_on(kEdgeA), grant_on(kEdgeB)}).size(), 2);
}

TEST_F(Protected, AFallbackCarriesThoughOnlyTheWayOutOfItsNodeHasBeenReported) {
  Layout layout = small_layout();
  layout.links.push_back({"from-edge-a", kEdgeA, kSwitch, 1'000, 1, 125'000});
  Tables tables = genesis(std::make_shared<const Plant>(layout), 1, true);
  Chain chain = *ledger.find("a");
  Grant grant = *chain.grants.front().grant;
  grant.hops[3].resource = link_resource(layout.links.size() - 1, false);
  chain.grants.front().grant = std::make_shared<const Grant>(grant);
  tables.set_health(part_of(grant.hops[3].resource), {Condition::failed});
  EXPECT_EQ(need_of(tables, chain)->kind, Need::carried);

  // One that covers the link itself is the surer carrier, and neither counts as idle.
  Grant for_link = *chain.grants.back().grant;
  for_link.covers = {part_of(grant.hops[3].resource)};
  chain.grants.push_back(Holding(chain.grants.back()));
  chain.grants.back().grant = std::make_shared<const Grant>(for_link);
  EXPECT_EQ(need_of(tables, chain)->fallback, &chain.grants.back());
  EXPECT_TRUE(is_carrying(tables, chain, chain.grants[1]));
}

TEST_F(Protected, AFirstFallbackThatIsReplacedBeforeItStartsHoldsUpNothing) {
  retire("a");
  retire("b");
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const auto planned = std::get<job_pool::Grants>(planner.plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
  leader.apply({SetMode{{node_part(fallbacks("c").front().first)}, Mode::draining}});
  leader.mend();
  const ChainPtr chain = ledger.find("c");
  for (const std::size_t index : {0, 2}) leader.apply({Started{"c", chain->grants.at(index).id, 0}});
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Protected, AChainIsProtectedAnewWhenThePlantGainsAWayAround) {
  retire("b");
  Spec spec = chain_spec("c", 1'000);
  spec.protection = Protection::full;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  leader.apply({lab::plan_put(ledger, planner, share(spec))});
  start("c");
  const auto is_exposed = [&] {
    return std::ranges::count(ledger.find("c")->exposed, link_part(link_to(kCamera))) > 0;
  };
  ASSERT_TRUE(is_exposed() && !lacks("c"));

  Layout layout = small_layout();
  layout.links.push_back({"second-to-cam", kCamera, kSwitch, 1'000, 1, 125'000});
  leader.apply({std::get<SetPlant>(admission::change_plant(ledger.tables(), layout))});
  EXPECT_TRUE(lacks("c"));
  EXPECT_FALSE(lacks("a"));
  leader.mend();
  const ChainPtr moving = ledger.find("c");
  for (const Holding& holding : std::span(moving->grants).subspan(1)) {
    if (holding.grant->is_fallback()) leader.apply({Started{"c", holding.id, 0}});
  }
  EXPECT_TRUE(is_exposed() && lacks("c"));  // the old grant still carries it
  start("c");
  EXPECT_FALSE(is_exposed() || lacks("c"));
}

TEST_F(Protected, AnEditThatGivesUpProtectionNoLongerWaitsForAFallback) {
  retire("a");
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  leader.apply({lab::plan_put(ledger, planner, share(spec))});
  leader.apply({Started{"c", ledger.find("c")->grants.front().id, 0}});
  ASSERT_EQ(state("c"), State::admitted);
  const Put edit{.spec = share(chain_spec("c")), .keeps = present_grants(*ledger.find("c"))};
  leader.apply({Decide{.steps = {edit}, .plant_version = 1}});
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Protected, AnEditThatGivesUpProtectionKeepsAFallbackThatCarriesTheChain) {
  judge(kEdgeA, Condition::down);
  Spec spec = *ledger.find("a")->spec;
  spec.protection = Protection::none;
  const Put edit{.spec = share(spec), .keeps = present_grants(*ledger.find("a"))};
  leader.apply({Decide{.steps = {edit}, .plant_version = 1}});
  ASSERT_EQ(ledger.find("a")->spec->protection, Protection::none);
  EXPECT_EQ(state("a"), State::running);
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeC, Phase::active}}));
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(state("a"), State::running);
  EXPECT_EQ(fallbacks("a"), Grants{});
}

TEST_F(Protected, AfterTwoFailuresTheReserveGoesToTheHigherPriority) {
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::suspect);
  judge_and_mend(kEdgeB, Condition::failed);
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("a").front(), std::pair(kEdgeC, Phase::installing));
  EXPECT_EQ(state("b"), State::revoked);
}

TEST_F(Protected, ButNotToOneThatCarriesAroundAPartWhichItDoesNotCover) {
  retire("a");
  admit("a", kEdgeA, kEdgeB, 9, false);
  leader.apply({SetHealth{{{link_part(link_to(kEdgeA)), Condition::failed}, {node_part(kEdgeB), Condition::failed}}}});
  leader.mend();
  EXPECT_EQ(state("a"), State::revoked);
  EXPECT_EQ(grants("b").front(), std::pair(kEdgeC, Phase::installing));
}

TEST_F(Protected, ADrainHandsOverOnlyOnceTheNewFallbackIsReady) {
  retire("b");
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  const ChainPtr moving = ledger.find("a");
  leader.apply({Started{"a", moving->grants.front().id, 0}});
  EXPECT_EQ(grants("a").back(), std::pair(kEdgeA, Phase::active));
  EXPECT_FALSE(lacks("a"));
  start("a");
  EXPECT_EQ(grants("a").back(), std::pair(kEdgeA, Phase::draining));
  EXPECT_FALSE(lacks("a"));
}

TEST_F(RepairTest, TheGapCountsTheLastFramesOfASpecThatHadNoProtection) {
  run_on(kEdgeA, "c", 5);
  leader.pass(kSecond);  // so that it has frames
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  spec.survival_us = 35'000;
  spec.stages[0].on = {kEdgeB, kEdgeC};
  const auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
  start("c");
  ASSERT_EQ(grants("c").back(), std::pair(kEdgeA, Phase::draining));
  EXPECT_GE(ledger.find("c")->gap_us, spec.deadline_us);
  EXPECT_TRUE(ledger.find("c")->protection_missing);
  EXPECT_EQ(std::ranges::count(ledger.find("c")->exposed, link_part(link_to(kEdgeA))), 1);
  leader.pass(kSecond);
  EXPECT_LE(ledger.find("c")->gap_us, spec.survival_us);
  EXPECT_FALSE(ledger.find("c")->protection_missing);
  EXPECT_EQ(std::ranges::count(ledger.find("c")->exposed, link_part(link_to(kEdgeA))), 0);
}

// The loss of the link into a node is noticed a tick later than that of the node.
TEST_F(RepairTest, AFallbackThatIsTooSlowOnlyForTheLinkIsReplaced) {
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});  // so that it holds the only room for a better one
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  spec.deadline_us = 60'000;
  auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  const auto gap_for = [&](PartIndex part) { return gap_us(ledger.plant(), *planned[0], *planned[1], part); };
  const NodeIndex edge = edge_of({.grant = planned[0]});
  for (int slots = 0; gap_for(link_part(link_to(edge))) <= gap_for(node_part(edge)); ++slots) {
    ASSERT_LT(slots, 40);
    Grant earlier = *planned[1];
    for (Hop& hop : std::span(earlier.hops).subspan(earlier.kept_at)) {
      for (hollowmere::Run& run : hop.runs) --run.first;
    }
    planned[1] = std::make_shared<const Grant>(std::move(earlier));
  }
  spec.survival_us = static_cast<std::int32_t>(gap_for(node_part(edge)));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
  start("c");
  ASSERT_TRUE(ledger.find("c")->protection_missing);
  for (int second = 0; second < 3; ++second) {
    leader.mend();
    start("c");
    leader.pass(kSecond);
  }
  EXPECT_FALSE(ledger.find("c")->protection_missing);
  EXPECT_LE(ledger.find("c")->gap_us, spec.survival_us);
}

TEST_F(RepairTest, ItCountsThoseOnAPartThatOnlyTheOldSpecCouldNotAvoid) {
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  for (const std::vector<NodeIndex>& nodes : {std::vector{kEdgeA}, {kEdgeB, kEdgeC}}) {
    leader.pass(kSecond);  // so that the first spec has frames
    spec.stages[0].on = nodes;
    const auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
    start("c");
  }
  ASSERT_EQ(grants("c").back(), std::pair(kEdgeA, Phase::draining));
  EXPECT_GE(ledger.find("c")->gap_us, spec.deadline_us);
  EXPECT_FALSE(ledger.find("c")->protection_missing);
  EXPECT_EQ(std::ranges::count(ledger.find("c")->exposed, node_part(kEdgeA)), 0);
}

TEST_F(Protected, AFallbackLeavesANodeThatIsDrained) {
  retire("b");
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::draining}});
  leader.mend();
  EXPECT_EQ(fallbacks("a").size(), 2U);
  EXPECT_FALSE(lacks("a"));
  start("a");
  // It may have frames on it, around a failure that nobody has reported yet.
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeB, Phase::active}, {kEdgeC, Phase::draining}}));
  leader.pass(50 * kMillisecond);
  EXPECT_EQ(fallbacks("a"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(Protected, WhatIfCountsItAsCovered) {
  const Forecast forecast = what_if(ledger.tables(), {node_part(kEdgeB)}, false);
  EXPECT_EQ(forecast.covered.size(), 1U);
  EXPECT_TRUE(forecast.lost.empty() && forecast.replaced.empty());
}

}  // namespace
}  // namespace hollowmere::repair
