// The rules of a change, each as a short story on a whole cluster.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

using Words = Script::Words;

class Changes : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  // It leaves no room on that edge node for another chain.
  [[nodiscard]] Spec lane_filler(std::string id, std::string model, NodeIndex cell) const {
    Spec spec = plant.line(std::move(id), std::move(model), cell);
    spec.stages[0].wcet_us = spec.period_us * 9 / 10;
    spec.stages[0].on = {edge_of(cell)};
    return spec;
  }

  // The press runs the model "old" in the first cell, where "new" is ready too.
  void run_press(Mood of_new_model = Mood::well) {
    plant.start_model("old", edge_of(0));
    plant.start_model("new", edge_of(0), of_new_model);
    plant.admit(plant.line("press", "old"));
  }

  static ChangeId id_in(const controller::Reply& reply) {
    if (reply.refusal) throw Violation(reply.refusal->message);
    return reply.changes.at(0);
  }

  // The press gets the model "new" and the gauge a broken one, while the gauge's line is stopped.
  ChangeId change_two_lines() {
    run_press();
    plant.start_model("old", edge_of(1));
    plant.start_model("bad", edge_of(1), Mood::failing);
    plant.admit(plant.line("gauge", "old", 1));
    plant.stop_line(camera_of(1));
    return id_in(plant.changeover({plant.step(plant.line("press", "new")), plant.step(plant.line("gauge", "bad", 1))}));
  }

  Script plant{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Changes, ::testing::Values(1, 2, 3));

TEST_P(Changes, ASoundModelTakesOverAtOneFrame) {
  run_press();
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"old", "new"}));
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Changes, ABrokenModelIsTakenBack) {
  run_press(Mood::failing);
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  EXPECT_TRUE(plant.status("press")->failed_change);
}

TEST_P(Changes, AChangeoverGoesBackWholeHoweverLongItsLineWasStopped) {
  for (const NodeIndex cell : {0, 1}) plant.start_model("old", edge_of(cell));
  plant.start_model("new", edge_of(0), Mood::failing);
  plant.admit(lane_filler("gauge", "old", 1));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(0));
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "new")), ledger::Retire{"gauge"}}).refusal);
  plant.run(6 * kSecond);
  plant.put(lane_filler("newcomer", "old", 1));

  plant.start_line(camera_of(0));
  plant.run(6 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  EXPECT_EQ(plant.hears("gauge", kSecond), Words{"old"});
}

TEST_P(Changes, ARetireIsSaidToBeDoneOnlyOnceItsSourceHasStopped) {
  run_press();
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "new"))}, plant.instant_in(4 * kSecond)).refusal);
  plant.run(kSecond);
  plant.breakdowns.cut_off_hall(0, 10 * kSecond);
  plant.run(kSecond);

  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(5 * kSecond);
  EXPECT_EQ(plant.status("press")->unconfirmed, std::vector{camera_of(0)});
  EXPECT_FALSE(plant.status("press")->grants.empty());

  ASSERT_TRUE(plant.world.run_until(5 * kSecond, [&] { return plant.status("press")->unconfirmed.empty(); }));
  plant.run(100 * kMillisecond);
  EXPECT_THAT(plant.hears("press", kSecond), ::testing::IsSubsetOf({"lost", "no_grant"}));
}

TEST_P(Changes, AColdCameraDoesNotPassTheBrokenModelBehindIt) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1), Mood::failing);
  Spec spec = plant.line("press", "old");
  plant.admit(spec);

  spec.other_sources = {{camera_of(1), spec.bytes}};
  spec.stages.push_back(plant.line("", "new").stages[0]);
  for (const NodeIndex cell : {0, 1}) {
    spec.stages[cell].name = spec.stages[cell].program;
    spec.stages[cell].from = {sent_by(camera_of(cell))};
  }
  spec.sink_from = made_by(0);
  spec.other_sinks = {{plc_of(1), made_by(1)}};
  plant.set_program("press", camera_of(1), {1, Mood::failing});
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(3 * kSecond);

  plant.set_program("press", camera_of(1), {1, Mood::well});
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond, plc_of(0)), Words{"old"});
  EXPECT_EQ(plant.hears("press", kSecond, plc_of(1)), Words{});
  EXPECT_TRUE(plant.status("press")->failed_change);
}

TEST_P(Changes, AModelThatCrashesIsTakenBack) {
  run_press(Mood::crashing);
  const ChangeId change = id_in(plant.put(plant.line("press", "new")));
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

TEST_P(Changes, AModelThatHangsIsTakenBack) {
  run_press(Mood::hung);
  const ChangeId change = id_in(plant.put(plant.line("press", "new")));
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

TEST_P(Changes, AStoppedLineAndItsLateCameraKeepATrialOpenUntilAnOperatorCommits) {
  run_press();
  plant.stop_line(camera_of(0));
  const ChangeId change = id_in(plant.put(plant.line("press", "new")));
  for (const Mood mood : {Mood::overrunning, Mood::well, Mood::hung, Mood::well}) {
    plant.set_program("press", camera_of(0), {1, mood});
    plant.run(3 * kSecond);
  }
  EXPECT_EQ(plant.state_of(change), ChangeState::trial);
  EXPECT_EQ(untested_names(*plant.status("press"), *plant.plant), Words{"new"});

  ASSERT_FALSE(plant.commit(change).refusal);
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
  plant.start_line(camera_of(0));
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"nothing", "new"}));
}

TEST_P(Changes, ALineThatStartsWithinAMinuteTakesItsChangeoverBack) {
  const ChangeId change = change_two_lines();
  EXPECT_EQ(plant.hears("press", 55 * kSecond), (Words{"old", "new"}));
  plant.start_line(camera_of(1));
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"new", "old"}));
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
}

TEST_P(Changes, AfterAMinuteOnlyACancelTakesAWorkingLineBack) {
  const ChangeId change = change_two_lines();
  plant.run(62 * kSecond);
  plant.start_line(camera_of(1));
  EXPECT_EQ(plant.hears("press", 5 * kSecond), Words{"new"});
  EXPECT_EQ(plant.state_of(change), ChangeState::trial);

  ASSERT_FALSE(plant.cancel(change).refusal);
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"new", "old"}));
  EXPECT_EQ(plant.hears("gauge", kSecond), Words{"old"});
}

TEST_P(Changes, APutOnAPartOfAnOpenChangeIsRefusedAndARetireHolds) {
  const ChangeId change = change_two_lines();
  const controller::Reply reply = plant.put(plant.line("press", "old"));
  ASSERT_TRUE(reply.refusal);
  EXPECT_THAT(reply.refusal->message, ::testing::HasSubstr(fmt::format("change {}", change)));

  ASSERT_FALSE(plant.retire("press").refusal);
  plant.start_line(camera_of(1));
  plant.run(kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_EQ(plant.hears("press", kSecond), Words{});
}

TEST_P(Changes, ACorrectedChangeoverIsKeptWhole) {
  const ChangeId first = change_two_lines();
  plant.start_model("new", edge_of(1));
  plant.run(kSecond);
  const ledger::Put same{plant.status("press")->spec};
  const ChangeId second = id_in(plant.changeover({same, plant.step(plant.line("gauge", "new", 1))}));
  EXPECT_EQ(plant.hears("press", kSecond), Words{"new"});
  plant.start_line(camera_of(1));
  EXPECT_EQ(plant.hears("gauge", kSecond), (Words{"nothing", "new"}));
  EXPECT_EQ(plant.state_of(first), ChangeState::aborted);
  EXPECT_EQ(plant.state_of(second), ChangeState::committed);
}

TEST_P(Changes, ACorrectedChangeoverThatFailsGoesBackWhole) {
  change_two_lines();
  plant.start_model("worse", edge_of(1), Mood::overrunning);
  plant.run(kSecond);
  const ledger::Put same{plant.status("press")->spec};
  id_in(plant.changeover({same, plant.step(plant.line("gauge", "worse", 1))}));
  plant.run(kSecond);
  plant.start_line(camera_of(1));
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"new", "old"}));
  EXPECT_EQ(plant.hears("gauge", kSecond), Words{"old"});
}

TEST_P(Changes, ACancelIsNotDoneWhileItsSourceIsCutOff) {
  run_press();
  const ChangeId change =
      id_in(plant.changeover({plant.step(plant.line("press", "new"))}, plant.instant_in(4 * kSecond)));
  plant.run(kSecond);
  plant.breakdowns.cut_off_hall(0, 6 * kSecond);
  plant.run(kSecond);
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborting);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

TEST_P(Changes, ATimedChangeIsMadeWithItsCameraOffAndTriedLater) {
  run_press(Mood::failing);
  plant.set_program("press", camera_of(0), {});
  const ChangeId change =
      id_in(plant.changeover({plant.step(plant.line("press", "new"))}, plant.instant_in(2 * kSecond)));
  plant.run(6 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::trial);
  plant.set_program("press", camera_of(0), {1});
  plant.run(kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

TEST_P(Changes, ATimedChangeTakesOnlyItsOwnChainOutOfAChangeoverWithNoWayBack) {
  run_press();
  plant.start_model("next", edge_of(0));
  for (const char* model : {"old", "new"}) plant.start_model(model, edge_of(1));
  plant.admit(lane_filler("gauge", "old", 1));
  id_in(plant.changeover({plant.step(plant.line("press", "next"))}, plant.instant_in(3 * kSecond)));
  plant.stop_line(camera_of(1));
  Spec slower = lane_filler("gauge", "new", 1);
  slower.period_us *= 2;
  ledger::Put interruption = plant.step(slower);
  interruption.interrupt = true;
  const ChangeId change = id_in(plant.changeover({plant.step(plant.line("press", "new")), interruption}));

  EXPECT_EQ(plant.hears("press", 4 * kSecond), (Words{"old", "new", "next"}));
  EXPECT_EQ(plant.state_of(change), ChangeState::trial);
  plant.start_line(camera_of(1));
  EXPECT_EQ(plant.hears("gauge", kSecond), (Words{"nothing", "new"}));
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
}

TEST_P(Changes, ATimedChangeWaitsForTheFrameOfARateThatWasPutAfterIt) {
  run_press();
  const Instant at = plant.instant_in(3 * kSecond);
  id_in(plant.changeover({plant.step(plant.line("press", "new"))}, at));
  plant.run(kSecond);
  Spec spec = plant.line("press", "old");
  const Timing& timing = plant.plant->timing();
  spec.rate = Rate::best(29'970, timing.slots(), timing.slot_us);
  spec.period_us = spec.rate.period() * timing.slot_us;
  spec.deadline_us *= 2;
  plant.admit(spec);
  EXPECT_EQ(plant.status("press")->grants.front().until_us, Cycles(spec).first_release(0, at.plant_us));
  EXPECT_EQ(plant.hears("press", 3 * kSecond), (Words{"old", "new"}));
}

TEST_P(Changes, TheOldSpecIsRepairedDuringATrial) {
  plant.start_model("old", edge_of(1));
  plant.start_model("new", edge_of(0), Mood::failing);
  plant.admit(plant.line("press", "old"));
  plant.start_model("old", edge_of(2));
  plant.stop_line(camera_of(0));
  id_in(plant.put(plant.line("press", "new")));
  plant.run(kSecond);
  plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(1));
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"nothing", "failed", "old"}));
}

TEST_P(Changes, ADrainEndsOnAStoppedLineAndSaysWhatIsUntested) {
  run_press();
  plant.start_model("old", edge_of(1));
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("press")->grants.size(), 1);
  EXPECT_EQ(plant.status("press")->grants[0].grant->programs.at(0).node, edge_of(1));
  EXPECT_EQ(untested_names(*plant.status("press"), *plant.plant), Words{"old"});
}

TEST(EarlyCommit, N2440AFurtherPutLeavesTheDutyWithTheSinkThatStillGetsTheFrames) {
  Script plant;
  plant.start_model("m", edge_of(0));
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 100'000;
  plant.admit(spec);
  plant.run(500 * kMillisecond);
  spec.sink = plc_of(1);
  plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    const Candidate* own = change.after->immediate();
    if (own != nullptr && own->from_us != 0 && plant.breakdowns.all().empty())
      plant.breakdowns.inflict(Breakdowns::Kind::cut_management, switch_of(0));
  });
  const ChangeId move = plant.put(spec).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(move) == ChangeState::trial; }));
  ASSERT_FALSE(plant.commit(move).refusal);
  spec.stages[0].out_bytes += 1'000;
  ASSERT_FALSE(plant.put(spec).refusal);
  EXPECT_EQ(plant.status("c")->duty->sink, plc_of(0));
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("c")->duty->sink, plc_of(1));
}

}  // namespace
}  // namespace hollowmere::simulation
