// Who gets scarce room after a failure, and that no need holds up the others.

#include <gmock/gmock.h>

#include "admission/other_plant.h"
#include "fixture.h"
#include "ledger/failures/hit.h"
#include "repair/what_if.h"
#include "support/known.h"

namespace hollowmere::repair {
namespace {

// Five edge nodes, of which the last has plenty of lanes and little memory.
constexpr NodeIndex kEdgeD = 6, kWide = 7;

PlantPtr wider_plant() {
  Layout layout = small_layout();
  layout.nodes.push_back({"edge-d", NodeKind::edge, "", 1});
  layout.nodes.push_back({"wide", NodeKind::edge, "", 64});
  layout.nodes.back().memory_mb = 1'000;
  layout.nodes.push_back({"other-cam"});
  for (NodeIndex node = kEdgeD; node < layout.nodes.size(); ++node)
    layout.links.push_back({"to-" + layout.nodes[node].id, node, kSwitch, 1'000, 1, 125'000});
  return std::make_shared<const Plant>(std::move(layout));
}
constexpr NodeIndex kOtherCamera = 8;

class Order : public RepairTest {
 protected:
  Order() : RepairTest(wider_plant()) {}

  static Spec spec_of(const std::string& id, std::vector<NodeIndex> on, std::uint8_t priority = 5) {
    Spec spec = chain_spec(id);
    spec.stages[0].on = std::move(on);
    spec.priority = priority;
    return spec;
  }

  // Its grant goes on the first of its nodes, and a fallback on the second.
  Outcome put(const Spec& spec) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const std::vector<NodeIndex>& on = spec.stages[0].on;
    for (const NodeIndex other : std::span(on).subspan(1)) planner.set_open(node_part(other), false);
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(spec, {.alone = true}));
    if (spec.protection != Protection::none) {
      planner.book(grants.front());
      planner.set_open(node_part(on[1]), true);
      std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = grants})),
                        std::back_inserter(grants));
    }
    return leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  }

  void run(const Spec& spec) {
    ASSERT_FALSE(put(spec).again);
    start(spec.id);
  }

  void run_protected(Spec spec) {
    spec.protection = Protection::edge;
    run(spec);
  }

  // The first is reported a little earlier.
  void fail_in_turn(NodeIndex first, NodeIndex second) {
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
      for (const NodeIndex edge : {first, second}) judge_and_mend(edge, condition);
    }
  }
};

// The two seconds from the failure are nearly over when the controllers come back, and are over before its verdict.
TEST_F(Order, ARepairThatIsMadeAfterAnAbsenceOfTheControllersStillGivesWay) {
  run(spec_of("high", {kEdgeA, kEdgeC}, 9));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  const Micros since_us = ledger.tables().time_us;
  judge(kEdgeB, Condition::suspect, since_us);
  leader.pass(1'900 * kMillisecond);
  leader.mend();
  start("low");
  ASSERT_EQ(state("low"), State::running);
  leader.pass(150 * kMillisecond);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge(edge, Condition::failed, since_us);
  leader.mend();
  EXPECT_NE(state("high"), State::revoked);
  EXPECT_EQ(state("low"), State::revoked);
}

// A version gets its frames, or a part its verdict, just after the first round that follows the absence.
TEST_F(Order, ARepairThatIsMadeAfterItsTwoSecondsGivesWayThoughItsVerdictWasFinal) {
  run(spec_of("high", {kEdgeA, kEdgeC}, 9));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  const Micros since_us = ledger.tables().time_us;
  leader.pass(3 * kSecond);
  judge(kEdgeB, Condition::down, since_us);
  leader.pass(2 * kSecond);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) {
    judge(edge, Condition::failed, since_us);
    leader.mend();
  }
  EXPECT_NE(state("high"), State::revoked);
  EXPECT_EQ(state("low"), State::revoked);
}

TEST_F(Order, AChainThatItsFallbackCarriesLeavesTheSpareToOneThatIsOut) {
  run_protected(spec_of("low", {kEdgeA, kEdgeB, kEdgeD}, 0));
  Spec reserved = spec_of("other", {kWide, kEdgeB}, 5);
  run_protected(reserved);
  run(spec_of("high", {kEdgeC, kEdgeD}, 9));
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  fail_in_turn(kEdgeA, kEdgeC);
  EXPECT_EQ(grants("high"), (Grants{{kEdgeD, Phase::installing}}));
  EXPECT_EQ(state("low"), State::running);
}

TEST_F(Order, WithinOnePriorityTheTighterDeadlineTakesOverARepair) {
  run(spec_of("loose", {kEdgeA, kEdgeC}));
  Spec tight = spec_of("tight", {kEdgeB, kEdgeC});
  tight.deadline_us = 20'000;
  run(tight);
  fail_in_turn(kEdgeA, kEdgeB);
  EXPECT_EQ(grants("tight"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("loose"), State::revoked);
}

TEST_F(Order, AHigherPriorityGetsItsRoomThoughTheControllersStopAfterALowerOnesRepair) {
  run(spec_of("high", {kEdgeA, kEdgeC}, 9));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  const Micros since_us = ledger.tables().time_us;
  judge_and_mend(kEdgeB, Condition::suspect, since_us);
  start("low");
  ASSERT_EQ(grants("low").front().first, kEdgeC);
  leader.pass(2 * kSecond);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge(edge, Condition::failed, since_us);
  leader.mend();
  EXPECT_EQ(grants("high"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("low"), State::revoked);
}

TEST_F(Order, SoItDoesIfTheyStopBetweenTheFinalVerdictAndItsRound) {
  run(spec_of("high", {kEdgeA, kEdgeC}, 9));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  const Micros since_us = ledger.tables().time_us;
  judge_and_mend(kEdgeB, Condition::suspect, since_us);
  start("low");
  leader.pass(800 * kMillisecond);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge(edge, Condition::failed, since_us);
  leader.pass(5 * kSecond);
  leader.mend();
  EXPECT_EQ(grants("high"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(Order, TheTighterDeadlineAlsoTakesOverARepairAtALateVerdict) {
  run(spec_of("loose", {kEdgeA, kEdgeC}));
  Spec tight = spec_of("tight", {kEdgeB, kEdgeC});
  tight.deadline_us = 20'000;
  run(tight);
  const Micros since_us = ledger.tables().time_us;
  judge_and_mend(kEdgeA, Condition::suspect, since_us);
  start("loose");
  ASSERT_EQ(grants("loose").front().first, kEdgeC);
  leader.pass(1'700 * kMillisecond);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::failed, since_us);
  leader.mend();
  EXPECT_EQ(grants("tight"), (Grants{{kEdgeC, Phase::installing}})) << "N46";
}

TEST_F(Order, OneEntryPlacesTheWinnerAndItsLoserAndRevokesTheLast) {
  run(spec_of("high", {kEdgeA, kEdgeD}, 9));
  run(spec_of("middle", {kWide, kEdgeC, kEdgeD}, 5));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  for (const NodeIndex edge : {kEdgeB, kWide, kEdgeA}) judge_and_mend(edge, Condition::suspect);
  ASSERT_EQ(grants("middle").front().first, kEdgeD);
  for (const NodeIndex edge : {kEdgeB, kWide, kEdgeA}) judge(edge, Condition::failed);
  leader.pass(900 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  leader.commit();
  EXPECT_EQ(grants("high"), (Grants{{kEdgeD, Phase::installing}}));
  EXPECT_EQ(grants("middle"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("low"), State::revoked);
  EXPECT_THAT(reason("low"), ::testing::HasSubstr("middle, of a higher priority, needed its new place"));
}

TEST_F(Order, ALoserTakesFreeRoomBeforeTheRepairOfALowerPriority) {
  run(spec_of("high", {kWide, kEdgeA}, 9));
  run(spec_of("middle", {kEdgeD, kEdgeA, kEdgeB, kEdgeC}, 5));
  leader.apply({SetMode{{node_part(kEdgeB), node_part(kEdgeC)}, Mode::cordoned}});
  judge_and_mend(kEdgeD, Condition::suspect);
  start("middle");
  leader.apply({SetMode{{node_part(kEdgeB), node_part(kEdgeC)}, Mode::open}});
  run(spec_of("low", {kWide, kEdgeB}, 0));
  fail_in_turn(kEdgeD, kWide);
  EXPECT_EQ(grants("high").at(0).first, kEdgeA);
  EXPECT_EQ(grants("middle").at(0).first, kEdgeC);
  EXPECT_EQ(grants("low").at(0).first, kEdgeB);
}

TEST_F(Order, AChainThatLosesTwoRepairsCountsItsTwoSecondsFromTheFirstFailure) {
  run(spec_of("low", {kEdgeA, kEdgeB, kEdgeC}, 0));
  judge_and_mend(kEdgeA, Condition::down);
  start("low");
  leader.pass(700 * kMillisecond);
  judge_and_mend(grants("low").front().first, Condition::suspect, 700 * kMillisecond);
  std::vector<GrantId> repairs;
  for (const Holding& holding : ledger.find("low")->grants) {
    if (holding.is_flagged) repairs.push_back(holding.id);
  }
  ASSERT_EQ(repairs.size(), 2U);
  for (int order = 0; order < 2; ++order, std::ranges::reverse(repairs)) {
    Draft chain(*ledger.find("low"));
    give_way(ledger.tables(), chain, repairs, spec_of("high", {}, 9));
    settle(ledger.tables(), ledger.find("low").get(), chain);
    EXPECT_EQ(chain.committed.displacement.value().since_us, 0);
  }
}

TEST_F(Order, AChainThatOnlyMetAFalseAlarmDoesNotGiveWay) {
  run(spec_of("high", {kEdgeA, kEdgeC}, 9));
  run(spec_of("low", {kEdgeB, kEdgeC}, 0));
  judge_and_mend(kEdgeB, Condition::down);
  start("low");
  judge_and_mend(kEdgeB, Condition::healthy);
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("low"), (Grants{{kEdgeC, Phase::active}}));
}

TEST_F(Order, ARequestWaitsForAChainThatLacksMemoryBesideIdleLanes) {
  const auto with_memory = [](Spec spec, std::int32_t memory_mb) {
    spec.stages[0].memory_mb = memory_mb;
    return spec;
  };
  run(with_memory(spec_of("low", {kEdgeA, kWide}, 0), 600));
  run(with_memory(spec_of("high", {kEdgeB, kWide}, 9), 900));
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge_and_mend(edge, Condition::suspect);
  Spec request = with_memory(spec_of("new", {kWide}, 0), 300);
  request.source = request.sink = kOtherCamera;
  EXPECT_TRUE(put(request).waits);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge_and_mend(edge, Condition::failed);
  EXPECT_EQ(grants("high"), (Grants{{kWide, Phase::installing}}));
}

TEST_F(Order, ARepairThatDiesBeforeItHasRunDoesNotStartTheTwoSecondsAgain) {
  run(spec_of("c", {kEdgeA, kEdgeB}));
  judge_and_mend(kEdgeA, Condition::failed);
  leader.pass(900 * kMillisecond);
  judge(kEdgeB, Condition::suspect, 875 * kMillisecond);
  EXPECT_EQ(ledger.find("c")->displacement.value().since_us, 0);
}

TEST_F(Order, TheChainsBehindADeadSwitchWaitForAllItsReports) {
  run(spec_of("loose", {kEdgeA, kEdgeC}, 0));
  leader.apply(
      {SetHealth{{{link_part(link_to(kEdgeA)), Condition::suspect}, {node_part(kEdgeA), Condition::suspect}}}});
  leader.pass(3 * kMillisecond);
  EXPECT_FALSE(leader.plan());
  leader.pass(7 * kMillisecond);
  EXPECT_TRUE(leader.plan());
}

TEST_F(Order, ACordonDoesNotCallADrainOff) {
  run(spec_of("stuck", {kEdgeA, kEdgeB}));
  run(spec_of("brief", {kEdgeB}));
  for (const Mode mode : {Mode::draining, Mode::cordoned}) leader.apply({SetMode{{node_part(kEdgeA)}, mode}});
  retire("brief");
  leader.mend();
  EXPECT_EQ(grants("stuck").front(), std::pair(kEdgeB, Phase::installing));
}

TEST_F(Order, ForecastsSeeATimedChangeLoseItsOnlyPlace) {
  run(spec_of("c", {kEdgeA}));
  const Spec next = spec_of("c", {kEdgeB});
  const Put step{.spec = share(next),
                 .grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(next))};
  leader.apply({Decide{.steps = {step}, .plant_version = 1, .at = Instant{100 * kSecond, 6}}});
  start("c");
  const Forecast forecast = what_if(ledger.tables(), {node_part(kEdgeB)}, false);
  ASSERT_EQ(forecast.lost.size(), 1U);
  EXPECT_TRUE(forecast.lost[0].why->message.starts_with("at its timed change"));

  Layout layout = ledger.plant().layout();
  layout.nodes[kEdgeB].id = "renamed";
  job_pool::Progress progress;
  EXPECT_EQ(admission::transplant(ledger.tables(), {std::make_shared<const Plant>(layout)}, progress).refused.size(),
            1U);
}

TEST_F(Order, AGraphRunsOnWithoutTheSourceThatIsAlsoItsSink) {
  Spec spec = chain_spec("g");
  spec.sink = kCamera;
  spec.other_sources = {{kOtherCamera, 1'000}};
  spec.stages = {
      {.wcet_us = 1'000, .out_bytes = 64, .on = {kEdgeA}, .from = {sent_by(kCamera)}},
      {.wcet_us = 1'000, .out_bytes = 64, .on = {kEdgeA, kEdgeB}, .from = {sent_by(kOtherCamera)}},
      {.wcet_us = 1'000, .out_bytes = 64, .on = {kEdgeA, kEdgeB}, .from = {made_by(0), made_by(1)}, .min_inputs = 1}};
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  run(spec);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::open}});
  judge_and_mend(kEdgeA, Condition::failed);
  start("g");
  EXPECT_EQ(state("g"), State::running);
  EXPECT_EQ(ledger.find("g")->without, std::vector{kCamera});
}

// W26. The higher priority's repair cannot start, and its wait for that ends just as the other's verdict comes.
TEST_F(Order, AChainGetsTheRoomOfOneThatTheSameRoundRevokes) {
  Spec stuck = spec_of("stuck", {kEdgeB, kEdgeC}, 9);
  stuck.source = stuck.sink = kOtherCamera;
  run(stuck);
  run(spec_of("low", {kEdgeA, kEdgeC}, 0));
  judge_and_mend(kEdgeB, Condition::failed, ledger.tables().time_us);
  leader.apply({SetHealth{{{node_part(kOtherCamera), Condition::unreachable, ledger.tables().time_us}}}});
  leader.mend();
  ASSERT_EQ(grants("stuck"), (Grants{{kEdgeC, Phase::installing}}));
  for (int step = 0; step < 2; ++step) leader.pass(800 * kMillisecond);
  judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us - 900 * kMillisecond);
  ASSERT_EQ(state("stuck"), State::revoked);
  EXPECT_EQ(grants("low"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(Order, InAPassAChainGetsRoomThatOpensWhileItIsPlanned) {
  run(spec_of("out", {kEdgeA, kEdgeC}));
  run(spec_of("brief", {kEdgeC}));
  Leader hurried(ledger, 1, {.few = 0});
  hurried.apply({SetHealth{{{link_part(link_to(kEdgeA)), Condition::failed, ledger.tables().time_us}}}});
  hurried.pass(10 * kMillisecond);
  ASSERT_TRUE(hurried.plan());
  hurried.apply({Decide{.steps = {Retire{"brief"}}}});
  obey(
      ledger, "brief", 0, [&](const Command& one) { hurried.apply(one); }, [&](Micros time) { hurried.pass(time); });
  hurried.pass(50 * kMillisecond);
  ASSERT_TRUE(ledger.find("brief")->grants.empty());
  hurried.mend();
  EXPECT_EQ(grants("out"), (Grants{{kEdgeC, Phase::installing}}));
}

// Both chains have room, and the planners do not come to them for so many tenths of a second.
class Starved : public Order {
 protected:
  void fail_and_starve(bool readmit, int tenths = 17) {
    for (const auto& [id, priority] : {std::pair("high", 7), {"low", 3}}) {
      Spec spec = spec_of(id, {kWide, priority == 7 ? kEdgeA : kEdgeB}, priority);
      spec.readmit = readmit;
      run(spec);
    }
    starved.emplace(ledger, 1, Sizes{.few = 0});
    starved->workers_rest = true;
    starved->apply({SetHealth{{{link_part(link_to(kWide)), Condition::failed, ledger.tables().time_us}}}});
    for (int step = 0; step < tenths; ++step) {
      starved->pass(100 * kMillisecond);
      starved->mend();
    }
  }

  void expect_both_to_get_their_room() {
    starved->workers_rest = false;
    starved->mend();
    EXPECT_EQ(grants("high"), (Grants{{kEdgeA, Phase::installing}}));
    EXPECT_EQ(grants("low"), (Grants{{kEdgeB, Phase::installing}}));
  }

  std::optional<Leader> starved;
};

TEST_F(Starved, N2640EveryChainIsToldWithinTheTwoSeconds) {
  fail_and_starve(false);
  for (const char* id : {"high", "low"}) {
    ASSERT_EQ(state(id), State::revoked);
    EXPECT_THAT(reason(id), ::testing::HasSubstr("its time ran out"));
  }
}

TEST_F(Starved, NoChainIsRevokedWhileThereIsTimeForItsSearch) {
  fail_and_starve(false, 15);
  EXPECT_EQ(state("high"), State::displaced);
  EXPECT_EQ(state("low"), State::displaced);
  expect_both_to_get_their_room();
}

TEST_F(Starved, N3041ALeaderThatHasStoodStillSearchesBeforeItRevokes) {
  fail_and_starve(false, 9);
  starved->pass(850 * kMillisecond);
  starved->mend();
  EXPECT_EQ(state("high"), State::displaced);
  expect_both_to_get_their_room();
}

TEST_F(Starved, ThoseThatComeBackByThemselvesAreToldInTime) {
  fail_and_starve(true);
  for (const char* id : {"high", "low"}) {
    ASSERT_EQ(state(id), State::revoked);
    EXPECT_THAT(reason(id), ::testing::HasSubstr("its time ran out"));
  }
  expect_both_to_get_their_room();
}

// More chains than a round explains at once have lost their node, and the only other one is full.
class Storm : public Order {
 protected:
  static constexpr int kChains = 40;
  static std::string id_of(int number) { return "c" + std::to_string(100 + number); }

  void revoke_all(bool readmit) {
    run(spec_of("brief", {kEdgeA}));
    for (int number = 0; number < kChains; ++number) {
      Spec spec = spec_of(id_of(number), {kWide, kEdgeA}, 9 - number / 4);
      spec.readmit = readmit;
      run(spec);
    }
    judge(kWide, Condition::failed);
    leader.pass(10 * kMillisecond);
    while (state(id_of(kChains - 1)) != State::revoked && leader.plan()) leader.commit();
  }

  void expect_explanations() {
    for (int number = 0; number < kChains; ++number) {
      EXPECT_THAT(reason(id_of(number)), ::testing::HasSubstr("there is no other place: "));
      EXPECT_THAT(reason(id_of(number)), ::testing::Not(::testing::HasSubstr("has opened")));
    }
  }
};

TEST_F(Storm, EachSaysWhatWasShortThoughRoomHasOpenedSince) {
  revoke_all(false);
  retire("brief");
  leader.mend();
  expect_explanations();
}

TEST_F(Storm, ANewLeaderSaysWhatWasShort) {
  revoke_all(false);
  Leader(ledger, 1).mend();
  expect_explanations();
}

TEST_F(Storm, N48SoDoesOneThatComesOverAMinuteLater) {
  revoke_all(false);
  leader.pass(61 * kSecond);
  Leader(ledger, 1).mend();
  expected_failure("N48", reason(id_of(kChains - 1)).find("there is no other place: ") != std::string::npos);
}

TEST_F(Storm, RoomThatOpensInTheMiddleOfTheRetriesGoesToTheHighestPriority) {
  revoke_all(true);
  leader.mend();
  // The first round of a sweep sees a full node, and the room opens before a second could.
  Spec first = spec_of("first", {kEdgeB}, 9);
  first.readmit = true;
  run(first);
  run(spec_of("other", {kEdgeC}));
  judge_and_mend(kEdgeB, Condition::failed);
  judge(kEdgeB, Condition::healthy);
  ASSERT_TRUE(leader.plan());
  retire("brief");
  leader.mend();
  EXPECT_EQ(state(id_of(0)), State::admitted);
}

// More chains wait than one round takes, and the room opens between two rounds.
TEST_F(Storm, SoItDoesIfHundredsAwaitReadmission) {
  Spec brief = spec_of("brief", {kEdgeA});
  brief.stages[0].wcet_us = brief.period_us;
  run(brief);
  for (int number = 0; number < 530; ++number) {
    Spec spec = spec_of(id_of(number), {kWide, kEdgeA}, number == 0 ? 9 : 0);
    std::tie(spec.readmit, spec.bytes, spec.stages[0].wcet_us) = std::tuple(true, 100, 1'000);
    run(spec);
  }
  judge_and_mend(kWide, Condition::failed);
  ASSERT_EQ(state(id_of(0)), State::revoked);
  run(spec_of("other", {kEdgeC}));
  Spec second = spec_of("second", {kEdgeD, kEdgeC}, 9);
  second.readmit = true;
  run(second);
  judge_and_mend(kEdgeD, Condition::failed);
  Spec first = spec_of("first", {kEdgeB}, 9);
  first.readmit = true;
  run(first);
  judge_and_mend(kEdgeB, Condition::failed);
  judge(kEdgeB, Condition::healthy);
  ASSERT_TRUE(leader.plan());
  // The return of a part lets the sweep start over once.
  retire("other");
  leader.commit();
  ASSERT_TRUE(leader.plan());
  retire("brief");
  leader.mend();
  ASSERT_NE(state("second"), State::revoked);
  const std::vector<ChainPtr> all = ledger.tables().sorted_chains();
  ASSERT_GT(std::ranges::count(all, State::admitted, &Chain::state), 2);
  expected_failure("N47", state(id_of(0)) != State::revoked);
}

class OutOfTouch : public Order {
 protected:
  OutOfTouch() {
    run_protected(spec_of("carried", {kEdgeA, kEdgeB}));
    Spec bystander = spec_of("bystander", {kEdgeC, kEdgeD});
    bystander.source = bystander.sink = kOtherCamera;
    run(bystander);
    leader.apply({SetHealth{{{node_part(kCamera), Condition::unreachable}}}});
  }
};

TEST_F(OutOfTouch, APromotionWaitsForTheAgentAndHoldsUpNoOtherChain) {
  judge(kEdgeA, Condition::failed);
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::draining}});
  leader.now += std::chrono::milliseconds(100);
  for (int commands = 0; leader.plan(); ++commands) {
    ASSERT_LT(commands, 10);
    leader.commit();
  }
  EXPECT_EQ(grants("bystander").front(), std::pair(kEdgeD, Phase::installing));
  leader.apply({SetHealth{{{node_part(kCamera), Condition::healthy}}}});
  leader.mend();
  EXPECT_EQ(grants("carried").front(), std::pair(kEdgeB, Phase::installing));
}

TEST_F(OutOfTouch, WhatIfAnswers) {
  EXPECT_EQ(what_if(ledger.tables(), {node_part(kEdgeA)}, false).covered.size(), 1U);
}

TEST_F(Order, NoRequestWaitsForAVerdictThatNobodyCanGive) {
  const PartIndex cable = link_part(link_to(kEdgeA));
  run(spec_of("stuck", {kEdgeA, kEdgeB}));
  Spec other = spec_of("other", {kEdgeB});
  other.source = kOtherCamera;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const Put step{.spec = share(other), .grants = std::get<job_pool::Grants>(planner.plan(other))};
  const Decide decide{.steps = {step}, .plant_version = 1};
  leader.apply({SetHealth{{{cable, Condition::suspect}, {node_part(kEdgeA), Condition::suspect}}}});
  EXPECT_TRUE(ledger.must_wait(decide));
  leader.apply({SetHealth{{{node_part(kSwitch), Condition::unreachable}}}});
  EXPECT_FALSE(ledger.must_wait(decide));
}

}  // namespace
}  // namespace hollowmere::repair
