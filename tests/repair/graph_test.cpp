#include <gmock/gmock.h>

#include "analysis/suggested.h"
#include "fixture.h"

#include "model/protection.h"
#include "model/remnant.h"
#include "repair/what_if.h"

namespace hollowmere::repair {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeIndex kLowCamera = 6, kDisplay = 7, kEdgeD = 8;

PlantPtr station_plant() {
  Layout layout = small_layout();
  layout.nodes.insert(layout.nodes.end(), {{"low"}, {"hmi"}, {"edge-d", NodeKind::edge, "", 1}});
  for (const NodeIndex node : {kLowCamera, kDisplay, kEdgeD})
    layout.links.push_back({"to-" + layout.nodes[node].id, node, kSwitch, 1'000, 1, 125'000});
  return std::make_shared<const Plant>(std::move(layout));
}

// Each view takes an edge node, and the verdict can spare one of them.
class GraphTest : public ::testing::TestWithParam<Protection> {
 protected:
  GraphTest() {
    Spec spec = chain_spec("strip");
    spec.deadline_us = 80'000;
    spec.protection = GetParam();
    spec.other_sources = {{kLowCamera, 1'000}};
    spec.stages = {{.wcet_us = 6'000, .out_bytes = 64, .from = {sent_by(kCamera)}},
                   {.wcet_us = 6'000, .out_bytes = 64, .from = {sent_by(kLowCamera)}},
                   {.wcet_us = 1'000, .out_bytes = 64, .from = {made_by(0), made_by(1)}, .min_inputs = 1}};
    spec.other_sinks = {{kDisplay, Message::none, 200'000}};
    const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
    settle();
  }

  [[nodiscard]] ChainPtr chain() const { return ledger.find("strip"); }
  [[nodiscard]] const Grant& grant() const { return *chain()->grants.front().grant; }

  void judge(NodeIndex node, Condition condition) {
    leader.apply({SetHealth{{{link_part(link_to(node)), condition, ledger.tables().time_us}}}});
  }

  // Makes the repairs, starts their grants, and lets the old ones drain.
  void settle() {
    for (int round = 0; round < 3; ++round) {
      leader.now += std::chrono::seconds(1);
      leader.mend();
      const ChainPtr before = chain();
      for (const Holding& holding : before->grants)
        leader.apply({Started{"strip", holding.id, ledger.tables().time_us}});
      leader.pass(300 * kMillisecond);
    }
  }

  [[nodiscard]] NodeIndex host_of(std::size_t stage) const {
    const Walk jobs = jobs_of(grant());
    return index_of_resource(std::ranges::find(jobs, made_by(stage), &WalkedHop::message)->resource);
  }

  Ledger ledger{genesis(station_plant(), 1, true)};
  Leader leader{ledger, 1};
};

INSTANTIATE_TEST_SUITE_P(, GraphTest, ::testing::Values(Protection::none, Protection::edge));

TEST_P(GraphTest, SaysWhichSinkItLacksAndTakesItBackWhileAMoveWaits) {
  const Revision generation = chain()->generation;
  Spec next = chain_spec("strip", 500);
  next.stages[0].program = "slow";
  next.stages[0].startup_us = 30 * kSecond;
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(next));
  leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = grants}}, .plant_version = 1}});
  const auto lacks_after = [&](Condition condition) {
    judge(kDisplay, condition);
    for (int round = 0; round < 3; ++round) {
      leader.now += std::chrono::seconds(1);
      leader.mend();
      const ChainPtr before = chain();
      for (const Holding& holding : before->grants) {
        if (holding.generation == generation) leader.apply({Started{"strip", holding.id, ledger.tables().time_us}});
      }
      leader.pass(kSecond);
    }
    const ChainPtr after = chain();
    EXPECT_EQ(after->state, State::admitted);
    for (const Holding& holding : after->grants) {
      if (holding.generation != generation) continue;
      EXPECT_EQ(holding.grant->without, after->without);
    }
    return after->without;
  };
  EXPECT_THAT(lacks_after(Condition::failed), ElementsAre(kDisplay));
  EXPECT_THAT(lacks_after(Condition::healthy), IsEmpty());
}

// No verdict comes in time, as when the controllers are away.
TEST_P(GraphTest, N2192ItsClaimToRoomEndsWithItsTwoSecondsAsInALedgerThatIsLoadedThen) {
  judge(kDisplay, Condition::suspect);
  leader.pass(3 * kSecond);
  Ledger loaded(decode_tables(encode_tables(ledger.tables())));
  const Command heal{SetHealth{{{link_part(link_to(kDisplay)), Condition::healthy, ledger.tables().time_us}}}};
  leader.apply(heal);
  loaded.apply(heal);
  EXPECT_EQ(loaded.tables().openings, ledger.tables().openings);
}

// Otherwise the abort would take its only grant, and stop the sinks that no failure has touched.
TEST_P(GraphTest, WhatItRegainsDuringAnEditSuitsTheOldSpecToo) {
  judge(kLowCamera, Condition::failed);
  settle();
  Spec edited = *chain()->spec;
  edited.stages[1].wcet_us = 1'000;
  Spec other = chain_spec("other");
  other.stages.clear();
  const auto put_other = [&] {
    return Put{.spec = share(other),
               .grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(other))};
  };
  leader.apply({Decide{.steps = {put_other()}, .plant_version = 1}});
  leader.apply({Started{"other", ledger.find("other")->grants.front().id, ledger.tables().time_us}});
  other.sink = kDisplay;
  const Put edit{.spec = share(edited), .keeps = present_grants(*chain())};
  const ChangeId change =
      leader.apply({Decide{.steps = {edit, put_other()}, .changeover = true, .plant_version = 1}}).changes.at(0);
  judge(kLowCamera, Condition::healthy);
  settle();
  ASSERT_NE(chain()->immediate(), nullptr);
  ASSERT_THAT(chain()->without, IsEmpty());
  leader.apply({Cancel{.change = change}});
  EXPECT_EQ(chain()->state, State::running);
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, AMoveThatLosesItsWayToASinkIsTakenBackWhileTheOldSpecServesThat) {
  const Spec old = *chain()->spec;
  Spec next = old;
  next.protection = Protection::none;
  for (Stage& stage : next.stages)
    std::tie(stage.wcet_us, stage.program, stage.startup_us) = std::tuple(500, "slow", 2 * kSecond);
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(next));
  ASSERT_FALSE(leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = grants}}, .plant_version = 1}}).again);
  leader.apply({SetHealth{{{node_part(kDisplay), Condition::unreachable, ledger.tables().time_us}}}});
  for (int second = 0; second < 10; ++second) {
    leader.mend();
    leader.pass(kSecond);
    for (const Holding& holding : chain()->grants) EXPECT_THAT(holding.grant->without, IsEmpty());
  }
  EXPECT_EQ(*chain()->spec, old);
  EXPECT_EQ(chain()->state, State::running);
}

TEST_F(RepairTest, ATornTwinRunsOnUntilTheVerdictSinceTheOtherMayBeDeadAndUnreported) {
  Spec spec = chain_spec("c");
  spec.standby = true;
  spec.stages[0].on = {kEdgeA, kEdgeB};
  spec.other_sinks = {{kPlc, sent_by(kCamera), 40'000}};
  spec.sink = kCamera;
  const auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
  start("c");
  judge(kEdgeA, Condition::down);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::active}}));
  judge(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::draining}}));
}

TEST_P(GraphTest, RunsOnWithoutAnyOneEndInTheSameSlotsAndTakesItBack) {
  for (const NodeIndex end : {kDisplay, kPlc, kCamera, kLowCamera}) {
    const GrantPtr whole = chain()->grants.front().grant;
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
      judge(end, condition);
      EXPECT_EQ(chain()->state, State::running);
      EXPECT_THAT(chain()->without, ElementsAre(end));
      settle();
    }
    EXPECT_EQ(chain()->state, State::running);
    EXPECT_FALSE(chain()->protection_missing);
    EXPECT_THAT(grant().without, ElementsAre(end));
    for (const WalkedHop& hop : walk(ledger.plant(), grant())) EXPECT_TRUE(has_hop(*whole, *hop.hop, hop.message));

    judge(end, Condition::healthy);
    settle();
    EXPECT_THAT(chain()->without, IsEmpty());
    EXPECT_THAT(grant().without, IsEmpty());
    EXPECT_FALSE(chain()->protection_missing);
    EXPECT_FALSE(need_of(ledger.tables(), *chain()));
  }
}

TEST_P(GraphTest, GoesBackToItsGrantAfterAFalseAlarm) {
  const GrantId whole = chain()->grants.front().id;
  judge(kDisplay, Condition::suspect);
  settle();
  judge(kDisplay, Condition::healthy);
  EXPECT_THAT(chain()->without, IsEmpty());
  settle();
  EXPECT_EQ(chain()->grants.front().id, whole);
}

TEST_P(GraphTest, IsRevokedOnlyWhenNoSinkCanGetAResult) {
  for (const NodeIndex end : {kCamera, kPlc}) judge(end, Condition::failed);
  settle();
  EXPECT_EQ(chain()->state, State::running);
  EXPECT_THAT(chain()->without, ElementsAre(kCamera, kPlc));
  judge(kLowCamera, Condition::failed);
  settle();
  EXPECT_EQ(chain()->state, State::revoked);
}

TEST_P(GraphTest, GetsEachStageBackOnAnotherNode) {
  for (const std::size_t stage : {0, 1, 2}) {
    const NodeIndex failed = host_of(stage);
    judge(failed, Condition::failed);
    settle();
    EXPECT_EQ(chain()->state, State::running);
    EXPECT_THAT(chain()->without, IsEmpty());
    EXPECT_NE(host_of(stage), failed);
    judge(failed, Condition::healthy);
    settle();
  }
}

TEST_P(GraphTest, ATimedChangeGoesWithoutAnEndOnlyWhileThatIsAway) {
  Spec next = *chain()->spec;
  next.stages.back().out_bytes = 32;
  const auto grants = analysis::copy_grants(ledger.plant(), next, grants_of(*chain()));
  const Instant at{3'600 * kSecond, 3'600 * kSecond};
  leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = grants}}, .plant_version = 1, .at = at}});
  settle();
  judge(kDisplay, Condition::failed);
  settle();
  EXPECT_THAT(chain()->all_versions().back()->grants.front().grant->without, ElementsAre(kDisplay));
  EXPECT_EQ(chain()->hindrance, node_part(kDisplay));
  judge(kDisplay, Condition::healthy);
  settle();
  EXPECT_THAT(chain()->all_versions().back()->grants.front().grant->without, IsEmpty());
  EXPECT_THAT(chain()->without, IsEmpty());
  EXPECT_FALSE(chain()->hindrance);
}

TEST_P(GraphTest, ATimedChangeTakesAnEndBackInItsLastSecond) {
  Spec next = *chain()->spec;
  next.stages.back().out_bytes = 32;
  const auto grants = analysis::copy_grants(ledger.plant(), next, grants_of(*chain()));
  const Instant at{10 * kSecond, 10 * kSecond};
  leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = grants}}, .plant_version = 1, .at = at}});
  judge(kDisplay, Condition::failed);
  settle();
  leader.pass(at.plant_us - ledger.tables().time_us - 950 * kMillisecond);
  judge(kDisplay, Condition::healthy);
  settle();
  EXPECT_TRUE(is_ready_to_switch(*chain()));
  leader.pass(100 * kMillisecond);
  EXPECT_EQ(*chain()->spec, next);
  EXPECT_EQ(chain()->state, State::running);
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, TakesAnEndBackWhileItsTimedChangeHasNoPlace) {
  Spec next = chain_spec("strip", 1'000);
  next.stages[0].on = {kEdgeD};
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(next));
  const Instant at{3'600 * kSecond, 3'600 * kSecond};
  leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = grants}}, .plant_version = 1, .at = at}});
  for (const NodeIndex node : {kEdgeD, kDisplay}) judge(node, Condition::failed);
  settle();
  ASSERT_TRUE(chain()->hindrance);
  judge(kDisplay, Condition::healthy);
  settle();
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, TakesAnEndBackWhileADrainWaitsForIt) {
  leader.apply({SetMode{{link_part(link_to(kPlc))}, Mode::draining}});
  judge(kDisplay, Condition::failed);
  settle();
  judge(kDisplay, Condition::healthy);
  settle();
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, ShedsNothingForADrain) {
  leader.apply({SetMode{{link_part(link_to(kDisplay))}, Mode::draining}});
  settle();
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, IsMendedAndTakesAnEndBackBesideACordon) {
  leader.apply({SetMode{{node_part(kSwitch), node_part(host_of(0))}, Mode::cordoned}});
  judge(kDisplay, Condition::failed);
  settle();
  for (const Holding& holding : chain()->grants) EXPECT_THAT(holding.grant->without, ElementsAre(kDisplay));
  judge(kDisplay, Condition::healthy);
  settle();
  EXPECT_THAT(chain()->without, IsEmpty());
}

TEST_P(GraphTest, LendsItsGrantsToNoSpecWithFewerSinks) {
  Spec next = *chain()->spec;
  next.other_sinks.clear();
  EXPECT_THAT(analysis::copy_grants(ledger.plant(), next, grants_of(*chain())), IsEmpty());
}

TEST_P(GraphTest, LendsANewSpecNoGrantThatLacksAnEnd) {
  Spec next = *chain()->spec;
  next.stages.back().out_bytes = 32;
  EXPECT_FALSE(analysis::copy_own_grants(ledger.plant(), next, *chain(), {}).empty());
  judge(kDisplay, Condition::failed);
  settle();
  EXPECT_THAT(analysis::copy_own_grants(ledger.plant(), next, *chain(), {}), IsEmpty());
}

TEST_P(GraphTest, IsNotProtectedByATwinThatLacksAnEnd) {
  const GrantPtr whole = chain()->grants.front().grant;
  judge(kDisplay, Condition::failed);
  settle();
  const GrantPtr reduced = chain()->grants.front().grant;
  ASSERT_THAT(reduced->without, ElementsAre(kDisplay));
  Spec spec = *chain()->spec;
  spec.protection = Protection::none;
  EXPECT_THAT(analysis::accept_suggested(ledger.plant(), spec, {whole, whole}), ::testing::SizeIs(2));
  EXPECT_THAT(analysis::accept_suggested(ledger.plant(), spec, {whole, reduced}), IsEmpty());
  EXPECT_THAT(exposure_of(ledger.plant(), spec, std::array{whole.get(), reduced.get()}).exposed,
              ::testing::Contains(link_part(link_to(kDisplay))));
}

TEST_P(GraphTest, IsNotCancelledUntilAllItsSourcesHaveConfirmedThat) {
  Tables tables = decode_tables(encode_tables(ledger.tables()));
  tables.programs = std::make_shared<const AttachedPrograms>();  // with no agents, nothing would need confirming
  Ledger live(std::move(tables));
  const Instant at{3'600 * kSecond, 3'600 * kSecond};
  const ChangeId id = live.apply({Decide{.steps = {Retire{"strip"}}, .plant_version = 1, .at = at}}).changes.at(0);
  live.apply({Cancel{at.wall_us}});
  const ChainPtr cancelled = live.find("strip");
  ASSERT_THAT(cancelled->unconfirmed, ::testing::SizeIs(2));
  for (const NodeIndex source : cancelled->unconfirmed) {
    EXPECT_EQ(live.find_change(id)->state, ChangeState::aborting);
    live.apply({Confirm{"strip", cancelled->order, {source}}});
  }
  EXPECT_EQ(live.find_change(id)->state, ChangeState::aborted);
}

TEST_P(GraphTest, OldGrantDrainsUntilItsLatestSinksDeadline) {
  leader.apply({Decide{.steps = {Retire{"strip"}}}});
  leader.pass(150 * kMillisecond);
  EXPECT_FALSE(chain()->grants.empty());
}

TEST_P(GraphTest, WhatIfSaysWhatItWouldLack) {
  const Forecast forecast = what_if(ledger.tables(), {link_part(link_to(kDisplay))}, false);
  ASSERT_EQ(forecast.reduced.size(), 1);
  EXPECT_THAT(forecast.reduced.front().without, ElementsAre(kDisplay));
  EXPECT_THAT(forecast.lost, IsEmpty());
}

// The camera feeds a stage, and also something that does not need that stage.
class TornGraph : public RepairTest {
 protected:
  TornGraph() : RepairTest(station_plant()) { leader.apply({SetMode{{node_part(kEdgeD)}, Mode::cordoned}}); }

  // The stage is bound to its node, and the verdict can spare it.
  void run_diamond(NodeIndex verdict_on) {
    Spec spec = chain_spec("strip", 3'000);
    spec.stages[0].on = {kEdgeA};
    spec.stages.push_back({.wcet_us = 1'000, .from = {sent_by(kCamera), made_by(0)}, .min_inputs = 1});
    Spec placed = spec;
    placed.stages[1].on = {verdict_on};
    run(spec, placed);
  }

  // The PLC needs the stage, and the display does not.
  void run_fork(std::uint8_t priority, const std::string& id = "strip", NodeIndex edge = kEdgeA) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.other_sinks = {{kDisplay, sent_by(kCamera)}};
    Spec placed = spec;
    placed.stages[0].on = {edge};
    run(spec, placed);
  }

  void run(const Spec& spec, const Spec& placed) {
    const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(placed));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
    start(spec.id);
  }

  void judge_all(std::initializer_list<NodeIndex> edges, Condition condition) {
    for (const NodeIndex edge : edges) judge(edge, condition);
    leader.mend();
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) start(chain->id());
    leader.pass(100 * kMillisecond);
  }

  [[nodiscard]] std::vector<NodeIndex> without() const { return ledger.find("strip")->without; }
  [[nodiscard]] bool is_on(NodeIndex edge) const {
    return uses(ledger.plant(), *ledger.find("strip")->grants.front().grant, node_part(edge));
  }
};

// Beside the graph's two copies, neither of the other nodes would have room for the line.
TEST_F(TornGraph, TakesNoStandbyBeforeAChainThatIsOutHasAPath) {
  Spec spec = chain_spec("strip", 6'000);
  spec.priority = 9;
  spec.standby = true;
  spec.other_sinks = {{kDisplay, sent_by(kCamera)}};
  Spec placed = spec;
  placed.stages[0].on = {kEdgeA, kEdgeB};
  run(spec, placed);
  Spec line = chain_spec("line");
  line.priority = 0;
  line.deadline_us = 80'000;
  line.stages = {{.wcet_us = 3'000}, {.wcet_us = 3'000}, {.wcet_us = 3'000}};
  placed = line;
  placed.stages[0].on = {kEdgeA};
  placed.stages[1].on = {kEdgeB};
  placed.stages[2].on = {kEdgeC};
  run(line, placed);
  leader.apply({SetMode{{node_part(kEdgeD)}, Mode::open}});
  judge_all({kEdgeA, kEdgeB}, Condition::failed);
  EXPECT_THAT(without(), IsEmpty());
  EXPECT_EQ(state("line"), State::running);
}

TEST_F(TornGraph, LeavesAStageThatItCanSpareAndNamesItsSource) {
  run_diamond(kEdgeB);
  judge_all({kEdgeA}, Condition::failed);
  EXPECT_EQ(state("strip"), State::running);
  EXPECT_FALSE(is_on(kEdgeA));
  EXPECT_THAT(without(), ElementsAre(kCamera));
  judge_all({kEdgeA}, Condition::healthy);
  EXPECT_TRUE(is_on(kEdgeA));
  EXPECT_THAT(without(), IsEmpty());
}

TEST_F(TornGraph, IsNotRevokedForAStageThatItCanSpare) {
  run_diamond(kEdgeA);
  judge_all({kEdgeA}, Condition::failed);
  EXPECT_EQ(state("strip"), State::running);
  EXPECT_THAT(without(), ElementsAre(kCamera));
}

TEST_F(TornGraph, IsNotProtectedByAFallbackThatServesOnlyItsOtherSink) {
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  Spec spec = chain_spec("strip");
  spec.protection = Protection::edge;
  spec.other_sinks = {{kDisplay, sent_by(kCamera)}};
  run(spec, spec);
  ASSERT_FALSE(ledger.find("strip")->protection_missing);
  judge_all({is_on(kEdgeA) ? kEdgeB : kEdgeA}, Condition::failed);
  EXPECT_TRUE(ledger.find("strip")->protection_missing);
  EXPECT_EQ(ledger.find("strip")->grants.size(), 1U);
}

TEST_F(TornGraph, ComesBeforeALowerPriorityIfItHasLostASink) {
  run_fork(9);
  run_on(kEdgeB, "line", 1);
  judge_all({kEdgeA, kEdgeB}, Condition::suspect);
  EXPECT_TRUE(is_on(kEdgeC));
  EXPECT_THAT(without(), IsEmpty());
}

TEST_F(TornGraph, TakesTheNewPlaceOfALowerPriorityOnceTheFailureIsFinal) {
  run_fork(9);
  run_on(kEdgeB, "line", 1);
  judge_all({kEdgeB}, Condition::suspect);
  for (const Condition condition : {Condition::suspect, Condition::down}) judge_all({kEdgeA, kEdgeB}, condition);
  EXPECT_THAT(without(), ElementsAre(kPlc));
  EXPECT_EQ(state("line"), State::running);
  judge_all({kEdgeA, kEdgeB}, Condition::failed);
  EXPECT_THAT(without(), IsEmpty());
  EXPECT_EQ(state("line"), State::revoked);
}

// A fork of a low priority has been mended on the last free node, which a higher one on kEdgeA is going to need.
class MendedFork : public TornGraph {
 protected:
  void mend_first() {
    run_fork(1, "other", kEdgeB);
    judge_all({kEdgeB}, Condition::suspect);
    for (const Condition condition : {Condition::suspect, Condition::down}) judge_all({kEdgeA, kEdgeB}, condition);
    leader.pass(300 * kMillisecond);
    ASSERT_THAT(ledger.find("other")->without, IsEmpty());
  }

  // Its display goes on over a grant that was running before.
  void expect_it_to_give_way() {
    const ChainPtr before = ledger.find("other");
    for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::failed);
    leader.mend();
    const ChainPtr after = ledger.find("other");
    EXPECT_EQ(after->state, State::running);
    EXPECT_THAT(after->without, ElementsAre(kPlc));
    ASSERT_EQ(after->grants.size(), 1U);
    const auto rest = std::ranges::find(before->grants, after->grants.front().id, &Holding::id);
    ASSERT_NE(rest, before->grants.end());
    EXPECT_EQ(rest->phase, Phase::active);
    EXPECT_TRUE(is_on(kEdgeC));
  }
};

TEST_F(MendedFork, GivesWayToALineAndItsSparedSinkLosesNothing) {
  run_on(kEdgeA, "strip", 9);
  mend_first();
  expect_it_to_give_way();
}

TEST_F(MendedFork, AndSoItDoesToAnotherFork) {
  run_fork(9);
  mend_first();
  expect_it_to_give_way();
}

TEST_F(MendedFork, KeepsWhatServesItsSparedSinkAlsoIfItsFirstRepairWasTorn) {
  mend_first();
  const ChainPtr chain = ledger.find("other");
  ASSERT_EQ(chain->grants.size(), 2U);
  EXPECT_TRUE(chain->grants.front().repairs);
  EXPECT_THAT(chain->grants.back().grant->without, ElementsAre(kPlc));
}

TEST_F(MendedFork, HoldsOneGrantOnceItsRepairStands) {
  run_on(kEdgeA, "strip", 0);
  mend_first();
  ASSERT_EQ(ledger.find("other")->grants.size(), 2U);
  for (int second = 0; second < 3; ++second) leader.pass(kSecond);
  ASSERT_EQ(ledger.find("other")->grants.size(), 1U);
  EXPECT_THAT(ledger.find("other")->without, IsEmpty());
}

TEST_F(TornGraph, WithRealProgramsAndAJoinThatLacksAnInputGetsARepairThatIsNeverTakenBack) {
  Spec spec = chain_spec("strip", 3'000);
  spec.attached = true;
  spec.stages[0].program = "model";
  spec.stages.push_back({.wcet_us = 1'000, .program = "join", .from = {sent_by(kCamera), made_by(0)}, .min_inputs = 1});
  spec.other_sinks = {{kDisplay, made_by(0)}};
  Spec placed = spec;
  placed.stages[0].on = {kEdgeA};
  placed.stages[1].on = {kEdgeB};
  run(spec, placed);
  judge_all({kEdgeA}, Condition::down);
  leader.pass(300 * kMillisecond);
  EXPECT_EQ(state("strip"), State::running);
  EXPECT_TRUE(is_on(kEdgeA));
  EXPECT_TRUE(put_on(kEdgeC, "newcomer", 9).waits);
  judge_all({kEdgeA}, Condition::failed);
  EXPECT_THAT(without(), IsEmpty());
  EXPECT_FALSE(ledger.find("strip")->grants.front().is_flagged);
}

TEST_F(TornGraph, IsAsItWasAfterAFalseAlarm) {
  run_fork(1);
  const GrantId own = ledger.find("strip")->grants.front().id;
  judge_all({kEdgeA}, Condition::suspect);
  judge_all({kEdgeA}, Condition::healthy);
  leader.pass(300 * kMillisecond);
  ASSERT_EQ(ledger.find("strip")->grants.size(), 1U);
  EXPECT_EQ(ledger.find("strip")->grants.front().id, own);
}

TEST_F(TornGraph, LeavesTheRoomToAHigherPriorityAndTheFailedPartAtOnce) {
  run_fork(1);
  run_on(kEdgeB, "line", 9);
  judge_all({kEdgeA, kEdgeB}, Condition::suspect);
  EXPECT_FALSE(is_on(kEdgeA));
  judge_all({kEdgeA, kEdgeB}, Condition::failed);
  EXPECT_THAT(without(), ElementsAre(kPlc));
  EXPECT_EQ(state("line"), State::running);
}

}  // namespace
}  // namespace hollowmere::repair
