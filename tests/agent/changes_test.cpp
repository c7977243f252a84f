// Changes of attached chains, from the planner and the ledger to the programs' turns.

#include "changes.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <random>

namespace hollowmere::agent {
namespace {

class FullLane : public Changes {
 protected:
  FullLane() {
    run_us = 9'000;
    spec = spec_of("c");
    spec.stages[0].on = {kEdge1};
    EXPECT_TRUE(put(spec));
    run(300 * kMs);
  }
  void change_to(const char* program, Micros wait_us) {
    spec.stages[0].program = program;
    EXPECT_TRUE(put(spec));
    run(wait_us);
    EXPECT_EQ(ledger.find("c")->state, State::running);
    EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  }

  Spec spec;
};

TEST_F(FullLane, AnUpgradeSwitchesAtOneInstanceHoweverLateTheSourceHears) {
  change_to("v2", 500 * kMs);
  news_takes_us = 400 * kMs;
  change_to("v3", 2 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2", "v3"));
  expect_every_frame("c");
  expect_one_turn_on_a_lane();
}

TEST_F(FullLane, TheOldProgramKeepsTheChainIfTheNewOneGivesNoResult) {
  change_to("broken", 2 * kSecond);
  const ChainPtr chain = ledger.find("c");
  EXPECT_EQ(chain->spec->stages[0].program, "v1");
  EXPECT_THAT(chain->failed_change.value()->why->message,
              testing::HasSubstr("broken, of stages[0], failed on its frames"));
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles() - delivery.on_time,
            std::ranges::count(heard("c"), Cause::failed, &Carriers::Heard::cause));
  EXPECT_EQ(delivery.lost, 0);
  change_to("v2", 500 * kMs);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1", "v2"));
  expect_every_frame("c");
  expect_one_turn_on_a_lane();
}

TEST_F(FullLane, ASourceWhoseAgentRestartsHasNoTurnTwice) {
  for (int restarts = 0; restarts < 10; ++restarts) {
    rig.restart(kCam);
    carriers.restart(kCam);
    run(101 * kMs);
  }
  const std::vector<Micros> turns = sent("c");
  EXPECT_GT(turns.back(), rig.plant_time() - kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(turns, std::greater_equal()), turns.end());
}

TEST_F(Changes, ASourceWhoseAgentRestartsInItsFirstTrialHasNoTurnTwice) {
  Spec spec = spec_of("c");
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  for (int restarts = 0; restarts < 10; ++restarts) {
    run(203 * kMs);
    rig.restart(kCam);
    carriers.restart(kCam);
  }
  const std::vector<Micros> turns = sent("c");
  EXPECT_GT(turns.back(), rig.plant_time() - kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(turns, std::greater_equal()), turns.end());
}

TEST_F(FullLane, ARetireInATrialLeavesNoFrameUntoldAndNoneUncounted) {
  const Micros first_due_us = ledger.find("c")->duty->from_us;
  spec.stages[0].program = "v2";
  hears_checks = false;
  ASSERT_TRUE(put(spec));
  while (heard("c").back().programs.at(0) != "v2") run(kMs);
  run(kPeriod);
  ASSERT_TRUE(instant_of(*ledger.find("c")));
  retire("c");
  const Micros retired_us = ledger.find("c")->changed_us;
  run(2 * kSecond);
  EXPECT_TRUE(std::ranges::equal(heard("c"), sent("c"), {}, &Carriers::Heard::instance_us));
  const Micros due = (retired_us - first_due_us) / kPeriod;
  EXPECT_EQ(rig.delivery().on_time, due);
  EXPECT_EQ(rig.delivery().cycles(), due);
}

TEST_F(Changes, ADrainEndsThoughTheFramesFailOnEveryNode) {
  ASSERT_TRUE(put(spec_of("c")));
  run(400 * kMs);
  carriers.answer = [](const auto& call) {
    return Carriers::Answer{0, call.program.role == Role::stage ? Cause::failed : Cause::none};
  };
  const NodeIndex first = edge();
  drain(first);
  run(600 * kMs);
  EXPECT_EQ(ledger.find("c")->grants.size(), 2);
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  EXPECT_NE(edge(), first);
}

TEST_F(Changes, AResultNamesOnlyTheStagesThatItsFrameHasPassed) {
  Spec spec = spec_of("c");
  spec.stages.resize(3, spec.stages[0]);
  spec.stages[1].program = "v2";
  spec.stages[1].from = {sent_by(kCam)};
  spec.stages[2].program = "v3";
  spec.stages[2].from = {made_by(0), made_by(1)};
  spec.stages[2].min_inputs = 1;
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v2", "v3"));
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" ? Cause::failed : Cause::none};
  };
  run(100 * kMs);
  EXPECT_EQ(heard("c").back().cause, Cause::none);
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v3"));
}

TEST_F(Changes, AnotherNameForAStagesInputHasATrial) {
  Spec spec = spec_of("c");
  spec.stages[0].name = "top";
  spec.stages.push_back({.wcet_us = 2'000, .out_bytes = 8, .program = "v2"});
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  spec.stages[0].name = "upper";
  ASSERT_TRUE(put(spec));
  EXPECT_TRUE(ledger.find("c")->immediate());
}

TEST_F(FullLane, NoFrameOfASpecThatIsTakenBackIsHeldAgainstItsProgram) {
  change_to("broken", 2 * kSecond);
  for (const carrier::TurnEnd& turn : carriers.reported.turns)
    ASSERT_TRUE(turn.kind != carrier::TurnEnd::bad || turn.is_on_trial) << turn.release_us;
}

class SimulatedChanges : public Changes {
 protected:
  SimulatedChanges() : Changes(false, 1) {}
};

TEST_F(SimulatedChanges, TheCyclesAfterATimedSwitchAreDueThoughItsGrantNeverDelivers) {
  Spec spec = spec_of("c");
  spec.attached = false;
  spec.stages[0].on = {kEdge1};
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  spec.stages[0].on = {kEdge2};
  put_at(spec, (rig.plant_time() / kPeriod + 120) * kPeriod);
  run(100 * kMs);
  rig.at(kEdge2).paused = true;
  run(3'100 * kMs);
  EXPECT_NEAR(rig.delivery().lost, 170, 10);
  retire("c");
  run(2 * kSecond);
  EXPECT_NEAR(rig.delivery().lost, 200, 10);
}

class RetireInAMove : public Changes, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AfterMs, RetireInAMove, testing::Range(0, 200, 13));

TEST_P(RetireInAMove, CostsNoFrameThatWasReleasedBeforeIt) {
  ASSERT_TRUE(put(spec_of("c")));
  run(400 * kMs);
  const std::int32_t phase_us = ledger.find("c")->grants.at(0).grant->release_us;
  drain(edge(), 8'000);
  run(kSecond);
  ledger.apply({ledger::SetMode{{node_part(kEdge1), node_part(kEdge2)}, Mode::open}});
  ASSERT_LT(phase_us, 8'000);
  drain(edge(), phase_us);
  run(GetParam() * kMs);
  retire("c");
  const Micros retired_us = ledger.find("c")->changed_us;
  run(kSecond);
  EXPECT_GE(heard("c").back().instance_us, retired_us - kPeriod);
  for (const Carriers::Heard& result : heard("c"))
    EXPECT_TRUE(result.is_intact || result.instance_us >= retired_us) << retired_us - result.instance_us;
}

// What a new grant must show before the old one goes. All nodes are in one agent.
class NewGrants : public Changes {
 protected:
  NewGrants() : Changes(true) {
    carriers.answer = [this](const Carriers::Called& call) {
      const bool is_broken = call.program.name == "broken" || call.program.node == broken_node;
      if (call.program.role == Role::stage) return Carriers::Answer{0, is_broken ? Cause::failed : Cause::none};
      return Carriers::Answer{0, call.instance_us / kPeriod % sends_every == 0 ? camera : Cause::nothing};
    };
  }

  void add_display(Message from) {
    spec.other_sinks = {{.node = kCam, .from = from}};
    attach(kCam, ProgramRole::sink, "c");
  }
  void begin() {
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(ledger.find("c")->state, State::running);
  }
  // Gives the program that has the chain after that time.
  std::string upgrade_to(const char* program, Micros wait_us) {
    spec.stages[0].program = program;
    EXPECT_TRUE(put(spec));
    run(wait_us);
    EXPECT_EQ(ledger.find("c")->state, State::running);
    return ledger.find("c")->spec->stages[0].program;
  }
  void expect_drain_to_wait_for_a_sound_model() {
    const NodeIndex first = edge();
    broken_node = first == kEdge1 ? "edge2" : "edge1";
    drain(first);
    run(4 * kSecond);
    ASSERT_EQ(ledger.find("c")->grants.size(), 2);
    broken_node.clear();
    run(2 * kSecond);
    EXPECT_EQ(ledger.find("c")->grants.size(), 1);
    EXPECT_NE(edge(), first);
  }

  Spec spec = spec_of("c");
  int sends_every = 1;
  Cause camera = Cause::none;
  std::string broken_node;
};

class RareFrames : public NewGrants, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(OneIn, RareFrames, testing::Values(2, 120));

TEST_P(RareFrames, OnlyThoseThatAreSentDecideATrial) {
  sends_every = GetParam();
  begin();
  EXPECT_EQ(upgrade_to("broken", 5 * kSecond), "v1");
  EXPECT_EQ(upgrade_to("v2", 2 * kSecond), "v2");
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles() - delivery.on_time,
            std::ranges::count(heard("c"), Cause::failed, &Carriers::Heard::cause));
}

TEST_P(RareFrames, OnlyThoseThatAreSentEndADrain) {
  sends_every = std::min(GetParam(), 15);  // after a longer pause the line counts as stopped
  begin();
  expect_drain_to_wait_for_a_sound_model();
}

TEST_F(NewGrants, ADrainThatHasFoundABrokenCopyStaysStuckWhenTheLineStops) {
  begin();
  broken_node = edge() == kEdge1 ? "edge2" : "edge1";
  drain(edge());
  run(kSecond);
  camera = Cause::nothing;
  run(3 * kSecond);
  camera = Cause::none;
  run(kSecond);
  EXPECT_TRUE(heard("c").back().is_intact);
}

TEST_F(NewGrants, ATrialWaitsForACameraThatHasNothing) {
  camera = Cause::nothing;
  begin();
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(3 * kSecond);
  EXPECT_TRUE(is_on_trial(*ledger.find("c")));
  camera = Cause::none;
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles(), delivery.on_time);
}

TEST_F(NewGrants, APutWhileTheSinkIsBehindIsTriedOnceItHasCaughtUp) {
  begin();
  ledger.apply(
      {ledger::SetHealth{.programs = {{kPlc, ProgramRole::sink, "c", 0, 0, Condition::failed, Ailment::hangs}}}});
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  attach(kPlc, ProgramRole::sink, "c");
  run(3 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1"));
}

class StalledTrial : public NewGrants {
 protected:
  void SetUp() override {
    begin();
    camera = Cause::nothing;
    spec.stages[0].program = "v2";
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_TRUE(is_on_trial(*ledger.find("c")));
  }
  ledger::Outcome put_if(Revision revision) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    ledger::Decide decide = lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec));
    std::get<ledger::Put>(decide.steps.at(0)).if_match = revision;
    return ledger.apply({decide});
  }
  std::string program_once_the_camera_sends() {
    run(kSecond);
    camera = Cause::none;
    run(kSecond);
    EXPECT_EQ(ledger.find("c")->state, State::running);
    EXPECT_EQ(ledger.find("c")->grants.size(), 1);
    EXPECT_EQ(rig.delivery().cycles(), rig.delivery().on_time);
    return heard("c").back().programs.at(0);
  }
};

TEST_F(StalledTrial, OutlastsAPutThatIsRefusedOrTimed) {
  const Revision revision = ledger.find("c")->revision;
  spec.stages[0].program = "v3";
  EXPECT_TRUE(put_if(revision - 1).refusal);
  const std::int32_t deadline_us = std::exchange(spec.deadline_us, 1'000);
  EXPECT_TRUE(put_if(revision).refusal);
  EXPECT_EQ(ledger.find("c")->revision, revision);
  spec.deadline_us = deadline_us;
  put_at(spec, (rig.plant_time() / kSecond + 3'600) * kSecond);
  ASSERT_FALSE(ledger.apply({ledger::Cancel{ledger.find("c")->next().at.wall_us}}).refusal);
  EXPECT_EQ(program_once_the_camera_sends(), "v2");
}

TEST_F(StalledTrial, GoesOnThroughAnEdit) {
  ++spec.priority;
  EXPECT_EQ(put_if(ledger.find("c")->revision).statuses.size(), 1);
  EXPECT_TRUE(is_on_trial(*ledger.find("c")));
  EXPECT_EQ(program_once_the_camera_sends(), "v2");
}

TEST_F(StalledTrial, GivesWayToAPutThatIsAdmitted) {
  spec.stages[0].program = "v3";
  EXPECT_EQ(put_if(ledger.find("c")->revision).statuses.size(), 1);
  EXPECT_EQ(program_once_the_camera_sends(), "v3");
}

TEST_F(StalledTrial, EndsWithAPutOfTheOldSpec) {
  spec.stages[0].program = "v1";
  EXPECT_EQ(put_if(ledger.find("c")->revision).statuses.size(), 1);
  run(200 * kMs);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(program_once_the_camera_sends(), "v1");
}

class QuietStages : public Changes {
 protected:
  [[nodiscard]] Spec line_of(std::size_t stages) const {
    Spec spec = spec_of("c");
    spec.stages.resize(stages, spec.stages[0]);
    if (stages > 1) spec.stages[1].program = "v3";
    return spec;
  }

  // The cold program fails on its first frame. From then on the quiet one skips.
  bool runs_after_a_cold_start(std::size_t stages, std::string_view cold, std::string_view quiet) {
    bool is_cold = true;
    carriers.answer = [&](const Carriers::Called& call) {
      if (call.program.name == cold && std::exchange(is_cold, false)) return Carriers::Answer{0, Cause::failed};
      return Carriers::Answer{0, call.program.name == quiet && !is_cold ? Cause::nothing : Cause::none};
    };
    EXPECT_TRUE(put(line_of(stages)));
    run(1'500 * kMs);
    return ledger.find("c")->state == State::running;
  }

  // Whether an upgrade of the first stage passes while these programs skip.
  bool passes(const std::vector<std::string>& quiet_ones, std::size_t stages) {
    Spec spec = line_of(stages);
    carriers.answer = [&](const Carriers::Called& call) {
      return Carriers::Answer{0, std::ranges::count(quiet_ones, call.program.name) > 0 ? Cause::nothing : Cause::none};
    };
    for (const char* program : {"v1", "v2"}) {
      spec.stages[0].program = program;
      EXPECT_TRUE(put(spec));
      run(1'500 * kMs);
    }
    return ledger.find("c")->state == State::running && !ledger.find("c")->failed_change;
  }
};

TEST_F(QuietStages, ALastStageThatSkipsAsBeforePassesATrial) { EXPECT_TRUE(passes({"v3"}, 2)); }
TEST_F(QuietStages, SoDoesOneThatKeepsTheFrameFromAnUnchangedStage) { EXPECT_TRUE(passes({"v1", "v2"}, 2)); }
TEST_F(QuietStages, SoDoesOneThatSkipsWhereTheOldOneGaveResults) { EXPECT_TRUE(passes({"v2"}, 1)); }

TEST_F(QuietStages, OneThatFailsOnlyAtItsColdStartRuns) { EXPECT_TRUE(runs_after_a_cold_start(1, "v1", "v1")); }
TEST_F(QuietStages, SoDoesOneBeforeTheLast) { EXPECT_TRUE(runs_after_a_cold_start(2, "v1", "v1")); }
TEST_F(QuietStages, SoDoesOneWhoseSuccessorSkips) { EXPECT_TRUE(runs_after_a_cold_start(2, "v1", "v3")); }
TEST_F(QuietStages, ASkipDoesNotAnswerForALaterStageThatHasFailed) {
  EXPECT_TRUE(runs_after_a_cold_start(2, "v3", "v1"));
  EXPECT_THAT(untested(), testing::Contains("v3"));
}

TEST_F(Changes, AChainLeavesItsFallbackThoughItsCameraSkips) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  carriers.answer = [](const Carriers::Called&) { return Carriers::Answer{0, Cause::nothing}; };
  const NodeIndex first = edge();
  rig.at(first).paused = true;
  run(300 * kMs);
  ledger.apply({ledger::SetHealth{{{node_part(first), Condition::failed, rig.plant_time()}}}});
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  spec.protection = Protection::none;
  const ledger::Repair::Item item{.id = "c",
                                  .spec_revision = ledger.find("c")->spec_revision,
                                  .grants = std::get<std::vector<GrantPtr>>(planner.plan(spec))};
  const GrantId repair = ledger.tables().next_grant;
  apply_repair(item);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  run(kSecond);
  const ChainPtr chain = ledger.find("c");
  const auto found = std::ranges::find(chain->grants, repair, &Holding::id);
  ASSERT_NE(found, chain->grants.end());
  EXPECT_EQ(found->phase, Phase::active);
}

TEST_F(NewGrants, AFirstSpecThatFailsOnEachFrameDoesNotRunByItsSkippedPeriods) {
  sends_every = 2;
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::admitted);
}

TEST_F(NewGrants, OneSinksResultDoesNotAnswerForAnother) {
  add_display(sent_by(kCam));
  begin();
  EXPECT_EQ(upgrade_to("broken", 2 * kSecond), "v1");
  expect_drain_to_wait_for_a_sound_model();
}

TEST_F(NewGrants, ASpecThatGivesNoneOfItsSinksAResultIsTakenBack) {
  add_display(made_by(0));
  begin();
  camera = Cause::too_large;
  --spec.bytes;
  EXPECT_EQ(upgrade_to("v2", 2 * kSecond), "v1");
}

TEST_F(NewGrants, ACameraThatFailsAnywayKeepsNoOtherSinkFromANewSpec) {
  spec.other_sources = {{kPlc, 100}};
  spec.stages[0].from = {sent_by(kCam)};
  spec.sink = kCam;
  spec.other_sinks = {{.node = kPlc, .from = sent_by(kPlc)}};
  attach(kPlc, ProgramRole::sink, "c");
  std::string failing = "plc";
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == failing ? Cause::failed : Cause::none};
  };
  begin();
  EXPECT_EQ(upgrade_to("v2", 3 * kSecond), "v2");
}

// The second camera is the PLC, which is in another agent.
class TwoCameras : public Changes {
 protected:
  TwoCameras() { spec.sink = kCam; }

  Spec spec = spec_of("c");
};

TEST_F(TwoCameras, AGraphThatIsRepairedToALaterPhaseIsOnTimeOnceItRuns) {
  spec.other_sources = {{kPlc, 500}};
  spec.deadline_us = 6 * kMs;
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  const NodeIndex first = edge();
  ledger.apply({ledger::SetHealth{{{node_part(first), Condition::suspect, rig.plant_time()}}}});
  carriers.is_stalled = [first](NodeIndex node) { return node == first; };
  drain(first, 5'000);
  run(400 * kMs);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  EXPECT_TRUE(heard("c").back().is_intact);
}

TEST_F(TwoCameras, TheySwitchAtOneInstance) {
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.source = kPlc;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  expect_every_frame("c");
}

class AbortNearTheInstant : public TwoCameras, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(MsBefore, AbortNearTheInstant, testing::Values(120, 90, 40, 18, 12, 3));

TEST_P(AbortNearTheInstant, OfAMoveToAnotherCameraGivesEachCycleOneFrameAndNoneAfterItIsConfirmed) {
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.source = kPlc;
  ASSERT_TRUE(put(spec));
  const ChangeId change = ledger.find("c")->change_id();
  while (!is_on_trial(*ledger.find("c"))) run(kMs);
  run(instant_of(*ledger.find("c")) - GetParam() * kMs - rig.plant_time());
  ASSERT_FALSE(ledger.apply({ledger::Cancel{.change = change}}).refusal);
  while (ledger.find_change(change)->state != ChangeState::aborted) run(kMs);
  const std::size_t calls = carriers.calls.size();
  run(kSecond);
  for (const Carriers::Called& call : std::span(carriers.calls).subspan(calls)) ASSERT_NE(call.program.node, "plc");
  expect_every_frame("c");
  EXPECT_EQ(sent("c").back() / kPeriod - sent("c").front() / kPeriod + 1, std::ssize(sent("c")));
}

TEST_F(TwoCameras, ANewSpecWaitsForOneThatCannotBeToldToStop) {
  spec.other_sources = {{kPlc, 500}};
  spec.stages[0].min_inputs = 1;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  const auto set_second = [&](Condition condition) {
    ledger.apply({ledger::SetHealth{{{node_part(kPlc), condition, rig.plant_time()}}}});
  };
  set_second(Condition::unreachable);
  spec.other_sources.clear();
  spec.stages[0].min_inputs = 0;
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(3 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1"));
  set_second(Condition::healthy);
  run(2 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(TwoCameras, TheOldOneGoesOnWhileTheNewOneCannotHear) {
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.source = kPlc;
  ASSERT_TRUE(put(spec));
  before_news = [&] {
    if (instant_of(*ledger.find("c")) > 0) rig.fault(kPlc, {Fault::Kind::cut});
  };
  run(3 * kSecond);
  expect_every_frame("c");
  before_news = [] {};
  rig.fault(kPlc, {Fault::Kind::restore});
  run(3 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(ledger.find("c")->spec->source, kPlc);
  EXPECT_TRUE(std::ranges::all_of(heard("c"), &Carriers::Heard::is_intact));
}

TEST_F(TwoCameras, ATimedChangeWithinAFrameRatesCycleGivesThatOneFrame) {
  spec.rate = Rate::best(90'000, 160, 125);
  spec.period_us = spec.rate.period() * 125;
  for (const std::int32_t phase_us : {0, 8'000, 0}) {
    spec.release_us = phase_us;
    spec.source = spec.source == kCam ? kPlc : kCam;
    ledger.find("c")
        ? put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond + 2 * kPeriod + (phase_us > 0 ? 4 * kPeriod : 0))
        : void(put(spec));
    run(3 * kSecond);
  }
  expect_every_frame("c");
  const std::vector<Micros> turns = sent("c");
  const Cycles cycles(spec);
  EXPECT_EQ(cycles.containing(turns.back()) - cycles.containing(turns.front()) + 1, std::ssize(turns));
}

TEST_F(Changes, N2180ProgramsAreToldTheTimeBetweenFramesAndNotBetweenBookedInstances) {
  Spec spec = spec_of("c");
  spec.rate = Rate::best(10'000, 160, 125);
  spec.period_us = spec.rate.period() * 125;
  ASSERT_LT(spec.period_us, 50 * kMs);
  ASSERT_TRUE(put(spec));
  run(600 * kMs);
  carriers.delays = [](const Carriers::Sent&) { return std::vector<Micros>{}; };
  run(300 * kMs);
  using testing::Contains, testing::Each, testing::Field;
  ASSERT_THAT(carriers.heard, Contains(Field(&Carriers::Heard::cause, Cause::none)));
  ASSERT_THAT(carriers.heard, Contains(Field(&Carriers::Heard::cause, Cause::lost)));
  EXPECT_THAT(carriers.calls, Each(Field(&Carriers::Called::period_us, 100 * kMs)));
  EXPECT_THAT(carriers.heard, Each(Field(&Carriers::Heard::period_us, 100 * kMs)));
}

TEST_F(Changes, APutThatComesTooLateToBeTriedDoesNotMoveATimedChange) {
  Spec spec = spec_of("c");
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  const Micros at_us = (rig.plant_time() / kSecond + 2) * kSecond + 2 * kPeriod;
  spec.stages[0].program = "v2";
  put_at(spec, at_us);
  run(at_us - rig.plant_time() - 2 * kPeriod);
  spec.rate = Rate::best(90'000, 160, 125);
  spec.period_us = spec.rate.period() * 125;
  ASSERT_GT(Cycles(spec).first_release(0, at_us), at_us);
  ASSERT_TRUE(put(spec));
  EXPECT_EQ(timed_instant(*ledger.find("c")), at_us);
  run(kSecond);
  expect_every_frame("c");
}

TEST_F(TwoCameras, BothHaveASecondToHearThatOneOfThemGoesOnAlone) {
  spec.other_sources = {{kPlc, 500}};
  ASSERT_TRUE(put(spec));
  run(600 * kMs);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  spec.other_sources.clear();
  ASSERT_TRUE(put(spec));
  run(200 * kMs);
  EXPECT_GT(instant_of(*ledger.find("c")), rig.plant_time() + 700 * kMs);
}

TEST_F(TwoCameras, AFormerOneThatHearsLateCostsTheNextOneNoFrame) {
  spec.sink = kPlc;
  spec.stages[0].on = {kEdge1};
  for (const std::int32_t phase_us : {0, 250}) {
    spec.id = fmt::format("c{}", phase_us);
    spec.source = kCam;
    spec.release_us = 0;
    ASSERT_TRUE(put(spec));
    run(400 * kMs);
    rig.fault(kCam, {Fault::Kind::cut});
    spec.source = kPlc;
    spec.release_us = phase_us;
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    EXPECT_THAT(ledger.find(spec.id)->unconfirmed, testing::ElementsAre(kCam));
    EXPECT_TRUE(std::ranges::all_of(heard(spec.id), &Carriers::Heard::is_intact)) << phase_us;
    rig.fault(kCam, {Fault::Kind::restore});
    retire(spec.id);
    run(2 * kSecond);
  }
}

TEST_F(FullLane, ASinkWhoseAgentRestartsHearsOfNoFrameTwice) {
  rig.restart(kPlc);
  carriers.restart(kPlc);
  run(300 * kMs);
  const std::vector<Carriers::Heard> results = heard("c");
  EXPECT_GT(results.back().instance_us, rig.plant_time() - 12 * kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(results, std::greater_equal(), &Carriers::Heard::instance_us), results.end());
}

TEST_F(FullLane, ASinkHearsOfTheLastFramesBeforeARevocation) {
  ledger.apply({ledger::SetHealth{{{node_part(kEdge1), Condition::failed, rig.plant_time()}}}});
  const ledger::Repair::Item item{.id = "c",
                                  .spec_revision = ledger.find("c")->spec_revision,
                                  .revocation = make_refusal(Reason::path_failed, "there is no other place")};
  apply_repair(item);
  ASSERT_EQ(ledger.find("c")->state, State::revoked);
  run(300 * kMs);
  EXPECT_GE(heard("c").back().instance_us, sent("c").back());
}

TEST_F(FullLane, ATrialLastsUntilItsInstantAlsoIfItsFramesAreSimulated) {
  spec.attached = false;
  ASSERT_TRUE(put(spec));
  run(50 * kMs);
  const Micros at_us = instant_of(*ledger.find("c"));
  ASSERT_GT(at_us, rig.plant_time());
  run(at_us - rig.plant_time() + 3 * kPeriod);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(FullLane, ATimedUpgradeIsTriedToo) {
  spec.stages[0].program = "broken";
  put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
  run(4 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1"));
  EXPECT_EQ(ledger.find("c")->state, State::running);
  expect_every_frame("c");
}

// The timed spec was named first, so its generation is the older one.
TEST_F(FullLane, ARepairWaitsForTheInstantAtWhichAFailedTimedChangeHandsBack) {
  spec.stages[0].on.clear();
  spec.stages[0].program = "broken";
  put_at(spec, (rig.plant_time() / kSecond + 3) * kSecond);
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  for (int ms = 0; ms < 5'000 && !ledger.find("c")->failed_change; ++ms) run(kMs);
  const Chain chain = *ledger.find("c");
  const Micros back_us = std::ranges::find(chain.grants, chain.generation, &Holding::generation)->from_us;
  ASSERT_GT(back_us, rig.plant_time());
  const GrantId added = ledger.tables().next_grant;
  ledger.apply({ledger::SetHealth{{{node_part(edge()), Condition::failed, rig.plant_time()}}}});
  const ledger::Repair::Item item{
      .id = "c",
      .spec_revision = chain.spec_revision,
      .grants = std::get<std::vector<GrantPtr>>(job_pool::planner_for(ledger.tables()).plan(*chain.spec))};
  apply_repair(item);
  const Holding repair = std::ranges::max(ledger.find("c")->grants, {}, &Holding::id);
  ASSERT_EQ(repair.id, added);
  EXPECT_EQ(repair.from_us, back_us);
}

TEST_F(FullLane, ATimedUpgradeIsTriedHoweverShortlyBeforeItAnotherPutComes) {
  for (const Micros lead_us : {20 * kMs, 140 * kMs, 400 * kMs, 900 * kMs}) {
    SCOPED_TRACE(lead_us);
    const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
    spec.stages[0].program = "broken";
    put_at(spec, at_us);
    run(at_us - lead_us - rig.plant_time());
    Spec other = spec;
    ++other.stages[0].out_bytes;
    ASSERT_TRUE(put(other));
    run(lead_us + 2 * kSecond);
    ASSERT_EQ(ledger.find("c")->spec->stages[0].program, "v1");
    EXPECT_EQ(ledger.find("c")->state, State::running);
    expect_every_frame("c");
  }
}

TEST_F(FullLane, APutThatATimedChangeWouldSupersedeBeginsIfTheOldSpecFails) {
  const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
  spec.stages[0].program = "v3";
  put_at(spec, at_us);
  run(at_us - 700 * kMs - rig.plant_time());
  spec.stages[0].program = "v2";
  spec.stages[0].on = {kEdge2};
  ASSERT_TRUE(put(spec));
  run(50 * kMs);
  ledger.apply({ledger::SetHealth{{{node_part(kEdge1), Condition::suspect, rig.plant_time()}}}});
  run(400 * kMs);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(FullLane, AnEditThatWasPlannedBeforeATimedChangeKeepsItsGrants) {
  spec.stages[0].program = "v2";
  put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
  ++spec.priority;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const ledger::Decide early = lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec));
  run(3 * kSecond);
  EXPECT_TRUE(ledger.apply({early}).again);
  ASSERT_TRUE(put(spec));
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
}

TEST_F(Changes, ATimedSpecWithNothingToGoBackToRunsOnlyOnceItGivesAResult) {
  for (const char* program : {"broken", "v1"}) {
    Spec spec = spec_of(program);
    spec.stages[0].program = program;
    attach(kCam, ProgramRole::source, spec.id);
    attach(kPlc, ProgramRole::sink, spec.id);
    put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
    run(4 * kSecond);
  }
  EXPECT_EQ(ledger.find("broken")->state, State::retired);
  EXPECT_EQ(ledger.find("v1")->state, State::running);
  expect_every_frame("v1");
}

TEST_F(FullLane, ATimedChangeThatComesNearerLosesNoFrame) {
  spec.stages[0].program = "v2";
  const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
  put_at(spec, at_us);
  run(200 * kMs);
  ledger.apply({ledger::Retime{{at_us - 200 * kMs, at_us}}});
  run(4 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
  expect_every_frame("c");
}

TEST_F(FullLane, ATrialEndsThoughItsSourcesClockWasAheadWhenItHeard) {
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  before_news = [&] {
    if (instant_of(*ledger.find("c")) > 0 && rig.at(kCam).clock_us == 0) rig.at(kCam).clock_us = 60 * kSecond;
  };
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changes, ASinkMissesNoPeriodWhenTheGrantsOfAFailedTrialGo) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  spec.release_us = 0;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "broken";
  spec.release_us = kPeriod - 125;
  ASSERT_TRUE(put(spec));
  while (!ledger.find("c")->failed_change) run(kMs);
  run(200 * kMs);
  carriers.delays = [](const auto&) { return std::vector<Micros>(); };
  run(400 * kMs);
  const std::vector<Carriers::Heard> results = heard("c");
  const std::vector<Micros> turns = sent("c");
  EXPECT_GE(results.size() + 9, turns.size());
  EXPECT_TRUE(std::ranges::equal(results, std::span(turns).first(results.size()), {}, &Carriers::Heard::instance_us));
}

TEST_F(Changes, ASinkThatGetsNothingAroundAChangeOfPeriodHearsACauseForEachFrame) {
  for (int wait_ms = 0; wait_ms < 20; wait_ms += 10) {
    Spec spec = spec_of("c" + std::to_string(wait_ms));
    ASSERT_TRUE(put(spec));
    run((400 + wait_ms) * kMs);
    spec.period_us = 2 * kPeriod;
    spec.release_us = 15 * kMs;
    ASSERT_TRUE(put(spec));
    const auto delays = std::exchange(carriers.delays, [](const Carriers::Sent&) { return std::vector<Micros>(); });
    run(250 * kMs);
    carriers.delays = delays;
    run(400 * kMs);
    std::vector<Micros> told;
    for (const Carriers::Heard& result : heard(spec.id)) told.push_back(result.instance_us);
    std::vector<Micros> turns = sent(spec.id);
    EXPECT_GE(told.size() + 8, turns.size());
    turns.resize(told.size());
    for (std::size_t index = 0; index < told.size(); ++index) ASSERT_LT(std::abs(told[index] - turns[index]), kPeriod);
    EXPECT_EQ(ledger.find(spec.id)->spec->period_us, 2 * kPeriod);
  }
}

TEST_F(Changes, AnotherDeadlineLosesNoFrameThatIsHalfwayOverALink) {
  Spec spec = spec_of("c");
  spec.bytes = 30'000;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  const GrantId grant = ledger.find("c")->grants.at(0).id;
  for (int edits = 0; edits < 20; ++edits) {
    spec.deadline_us += kMs;
    ASSERT_TRUE(put(spec));
    run(11 * kMs);
  }
  EXPECT_EQ(ledger.find("c")->grants.at(0).id, grant);
  run(200 * kMs);
  expect_every_frame("c");
}

TEST_F(Changes, AFallbackCarriesANewSpecWhoseStageFailsUntilItsTrialIsAborted) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  const std::string first = ledger.plant().nodes()[ledger.find("c")->grants.at(0).grant->programs.at(0).node].id;
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" && call.program.node == first ? Cause::failed : Cause::none};
  };
  const Micros gap_us = ledger.find("c")->gap_us;
  run(2 * kSecond);
  const std::vector<Carriers::Heard> results = heard("c");
  EXPECT_LE(std::ranges::count(results, false, &Carriers::Heard::is_intact) * kPeriod, gap_us);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_TRUE(ledger.find("c")->failed_change);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2", "v1"));
}

TEST_F(Changes, AFallbacksResultsDoNotAnswerForAGraphsOwnStage) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  spec.other_sinks = {{.node = kCam}};
  attach(kCam, ProgramRole::sink, "c");
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->spec->stages[0].program, "v1");

  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  const ChainPtr chain = ledger.find("c");
  const Grant& tried = *std::ranges::find(chain->grants, chain->generation, &Holding::generation)->grant;
  const std::string first = ledger.plant().nodes()[tried.programs.at(0).node].id;
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" && call.program.node == first ? Cause::overran : Cause::none};
  };
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_TRUE(ledger.find("c")->failed_change);
  EXPECT_THAT(carriers.heard.back().programs, testing::ElementsAre("v1"));
}

TEST_F(Changes, APutSoonAfterTheFirstLosesNoFrame) {
  for (int wait_ms = 0; wait_ms < 180; wait_ms += 36) {
    Spec spec = spec_of("c" + std::to_string(wait_ms));
    ASSERT_TRUE(put(spec));
    run(wait_ms * kMs);
    spec.stages[0].program = "v2";
    while (!put(spec)) run(kMs);
    run(500 * kMs);
    expect_every_frame(spec.id);
  }
}

// --gtest_random_seed draws other ones.
TEST_F(Changes, RandomOnesOnFullLanesLoseNoFrameAndNeverShareALane) {
  enum Kind : std::uint8_t { program, size, phase, period, node, protection, kinds };
  constexpr int kCount = 1'000;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const auto below = [&](int limit) { return static_cast<std::int32_t>(random() % limit); };

  // The two lanes have ten turns in a period. Ballast takes all that the changing chains leave, and gives way only
  // to a change that needs the room.
  constexpr int kChains = 5;
  std::vector<std::string> ids;
  while (ids.size() < kChains) ASSERT_TRUE(put(spec_of(ids.emplace_back("c" + std::to_string(ids.size())))));
  std::vector<std::string> ballast;
  std::size_t ballast_made = 0;
  const auto fill = [&] {
    for (const int periods : {1, 2}) {
      for (Spec spec = spec_of("");; ++ballast_made) {
        spec.id = "b" + std::to_string(ballast_made);
        spec.period_us = periods * kPeriod;
        if (!put(spec)) break;
        ballast.push_back(spec.id);
      }
    }
  };
  const auto put_for_ballast = [&](const Spec& spec) {
    for (int retired = 0; !put(spec); ++retired) {
      if (ballast.empty() || retired == 3) return false;
      std::swap(ballast[below(std::ssize(ballast))], ballast.back());
      retire(ballast.back());
      while (!ledger.find(ballast.back())->grants.empty()) run(kMs);
      ballast.pop_back();
      if (is_on_trial(*ledger.find(spec.id))) return false;
    }
    return true;
  };
  run(300 * kMs);
  std::array<int, kinds> made{};
  std::map<std::string, std::size_t> switches;  // the most that its programs may make
  int refused = 0;
  for (int left = kCount; left > 0; run(below(20) * kMs)) {
    ASSERT_LT(refused, 50 * kCount);
    const Spec before = *ledger.find(ids[below(kChains)])->spec;
    Spec spec = before;
    const auto kind = static_cast<Kind>(below(kinds));
    if (kind == program) spec.stages[0].program = kPrograms.at(below(10) == 0 ? 3 : below(3));
    if (kind == size) spec.bytes = 200 * (1 + below(10));
    if (kind == period) spec.period_us = kPeriod * (1 + below(2));
    if (kind == period) spec.release_us.reset();
    if (kind == phase) spec.release_us = 125 * below(spec.period_us / 125);
    if (kind == node) spec.stages[0].on = std::array<std::vector<NodeIndex>, 3>{{{}, {kEdge1}, {kEdge2}}}.at(below(3));
    if (kind == protection)
      spec.protection = before.protection == Protection::none ? Protection::edge : Protection::none;
    news_takes_us = below(8) == 0 ? below(250) * kMs : below(3) * kMs;
    if (spec == before || is_on_trial(*ledger.find(spec.id))) continue;
    const bool is_admitted = put_for_ballast(spec);
    fill();
    if (!is_admitted) {
      ++refused;
      continue;
    }
    --left;
    ++made.at(kind);
    if (kind == program) switches[spec.id] += spec.stages[0].program == "broken" ? 2 : 1;
  }
  run(2 * kSecond);
  std::size_t frames = 0;
  for (const std::string& id : ids) {
    expect_every_frame(id);
    EXPECT_EQ(ledger.find(id)->state, State::running) << id;
    EXPECT_LE(programs_of(id).size(), 1 + switches[id]) << id;
    frames += heard(id).size();
  }
  expect_one_turn_on_a_lane();
  EXPECT_THAT(made, testing::Each(testing::Gt(0)));
  std::cout << frames << " frames; changes of each kind: " << testing::PrintToString(made) << "; " << refused
            << " refused\n";
}

}  // namespace
}  // namespace hollowmere::agent
