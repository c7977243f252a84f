// Faults that meet a change within a few periods. Each was once found by a rare seed (journal/simulated-changes.md).

#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, Coincidences, ::testing::Range<std::uint64_t>(0, 8));

TEST_P(Coincidences, ANewChainWaitsForAnEndThatHasJustLostTheControllers) {
  plant.breakdowns.cut_off_hall(1, 5 * kSecond);
  Spec spec = simulated_line("press", 0);
  spec.sink = plc_of(1);
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(4 * kSecond);
  EXPECT_THAT(plant.status("press")->state, ::testing::AnyOf(State::admitted, State::displaced));
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Coincidences, AFailedChangeoverCostsItsOtherChainsNoCycle) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0), Mood::failing);
  plant.admit(plant.line("press", "old"));
  Spec gauge = simulated_line("gauge", 1);
  gauge.stages[0].wcet_us = gauge.period_us * 6 / 10;
  gauge.stages[0].startup_us = 100 * kMillisecond;
  plant.admit(gauge);
  Spec saw = simulated_line("saw", 2);
  saw.stages[0].wcet_us = gauge.stages[0].wcet_us;
  plant.admit(saw);
  saw.id = "shears";

  // The gauge's two specs fit only in the same slots, and the shears only in the saw's.
  gauge.stages[0].program = "other";
  plant.stop_line(camera_of(0));
  ASSERT_FALSE(plant
                   .changeover({plant.step(plant.line("press", "new")), plant.step(gauge), ledger::Retire{"saw"},
                                plant.step(saw)})
                   .refusal);
  plant.run(kSecond);
  plant.start_line(camera_of(0));
  plant.run(6 * kSecond);
  EXPECT_TRUE(plant.status("gauge")->failed_change);
  EXPECT_EQ(missed("gauge"), 0);
}

TEST_P(Coincidences, ASinkHearsOfEachFrameWhenAnotherCameraGivesTheChainBack) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.period_us *= 2;
  spec.release_us = 18'000;
  spec.deadline_us = 27'000;
  plant.admit(spec);
  spec = plant.line("press", "new");
  spec.source = camera_of(2);
  spec.release_us = 15'000;
  ASSERT_FALSE(plant.put(spec).refusal);
  await_instant("press");
  plant.run(plant.status("press")->grants.back().until_us - plant.record.plant_now() - shift());
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(3 * kSecond);
  expect_each_frame_heard("press");
}

TEST_P(Coincidences, ASinkHearsOfTheFramesOfASlowerSpecThatIsCancelledAtItsInstant) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  plant.admit(plant.line("press", "old"));
  Spec spec = plant.line("press", "new");
  spec.source = camera_of(2);
  spec.period_us *= 2;
  spec.bytes = 60'000;
  spec.deadline_us = 100'000;
  const ChangeId change = plant.put(spec).changes.at(0);
  await_instant("press");
  plant.run(plant.status("press")->grants.back().until_us - plant.record.plant_now() - 80 * kMillisecond - shift());
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(kSecond);
  expect_each_frame_heard("press");
}

TEST_P(Coincidences, ASinkHearsOfAFirstFrameThatIsLostJustAfterARetire) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  plant.admit(plant.line("press", "old"));
  Spec spec = plant.line("press", "new");
  spec.release_us = 5'000;
  ASSERT_FALSE(plant.put(spec).refusal);
  await_instant("press");
  const Micros first_us = plant.status("press")->grants.back().until_us + *spec.release_us;
  plant.run(first_us - 15 * kMillisecond - plant.record.plant_now());
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(kSecond);
  EXPECT_EQ(plant.agents.programs.log_of("press").sent.back().instance_us, first_us);
  EXPECT_EQ(plant.agents.programs.log_of("press").heard.back().instance_us, first_us);
}

TEST_P(Coincidences, ASinkHearsOfAnotherCamerasFrameBetweenTwoOfTheOldOnes) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.period_us *= 2;
  spec.release_us = 25'000;
  plant.admit(spec);
  spec = plant.line("press", "new");
  spec.source = camera_of(2);
  spec.bytes = 35'000;
  spec.stages.resize(3, spec.stages[0]);
  spec.release_us = 19'000;
  const ChangeId change = plant.put(spec).changes.at(0);
  await_instant("press");
  plant.run(plant.status("press")->grants.back().until_us - plant.record.plant_now() - 130 * kMillisecond);
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(kSecond);
  expect_each_frame_heard("press");
}

TEST_P(Coincidences, TheGapOfAProtectedSpecCoversTheLastFramesOfAQuickerOne) {
  Spec spec = simulated_line("press", 1);
  spec.period_us /= 2;
  plant.admit(spec);
  const std::int32_t old_period_us = std::exchange(spec.period_us, 4 * spec.period_us);
  spec.source = camera_of(0);
  spec.stages.clear();
  spec.protection = Protection::edge;
  plant.admit(spec);
  const Micros gap_us = plant.status("press")->gap_us;
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(2 * kSecond);
  EXPECT_LE(missed("press") * old_period_us, gap_us);
}

TEST_P(Coincidences, AFormerSinkMissesNothingIfATimedChangeOvertakesAMoveWithNoController) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(1);
  plant.admit(spec);
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "new"))}, plant.instant_in(2 * kSecond)).refusal);
  ASSERT_FALSE(plant.put(plant.line("press", "old")).refusal);
  await_instant("press");
  plant.run(80 * kMillisecond);
  pause_controllers(2 * kSecond);
  plant.run(5 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"new"});
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ADrainLosesNoFrameOfACameraThatIsCutOffAsItEnds) {
  plant.start_model("old", edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.deadline_us = 16 * kMillisecond;
  plant.admit(spec);
  const GrantId first = plant.status("press")->grants.front().id;
  // The other node is busy at that phase, so the camera's turn has to move.
  spec = simulated_line("gauge", 2);
  spec.release_us = plant.status("press")->grants.front().grant->release_us;
  spec.stages[0].wcet_us = 12 * kMillisecond;
  spec.deadline_us = 20 * kMillisecond;
  plant.admit(spec);
  plant.start_model("old", edge_of(2));
  // The source's report of the new grant is on its way into the log, and the news of the old one's end misses it.
  plant.record.on_revision.emplace_back([&](const auto& change) {
    const Holding& old = change.after->grants.back();
    if (old.id == first && old.phase == Phase::draining) plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  });
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(1))}, Mode::draining}}});
  EXPECT_EQ(plant.hears("press", 3 * kSecond), Words{"old"});
  EXPECT_FALSE(plant.breakdowns.present().empty());
}

TEST_P(Coincidences, AFormerSinkMissesNothingIfItsSourceHearsLateOfASimulatedSpec) {
  plant.start_model("old", edge_of(1));
  Spec spec = plant.line("press", "old", 1);
  spec.period_us *= 2;
  spec.release_us = 24'000;
  plant.admit(spec);
  spec.attached = false;
  spec.stages.clear();
  spec.sink = plc_of(0);
  spec.release_us = 33'000;
  bool is_named = false;
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (change.after->grants.back().until_us != 0 && !std::exchange(is_named, true))
      plant.world.after(0, [&] { plant.breakdowns.cut_off_hall(1, 260 * kMillisecond + shift()); });
  });
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ASourceDoesNotStopOnItsNeighboursWordForASimulatedSpec) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  cut_off_when_armed(switch_of(0));
  Spec local = simulated_line("press", 0);
  local.stages.clear();  // so that no neighbour knows of it
  ASSERT_FALSE(plant.put(local).refusal);
  plant.run(kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_FALSE(plant.status("press")->spec->attached);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, NorForARealSpecThatPassesNoNeighbour) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  cut_off_when_armed(switch_of(0));
  Spec local = plant.line("press", "");
  local.stages.clear();
  ASSERT_FALSE(plant.put(local).refusal);
  EXPECT_EQ(plant.hears("press", 2 * kSecond), Words{"old"});
}

TEST_P(Coincidences, MovesThatSupersedeEachOtherOnSlowDisksLoseNoCycle) {
  constexpr std::uint32_t kMoves = 5;
  Spec spec = simulated_line("press", 0);
  plant.admit(spec);
  set_sync_time(300 * kMillisecond);
  for (std::uint32_t move = 1; move <= kMoves; ++move) {
    spec.stages[0].on = {edge_of(move % 3)};
    ASSERT_FALSE(plant.put(spec).refusal);
    plant.run(60 * kMillisecond);  // so the next put follows this one's start in the log
  }
  set_sync_time(300);
  plant.run(4 * kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ARetireOfARevokedChainNamesASourceThatMayStillRun) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  plant.breakdowns.inflict(Kind::pause, switch_of(0));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("press")->state, State::revoked);
  ASSERT_FALSE(plant.retire("press").refusal);
  EXPECT_EQ(plant.status("press")->unconfirmed, std::vector{camera_of(0)});
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_THAT(plant.status("press")->unconfirmed, ::testing::IsEmpty());
}

TEST_P(Coincidences, ARetireNamesASourceThatHasJustMissedItsChainsRevocation) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (change.after->grants.empty()) plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  });
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  ASSERT_TRUE(plant.world.run_until(2 * kSecond, [&] { return plant.status("press")->over(); }));
  ASSERT_FALSE(plant.retire("press").refusal);
  EXPECT_EQ(plant.status("press")->unconfirmed, std::vector{camera_of(0)});
}

TEST_P(Coincidences, AChangeoverOfOneStepInterruptsItsChain) {
  Spec spec = simulated_line("press", 0);
  spec.stages[0].wcet_us = spec.period_us * 8 / 10;
  plant.admit(spec);
  spec.period_us *= 2;
  ledger::Put step = plant.step(spec);
  step.interrupt = true;
  ASSERT_FALSE(plant.changeover({step}).refusal);
  plant.run(kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

// The correction aborts the add, so the chain has never been in force, as after a cancel.
TEST_P(Coincidences, ANewChainThatIsCorrectedOnTrialIsDueOnlyOnceItRuns) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  plant.stop_line(camera_of(0));
  const ChangeId add =
      plant.changeover({plant.step(plant.line("press", "old"))}, plant.instant_in(2 * kSecond)).changes.at(0);
  plant.run(3 * kSecond + shift());
  ASSERT_EQ(plant.state_of(add), ChangeState::trial);
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

// It has the frames until the switch, and a cancel takes the chain back to it.
TEST_P(Coincidences, AStatusNamesWhatWouldStopAnOldSpecThatHasOnlyJustBegun) {
  for (const NodeIndex cell : {0, 1, 2}) plant.start_model("old", edge_of(cell));
  const auto protected_line = [&](NodeIndex cell) {
    Spec spec = plant.line("press", "old", cell);
    spec.protection = Protection::edge;
    return spec;
  };
  ASSERT_FALSE(plant.put(protected_line(0)).refusal);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.status("press")->from_us != 0; }));
  ASSERT_FALSE(plant.put(protected_line(1)).refusal);
  ASSERT_NE(plant.status("press")->immediate(), nullptr);
  EXPECT_THAT(plant.status("press")->exposed, ::testing::Contains(node_part(camera_of(0))));
}

}  // namespace
}  // namespace hollowmere::simulation
