// Attached chains go only where their programs are, and leave when those go.

#include <gmock/gmock.h>
#include <array>
#include <functional>
#include <memory>
#include <random>
#include <set>
#include <tuple>

#include "fixture.h"
#include "repair/what_if.h"
#include "support/known.h"

namespace hollowmere::repair {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Programs : public RepairTest {
 protected:
  // The same plant with three lanes on each node, and no program yet.
  Programs() {
    Layout layout = small_layout();
    for (Node& node : layout.nodes) node.lanes *= 3;
    Tables tables = genesis(std::make_shared<const Plant>(layout), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    std::destroy_at(&leader);
    ledger = Ledger(std::move(tables));
    std::construct_at(&leader, ledger, 2);
  }

  static Spec attached(const std::string& id, const std::string& program = "find") {
    Spec spec = chain_spec(id, 4'000);
    spec.attached = true;
    spec.stages[0].program = program;
    return spec;
  }

  void attach(NodeIndex node, const std::string& name = "find", std::int32_t processes = 3,
              ProgramRole role = ProgramRole::stage) {
    leader.apply({SetHealth{.programs = {{node, role, name, processes}}}});
  }
  void lose(NodeIndex node, Condition condition, const std::string& name = "find",
            ProgramRole role = ProgramRole::stage) {
    leader.apply({SetHealth{.programs = {{node, role, name, 0, 0, condition}}}});
    leader.mend();
  }

  planner::Plan plan(const Spec& spec) { return job_pool::planner_for(ledger.tables()).plan(spec); }
  Decide decide(const Spec& spec) {
    return {.steps = {Put{.spec = share(spec), .grants = std::get<job_pool::Grants>(plan(spec))}}, .plant_version = 1};
  }
  void run(const Spec& spec) {
    attach(kCamera, spec.id, 1, ProgramRole::source);
    attach(kPlc, spec.id, 1, ProgramRole::sink);
    ASSERT_FALSE(leader.apply({decide(spec)}).again);
    start(spec.id);
    ASSERT_EQ(state(spec.id), State::running);
  }
  // As the agents do for the newest grant of a chain whose source or sink has no program.
  void start_with_no_frames(const std::string& id) {
    const Holding newest = std::ranges::max(ledger.find(id)->grants, {}, &Holding::id);
    leader.apply({Started{id, newest.id, ledger.tables().time_us}});
    for (const Check check : entries_of(newest.checklist.untested))
      leader.apply({Checked{id, newest.id, check, Finding::idle}});
    leader.apply({Confirm{id, ledger.find(id)->order, {kCamera}}});
    leader.pass(kSecond);
  }
};

TEST_F(Programs, AStageGoesOnlyWhereItsProgramIsReady) {
  const Refusal refusal = std::get<Refusal>(plan(attached("a")));
  EXPECT_EQ(refusal.reason, Reason::path_unhealthy);
  EXPECT_EQ(refusal.field, "stages[0].program");
  EXPECT_EQ(refusal.message,
            "the program find is not attached and ready on any node that may run stages[0]: edge-a, edge-b, edge-c");
  attach(kEdgeA, "other");
  attach(kEdgeC);
  run(attached("a"));
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeC, Phase::active)));
}

TEST_F(Programs, APlanLosesItsRaceIfTheProgramHasGoneMeanwhile) {
  attach(kEdgeA);
  const Decide planned = decide(attached("a"));
  lose(kEdgeA, Condition::suspect);
  EXPECT_TRUE(leader.apply({planned}).again);
}

TEST_F(Programs, AStandbyOrAFallbackNeedsTheProgramOnASecondNode) {
  attach(kEdgeA);
  Spec with_standby = attached("a");
  with_standby.standby = true;
  Spec with_fallback = attached("b");
  with_fallback.protection = Protection::edge;
  for (const Spec& spec : {with_standby, with_fallback}) {
    EXPECT_THAT(std::get<Refusal>(plan(spec)).message,
                HasSubstr("the program find is ready on edge-a, and not on edge-b, edge-c"));
  }
  attach(kEdgeC);
  for (const Spec& spec : {with_standby, with_fallback}) {
    run(spec);
    std::set<NodeIndex> used;
    for (const Holding& holding : ledger.find(spec.id)->grants) used.insert(edge_of(holding));
    EXPECT_THAT(used, ElementsAre(kEdgeA, kEdgeC));
  }
}

class NoWayForAStandby : public Programs {
 protected:
  void repair_across_the_way(std::optional<std::int32_t> survival_us) {
    // The sink hangs on both switches, and edge-c on the second alone.
    Layout layout = ledger.plant().layout();
    const auto far = static_cast<NodeIndex>(layout.nodes.size());
    layout.nodes.push_back({"far", NodeKind::network_switch});
    layout.links[link_to(kEdgeC)].b = far;
    layout.links.push_back({"trunk", kSwitch, far, 1'000, 1, 125'000});
    layout.links.push_back({"far-to-plc", kPlc, far, 1'000, 1, 125'000});
    Tables tables = genesis(std::make_shared<const Plant>(layout), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    std::destroy_at(&leader);
    ledger = Ledger(std::move(tables));
    std::construct_at(&leader, ledger, 2);
    attach(kEdgeA);
    attach(kEdgeC);
    Spec spec = attached("a");
    spec.standby = true;
    spec.protection = Protection::full;
    spec.survival_us = survival_us;
    run(spec);

    // The repair on edge-a goes through the second switch. A standby could avoid that only on edge-b.
    lose(kEdgeC, Condition::failed);
    judge_and_mend(kPlc, Condition::failed);
    start("a");
    leader.pass(kSecond);
    judge(kPlc, Condition::healthy);
    ASSERT_TRUE(ledger.find("a")->protection_missing);
    attach(kEdgeC);
    leader.mend();
    start("a");
  }
};

TEST_F(NoWayForAStandby, TheChainMovesToANewPair) {
  repair_across_the_way(std::nullopt);
  leader.pass(kSecond);
  EXPECT_FALSE(ledger.find("a")->protection_missing);
  EXPECT_FALSE(ledger.find("a")->standby_missing);
  EXPECT_EQ(grants("a").size(), 2);
}

TEST_F(NoWayForAStandby, TheChainMovesIfItMayHaveNoGap) {
  repair_across_the_way(0);
  leader.pass(kSecond);
  EXPECT_FALSE(ledger.find("a")->protection_missing);
  EXPECT_FALSE(ledger.find("a")->standby_missing);
  EXPECT_EQ(grants("a").size(), 2);
}

TEST_F(Programs, NoTwoCallsAreBookedOnOneProcessAtOnce) {
  attach(kEdgeA, "find", 1);
  Spec twin = attached("twin");
  Decide raced = decide(attached("a"));
  auto& put = std::get<Put>(raced.steps[0]);
  Grant same_slots = *put.grants[0];
  bind_to_chain(same_slots, twin);
  put = {.spec = share(twin), .grants = {std::make_shared<const Grant>(same_slots)}};

  run(attached("a"));
  EXPECT_TRUE(leader.apply({raced}).again);
  run(attached("b"));
  EXPECT_EQ(std::ranges::max(ledger.occupancy().calls(kEdgeA, key_of_name("find"))), 1);
  const Refusal refusal = std::get<Refusal>(plan(attached("c")));
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_THAT(refusal.message, HasSubstr("edge-a (1 process for 3 lanes)"));
  attach(kEdgeA, "find", 2);
  EXPECT_FALSE(leader.apply({decide(attached("c"))}).again);
}

TEST_F(Programs, AMoveToAnotherPhaseDoesNotCountOnTheProcessThatItsOldGrantHas) {
  attach(kEdgeA, "find", 1);
  Spec spec = attached("a");
  spec.release_us = 0;
  run(spec);
  spec.release_us = 1'000;
  run(spec);
  const std::vector<Holding>& both = ledger.find("a")->grants;
  const auto calls = [&](const Holding& holding) {
    return calls_of(*holding.grant, ledger.plant().timing(), kEdgeA, key_of_name("find"));
  };
  EXPECT_TRUE(
      std::ranges::equal(calls(both.at(0)), calls(both.at(1)), [](int one, int other) { return one + other <= 1; }));
}

TEST_F(Programs, TwoGrantsOfAChainShareAProcessOnlyForTheSameStage) {
  attach(kEdgeA, "find", 1);
  Spec spec = attached("a");
  spec.stages[0].wcet_us = 1'000;
  spec.stages.push_back(spec.stages[0]);
  run(spec);
  const GrantPtr own = ledger.find("a")->grants.at(0).grant;
  const Walk jobs = jobs_of(*own);
  Grant later = *own;
  later.hops[jobs[0].index].runs = jobs[1].hop->runs;
  later.hops[jobs[1].index].runs.front().first += jobs[1].hop->runs.front().count;
  for (const auto& [second, fits] : {std::pair(*own, true), std::pair(later, false)}) {
    Occupancy occupancy(ledger.tables().plant);
    ASSERT_TRUE(occupancy.book(own) && occupancy.book(std::make_shared<const Grant>(second)));
    EXPECT_EQ(occupancy.has_processes(second, *ledger.tables().programs), fits);
  }
}

TEST_F(Programs, AnUpgradeInTheSameSlotsNeedsAProcessOfTheNewProgram) {
  attach(kEdgeA, "find", 1);
  run(attached("a"));
  const GrantPtr own = ledger.find("a")->grants.at(0).grant;
  Grant upgraded = *own;
  bind_to_chain(upgraded, attached("a", "newer"));
  Occupancy occupancy(ledger.tables().plant);
  ASSERT_TRUE(occupancy.book(own) && occupancy.book(std::make_shared<const Grant>(upgraded)));
  EXPECT_FALSE(occupancy.has_processes(upgraded, *ledger.tables().programs));
  attach(kEdgeA, "newer", 1);
  EXPECT_TRUE(occupancy.has_processes(upgraded, *ledger.tables().programs));
}

TEST_F(Programs, AnOldGrantThatWorksIsNotGivenUpForTheRepairOfANewSpec) {
  attach(kEdgeA, "find", 3);
  Spec spec = attached("a");
  spec.stages[0].wcet_us = 6'000;
  run(spec);
  const GrantId old = ledger.find("a")->grants.at(0).id;
  attach(kEdgeB, "newer", 3);
  spec.stages[0] = {.wcet_us = 9'000, .out_bytes = 64, .program = "newer"};
  spec.release_us = 5'000;
  ASSERT_FALSE(leader.apply({decide(spec)}).refusal);
  for (const char* id : {"b", "c"}) {
    Spec other = attached(id);
    other.stages[0].wcet_us = 10'000;
    run(other);
  }
  attach(kEdgeA, "newer", 3);
  lose(kEdgeB, Condition::failed, "newer");
  EXPECT_EQ(ledger.find("a")->state, State::running);
  EXPECT_EQ(ledger.find("a")->grants.at(0).id, old);
  EXPECT_TRUE(ledger.find("a")->failed_change);
}

TEST_F(Programs, AGraphOfTwoCamerasComesBackAtAnInstantThatBothAreTold) {
  Spec spec = attached("a");
  spec.readmit = true;
  spec.other_sources = {{kPlc, 100}};
  attach(kEdgeA);
  attach(kPlc, "a", 1, ProgramRole::source);
  run(spec);
  lose(kEdgeA, Condition::failed);
  ASSERT_EQ(state("a"), State::revoked);
  attach(kEdgeA);
  leader.mend();
  ASSERT_EQ(state("a"), State::admitted);
  EXPECT_TRUE(ledger.find("a")->grants.front().is_held);
}

TEST_F(Programs, AGraphRunsOnWithoutAProgramThatItCanSpareOnTheNodeOfItsJoin) {
  Spec spec = attached("a");
  spec.stages = {{.wcet_us = 1'000, .out_bytes = 64, .program = "find"},
                 {.wcet_us = 1'000, .program = "fuse", .from = {sent_by(kCamera), made_by(0)}, .min_inputs = 1}};
  for (const char* program : {"find", "fuse"}) attach(kEdgeA, program);
  run(spec);
  lose(kEdgeA, Condition::failed);
  EXPECT_EQ(state("a"), State::running);
  EXPECT_THAT(ledger.find("a")->without, ElementsAre(kCamera));
}

TEST_F(Programs, TwoCamerasGetTheNoticeOfATimedChangeForANewSpec) {
  Spec spec = attached("a");
  spec.other_sources = {{kPlc, 100}};
  attach(kEdgeA);
  attach(kPlc, "a", 1, ProgramRole::source);
  run(spec);
  spec.bytes += 1;
  leader.apply({decide(spec)});
  leader.apply({Started{"a", ledger.find("a")->grants.front().id, ledger.tables().time_us}});
  EXPECT_GE(ledger.find("a")->from_us, ledger.tables().time_us + kSecond);
}

TEST_F(Programs, AGraphLeavesAProgramThatFailsOnItsFramesAlone) {
  Spec spec = attached("a");
  spec.deadline_us = 80'000;
  spec.stages = {{.wcet_us = 1'000, .out_bytes = 64, .from = {sent_by(kCamera)}},
                 {.wcet_us = 1'000, .out_bytes = 64, .from = {sent_by(kCamera)}},
                 {.wcet_us = 1'000, .out_bytes = 64, .from = {made_by(0), made_by(1)}, .min_inputs = 1}};
  for (Stage& stage : spec.stages) stage.program = "find";
  attach(kEdgeA);
  run(spec);
  attach(kEdgeB);
  AttachedProgram doubted{kEdgeA, ProgramRole::stage, "find", 3};
  doubted.streaks = {{.chain = chain_key("a"), .goes_on = true, .stage = 1}};
  leader.apply({SetHealth{.programs = {doubted}}});
  leader.mend();
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeB, Phase::installing), std::pair(kEdgeA, Phase::active)));
}

// Two chains call one copy of a model, and the lower priority is doubted first, as one with a shorter period is.
class SickCopy : public Programs {
 protected:
  void doubt_low_beside(std::int32_t sound_processes, std::int32_t high_deadline_us = 0) {
    attach(kEdgeA);
    Spec high = attached("high");
    high.priority = 9;
    high.deadline_us = std::max(high.deadline_us, high_deadline_us);
    for (Spec spec : {high, attached("low")}) {
      spec.stages[0].wcet_us = 6'000;
      run(spec);
    }
    attach(kEdgeB, "find", sound_processes);
    doubt("low");
  }
  void doubt(const char* id) {
    sick.streaks.push_back({.chain = chain_key(id), .from_us = ledger.tables().time_us, .goes_on = true, .stage = 1});
    leader.apply({SetHealth{.programs = {sick}}});
    leader.mend();
    start(id);
  }

  AttachedProgram sick{kEdgeA, ProgramRole::stage, "find", 3};
};

TEST_F(SickCopy, TheOnlySoundCopyGoesToTheHigherPriority) {
  doubt_low_beside(1);
  doubt("high");
  leader.pass(5 * kSecond);
  leader.mend();
  EXPECT_EQ(grants("high").front().first, kEdgeB);
  EXPECT_THAT(grants("low"), ElementsAre(std::pair(kEdgeA, Phase::active)));
}

TEST_F(SickCopy, TheLowerPriorityGetsItIfTheHigherOneDoesWellWhereItIs) {
  doubt_low_beside(1);
  const ChainPtr high = ledger.find("high");
  leader.now += std::chrono::seconds(1);
  leader.mend();
  EXPECT_EQ(grants("low").front().first, kEdgeB);
  EXPECT_EQ(ledger.find("high"), high);
}

TEST_F(SickCopy, ItGetsItInTwoSecondsThoughTheHigherOnesResultsTakeLong) {
  doubt_low_beside(1, 1'500 * kMillisecond);
  leader.now += std::chrono::seconds(2);
  leader.mend();
  expected_failure("N530", grants("low").front().first == kEdgeB);
}

TEST_F(SickCopy, NobodyWaitsIfThereIsRoomForBoth) {
  doubt_low_beside(2);
  EXPECT_EQ(grants("low").front().first, kEdgeB);
  EXPECT_THAT(grants("high"), ElementsAre(std::pair(kEdgeA, Phase::active)));
}

TEST_F(Programs, ADeadProgramDisplacesOnlyItsOwnChains) {
  attach(kEdgeA);
  attach(kEdgeA, "other");
  run(attached("a"));
  run(attached("b", "other"));
  run_on(kEdgeA, "simulated", 5);
  attach(kEdgeB);
  const std::array bystanders{ledger.find("b"), ledger.find("simulated")};
  lose(kEdgeA, Condition::suspect);
  EXPECT_EQ(state("a"), State::displaced);
  EXPECT_EQ(reason("a"), "the program find of node edge-a on its path has gone");
  start("a");
  EXPECT_EQ(state("a"), State::running);
  lose(kEdgeA, Condition::down);
  lose(kEdgeA, Condition::failed);
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeB, Phase::active)));
  EXPECT_EQ(bystanders, (std::array{ledger.find("b"), ledger.find("simulated")}));
}

TEST_F(Programs, AChainKeepsItsGrantIfItsOnlyProgramIsBackInTimeAndIsRevokedIfNot) {
  attach(kEdgeA);
  run(attached("a"));
  const GrantId own = ledger.find("a")->grants.at(0).id;
  lose(kEdgeA, Condition::suspect);
  lose(kEdgeA, Condition::down);
  EXPECT_EQ(state("a"), State::displaced);
  attach(kEdgeA);
  EXPECT_EQ(state("a"), State::running);
  EXPECT_EQ(ledger.find("a")->grants.at(0).id, own);

  lose(kEdgeA, Condition::failed);
  EXPECT_EQ(state("a"), State::revoked);
  EXPECT_THAT(reason("a"), HasSubstr("has gone, and there is no other place: the program find is not attached"));
}

TEST_F(Programs, AChainThatComesBackByItselfReleasesNothingBeforeItsSinkKnowsTheInstant) {
  attach(kEdgeA);
  Spec spec = attached("a");
  spec.readmit = true;
  run(spec);
  lose(kEdgeA, Condition::failed);
  ASSERT_EQ(state("a"), State::revoked);
  attach(kEdgeA);
  leader.mend();
  EXPECT_TRUE(ledger.find("a")->grants.at(0).is_held);
}

TEST_F(Programs, AWaitingChainIsPlacedWhenItsProgramStartsElsewhere) {
  attach(kEdgeA);
  run(attached("a"));
  lose(kEdgeA, Condition::suspect);
  attach(kEdgeC);
  leader.mend();
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeC, Phase::installing), std::pair(kEdgeA, Phase::active)));
}

TEST_F(Programs, AProtectedChainRunsOnThroughTheDeathOfItsProgram) {
  attach(kEdgeA);
  attach(kEdgeB);
  Spec spec = attached("a");
  spec.protection = Protection::edge;
  run(spec);
  const NodeIndex first = grants("a").at(0).first;
  const NodeIndex spare = grants("a", true).at(0).first;
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
    lose(first, condition);
    EXPECT_EQ(state("a"), State::running);
    start("a");
  }
  leader.pass(kSecond);
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(spare, Phase::active)));
  EXPECT_TRUE(ledger.find("a")->protection_missing);

  attach(first);
  leader.mend();
  start("a");
  EXPECT_FALSE(ledger.find("a")->protection_missing);
}

TEST_F(Programs, AChainWithoutItsSourceOrSinkIsNotRunningAndKeepsItsPlace) {
  attach(kEdgeA);
  run(attached("a"));
  for (const auto& [device, role] : {std::pair(kCamera, ProgramRole::source), std::pair(kPlc, ProgramRole::sink)}) {
    lose(device, Condition::failed, "a", role);
    EXPECT_EQ(state("a"), State::admitted);
    EXPECT_EQ(ledger.find("a")->source_missing, role == ProgramRole::source);
    EXPECT_EQ(ledger.find("a")->sink_missing, role == ProgramRole::sink);
    attach(device, "a", 1, role);
    EXPECT_EQ(state("a"), State::running);
    EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeA, Phase::active)));
  }
}

TEST_F(Programs, ADrainDoesNotWaitForAChainThatHasNoSource) {
  attach(kEdgeA);
  run(attached("a"));
  attach(kEdgeB);
  lose(kCamera, Condition::failed, "a", ProgramRole::source);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  start_with_no_frames("a");
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeB, Phase::active)));
  EXPECT_EQ(state("a"), State::admitted);
  attach(kCamera, "a", 1, ProgramRole::source);
  EXPECT_EQ(state("a"), State::running);
}

TEST_F(Programs, ARepairThatStaysOnADegradedCableRunsOrIsRevokedInTime) {
  attach(kEdgeA);
  run(attached("works"));
  run(attached("mute"));
  attach(kEdgeB);
  leader.apply({SetHealth{{{link_part(link_to(kCamera)), Condition::degraded}}}});
  judge_and_mend(kEdgeA, Condition::failed);
  start("works");
  EXPECT_THAT(grants("mute"), ElementsAre(std::pair(kEdgeB, Phase::installing)));
  leader.pass(micros(timers::kRecheckUntil));
  leader.mend();
  EXPECT_EQ(state("works"), State::running);
  EXPECT_EQ(state("mute"), State::revoked);
}

TEST_F(Programs, N2263ARepairGetsOneTryOverADegradedLinkThatItWasNotOn) {
  attach(kEdgeA);
  run(attached("works"));
  run(attached("mute"));
  for (const NodeIndex edge : {kEdgeB, kEdgeC}) {
    attach(edge);
    judge(edge, Condition::degraded);
  }
  judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
  start("works");
  ASSERT_EQ(ledger.find("mute")->grants.size(), 1);
  // The other degraded link is free, and would be tried next.
  leader.pass(micros(timers::kRecheckUntil));
  leader.mend();
  EXPECT_EQ(state("works"), State::running);
  EXPECT_EQ(state("mute"), State::revoked);
}

TEST_F(Programs, NorDoesOneThatLoadsForLongerThanItsTwoSecondsGetASecondTry) {
  attach(kEdgeA);
  Spec slow = attached("mute");
  slow.stages[0].startup_us = 3 * kSecond;
  run(slow);
  for (const NodeIndex edge : {kEdgeB, kEdgeC}) {
    attach(edge);
    judge(edge, Condition::degraded);
  }
  judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
  leader.pass(3 * kSecond);
  leader.mend();
  ASSERT_EQ(ledger.find("mute")->grants.size(), 1);
  leader.pass(micros(timers::kRecheckUntil));
  leader.mend();
  EXPECT_EQ(state("mute"), State::revoked);
}

// The verdict has freed the chains' grants, and the link is back before they are searched.
class EndedFailure : public Programs, public ::testing::WithParamInterface<Condition> {};

TEST_P(EndedFailure, N3026StillGivesARepairItsOneTryOverADegradedLink) {
  attach(kEdgeA);
  run(attached("works"));
  run(attached("mute"));
  leader.apply({SetHealth{{{link_part(link_to(kCamera)), Condition::degraded, ledger.tables().time_us}}}});
  const Micros cut_us = ledger.tables().time_us;
  judge_and_mend(kEdgeA, Condition::down, cut_us);
  leader.pass(kSecond);
  judge(kEdgeA, Condition::failed, cut_us);
  judge_and_mend(kEdgeA, GetParam(), ledger.tables().time_us);
  for (const char* id : {"works", "mute"}) ASSERT_THAT(grants(id), ElementsAre(std::pair(kEdgeA, Phase::installing)));
  start("works");
  leader.pass(micros(timers::kRecheckUntil) - kSecond);
  leader.mend();
  EXPECT_EQ(state("works"), State::running);
  EXPECT_EQ(state("mute"), State::revoked);
}

INSTANTIATE_TEST_SUITE_P(Programs, EndedFailure, ::testing::Values(Condition::healthy, Condition::degraded));

TEST_F(Programs, AChainThatIsTakenBackRunsOnlyOnceItsCameraCanHaveHeard) {
  attach(kEdgeA);
  attach(kEdgeB, "next");
  run(attached("a"));
  leader.apply({decide(attached("a", "next"))});
  const GrantId tried = ledger.find("a")->grants.front().id;
  leader.apply({Started{"a", tried, ledger.tables().time_us}});
  const auto set_camera = [&](Condition condition) {
    leader.pass(kSecond);
    leader.apply({SetHealth{{{node_part(kCamera), condition, ledger.tables().time_us}}}});
  };
  set_camera(Condition::unreachable);
  leader.apply({Checked{"a", tried, {Check::stage}, Finding::failed, "it failed on its frames"}});
  ASSERT_TRUE(ledger.find("a")->failed_change);
  EXPECT_EQ(state("a"), State::admitted);
  set_camera(Condition::healthy);
  EXPECT_EQ(state("a"), State::admitted);
  start("a");
  EXPECT_EQ(state("a"), State::running);
  set_camera(Condition::unreachable);
  EXPECT_EQ(state("a"), State::running);
}

// The old spec's node fails during a trial, and another chain has all of the only other copy of its model.
class LostWayBack : public Programs {
 protected:
  LostWayBack() {
    attach(kEdgeA);
    run(attached("a"));
    attach(kEdgeC, "find", 1);
    Spec other = attached("other");
    other.stages[0].wcet_us = 9'000;
    other.stages[0].on = {kEdgeC};
    other.priority = 0;
    run(other);
    attach(kEdgeB, "next");
    change = leader.apply({decide(attached("a", "next"))}).changes.at(0);
    leader.apply({Started{"a", ledger.find("a")->grants.front().id, ledger.tables().time_us}});
    confirm();
    leader.pass(kSecond);
    judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
    leader.pass(10 * kSecond);
  }
  void confirm() { leader.apply({Confirm{"a", ledger.find("a")->order, {kCamera}}}); }
  void abort_and_wait_two_seconds() {
    ASSERT_EQ(ledger.find_change(change)->state, ChangeState::trial);
    leader.apply({Cancel{.change = change}});
    for (int step = 0; step < 19; ++step) {
      start("a");
      leader.pass(100 * kMillisecond);
      leader.mend();
    }
    EXPECT_EQ(ledger.find_change(change)->state, ChangeState::aborted);
    EXPECT_EQ(*ledger.find("a")->spec, attached("a"));
  }

  ChangeId change = 0;
};

TEST_F(LostWayBack, AnAbortGetsTheChainRevokedWithItsOldSpecAndEvictsNobody) {
  const ChainPtr other = ledger.find("other");
  abort_and_wait_two_seconds();
  EXPECT_EQ(state("a"), State::revoked);
  EXPECT_THAT(grants("a"), IsEmpty());
  EXPECT_EQ(ledger.find("other"), other);
}

TEST_F(LostWayBack, UnlessRoomHasOpenedDuringTheTrial) {
  retire("other");
  leader.pass(kSecond);
  leader.mend();
  abort_and_wait_two_seconds();
  EXPECT_EQ(state("a"), State::running);
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeC, Phase::active)));
}

TEST_F(Programs, AnIdleChainThatWasMovedOutlastsAnAgentsAbsence) {
  attach(kEdgeA);
  run(attached("a"));
  attach(kEdgeB);
  lose(kCamera, Condition::failed, "a", ProgramRole::source);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  start_with_no_frames("a");
  leader.apply({SetHealth{{{node_part(kSwitch), Condition::unreachable, ledger.tables().time_us}}}});
  for (int second = 0; second < 10; ++second) {
    leader.pass(kSecond);
    leader.mend();
  }
  EXPECT_THAT(grants("a"), ElementsAre(std::pair(kEdgeB, Phase::active)));
}

TEST_F(Programs, ASpecThatIsPutDuringARepairTakesOverAtOneInstant) {
  Spec spec = chain_spec("a", 4'000);
  spec.stages[0].startup_us = 8 * kSecond;
  leader.apply({decide(spec)});
  start("a");
  judge_and_mend(grants("a").front().first, Condition::failed);
  ASSERT_EQ(state("a"), State::displaced);
  const ChainPtr waiting = ledger.find("a");
  ASSERT_EQ(std::ranges::count(waiting->grants, Phase::active, &Holding::phase), 0);
  spec.bytes *= 2;
  ASSERT_FALSE(leader.apply({decide(spec)}).again);
  EXPECT_TRUE(ledger.find("a")->is_held);
}

TEST_F(Programs, AWhatIfAndASnapshotKnowWhereTheyAre) {
  attach(kEdgeA);
  run(attached("a"));
  EXPECT_EQ(what_if(ledger.tables(), {node_part(kEdgeA)}, false).lost.size(), 1U);
  attach(kEdgeB);
  const Tables loaded = decode_tables(encode_tables(ledger.tables()));
  EXPECT_EQ(loaded.programs->all, ledger.tables().programs->all);
  EXPECT_THAT(what_if(loaded, {node_part(kEdgeA)}, false).lost, IsEmpty());
}

auto gist_of(const Chain& chain) {
  return std::tuple(chain.state, chain.grants.size(), chain.exposed, chain.protection_missing, chain.standby_missing);
}

// Programs, ends and nodes come and go at random, while chains of every kind are put, moved and retired.
class ProgramChurn : public Programs, public ::testing::WithParamInterface<int> {
 protected:
  int below(int limit) { return static_cast<int>(random_() % limit); }
  NodeIndex any_edge() { return kEdgeA + below(3); }
  std::string any_program() { return below(2) == 0 ? "find" : "sort"; }

  void put(const std::string& id) {
    Spec spec = attached(id, any_program());
    spec.stages[0].wcet_us = 1'000 * (1 + below(3));
    if (below(2) == 0) spec.stages.push_back({.wcet_us = 1'000, .out_bytes = 64, .program = any_program()});
    spec.priority = below(3);
    spec.standby = below(4) == 0;
    spec.protection = static_cast<Protection>(below(2));
    if (std::holds_alternative<job_pool::Grants>(plan(spec))) leader.apply({decide(spec)});
  }

  // Each program that has gone is one step nearer to failed.
  void age() {
    SetHealth set;
    for (AttachedProgram program : ledger.tables().programs->all) {
      if (program.processes > 0) continue;
      program.condition = program.condition == Condition::suspect ? Condition::down : Condition::failed;
      set.programs.push_back(program);
    }
    leader.apply({set});
  }

  void set(NodeIndex node, ProgramRole role, const std::string& name, std::int32_t processes) {
    if (processes == 0 && ledger.tables().programs->processes(node, role, key_of_name(name)) == 0) return;
    const Condition condition = processes > 0 ? Condition::healthy : Condition::suspect;
    leader.apply({SetHealth{.programs = {{node, role, name, processes, ledger.tables().time_us, condition}}}});
  }

  // As the agents would: only a grant whose stages have their programs. A missing source or sink does not matter.
  void start_all() {
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
      const auto apply = [&](const Command& command) {
        const auto* started = std::get_if<Started>(&command.action);
        const auto holding = std::ranges::find(chain->grants, started != nullptr ? started->grant : 0, &Holding::id);
        if (holding == chain->grants.end() || ledger.tables().programs->can_run(*holding->grant)) leader.apply(command);
      };
      obey(ledger, chain->id(), 0, apply, [&](Micros time) { leader.pass(time); });
    }
  }

  void step() {
    const std::string id(1, static_cast<char>('a' + below(5)));
    const std::array<std::function<void()>, 10> steps{
        [&] { put(id); },
        [&] { set(any_edge(), ProgramRole::stage, any_program(), below(4)); },
        [&] { set(kCamera, ProgramRole::source, id, std::min(below(4), 1)); },
        [&] { set(kPlc, ProgramRole::sink, id, std::min(below(8), 1)); },
        [&] {
          leader.apply({SetMode{{node_part(any_edge())}, below(4) == 0 ? Mode::draining : Mode::open}});
        },
        [&] { judge(any_edge(), below(5) == 0 ? Condition::failed : Condition::healthy, ledger.tables().time_us); },
        [&] { age(); },
        [&] { start_all(); },
        [&] { leader.mend(); },
        [&] { leader.pass(below(200) * kMillisecond); }};
    steps.at(below(steps.size()))();
  }

 private:
  std::mt19937 random_{static_cast<unsigned>(GetParam())};
};

TEST_P(ProgramChurn, EveryChainEndsUpWhereItsProgramsAreOrIsRevoked) {
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 40; ++count) {
      step();
      for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
        Draft again(*chain);
        settle(ledger.tables(), chain.get(), again);
        ASSERT_EQ(gist_of(*chain), gist_of(status_of(ledger.tables(), again))) << chain->id();
      }
    }
    for (int calm = 0; calm < 4; ++calm) {
      age();
      leader.mend();
      start_all();
      leader.pass(kSecond);
    }
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
      if (chain->over()) continue;
      SCOPED_TRACE(chain->id() + " in round " + std::to_string(round));
      ASSERT_EQ(chain->state, chain->source_missing || chain->sink_missing ? State::admitted : State::running);
      for (const Holding& holding : chain->grants) ASSERT_TRUE(ledger.tables().programs->can_run(*holding.grant));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ProgramChurn, ::testing::Range(50, 70));

TEST_F(RepairTest, WithoutAgentsEveryProgramCountsAsReady) {
  Spec spec = chain_spec("a");
  spec.attached = true;
  spec.stages[0].program = "find";
  const Put put{.spec = share(spec),
                .grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec))};
  leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  start("a");
  EXPECT_EQ(state("a"), State::running);
}

// N1614
TEST_F(Programs, OneRepairKeepsASuspectApartFromTheOtherChainsWhicheverComesFirst) {
  for (const std::uint8_t priority : {1, 9}) {
    const std::string program = fmt::format("find{}", priority);
    const std::string odd = "odd" + program;
    const std::array ids{odd, "a" + program, "b" + program};
    attach(kEdgeA, program);
    for (const std::string& id : ids) {
      Spec spec = attached(id, program);
      spec.stages[0].wcet_us = 1'000;
      if (id == odd) spec.priority = priority;
      run(spec);
    }
    for (const NodeIndex node : {kEdgeB, kEdgeC}) attach(node, program);
    leader.apply({SetHealth{.suspects = {{key_of_name(program), chain_key(odd), {{chain_key(odd), kEdgeA}}}}}});
    lose(kEdgeA, Condition::failed, program);
    for (const std::string& id : ids) start(id);
    for (const std::string& id : std::span(ids).subspan(1)) {
      ASSERT_EQ(state(id), State::running);
      EXPECT_NE(grants(id), grants(odd)) << id;
    }
  }
}

}  // namespace
}  // namespace hollowmere::repair
