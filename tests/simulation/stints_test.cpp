// A device with two hosts is served once in each cycle, and in order, however it passes from one to the other.

#include <gmock/gmock.h>

#include "model/hosted.h"
#include "simulation/two_hosts.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

class Stints : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CameraToo, Stints, ::testing::Bool());

TEST_P(Stints, ARepairTakesTheDevicesFromAHostThatIsAlive) {
  TwoHosts plant(GetParam());
  plant.start();
  plant.cut_cable(plant.former);
  plant.run(2 * kSecond);
  ASSERT_NE(plant.plcs_host(), plant.former);
  plant.expect_each_cycle_once();
}

TEST_P(Stints, AnAlarmThatEndsWhileTheRepairLoadsGivesThemBack) {
  for (Micros cut_us = 60 * kMillisecond; cut_us <= 300 * kMillisecond; cut_us += 40 * kMillisecond) {
    SCOPED_TRACE(cut_us);
    TwoHosts plant(GetParam());
    plant.spec.stages[0].startup_us = 400'000;
    plant.start();
    plant.cut_cable(plant.former);
    plant.run(cut_us);
    plant.breakdowns.heal();
    plant.run(2 * kSecond);
    plant.expect_each_cycle_once();
  }
}

TEST(EarlyCommit, N2842ASimulatedSinksDutyStaysWithTheHostThatStillGetsTheFrames) {
  TwoHosts plant(false);
  plant.spec.attached = false;
  plant.spec.stages[0].on = {edge_of(2)};
  plant.start();
  plant.set_mode(plant.former, Mode::cordoned);
  plant.spec.bytes += 20'000;
  plant.spec.period_us *= 2;
  plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    const Candidate* own = change.after->immediate();
    if (own != nullptr && own->from_us != 0 && plant.breakdowns.all().empty())
      plant.breakdowns.inflict(TwoHosts::Kind::cut_management, edge_of(2));
  });
  const ChangeId move = plant.put(plant.spec).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(move) == ChangeState::trial; }));
  ASSERT_FALSE(plant.commit(move).refusal);
  EXPECT_EQ(sink_host(*plant.status("c")->duty), plant.former);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_EQ(sink_host(*plant.status("c")->duty), plant.spare());
}

// The PLC's stint waits for the new camera to confirm its instant.
TEST(AnotherCameraAndHost, N2054TheSwitchLosesNoCycle) {
  TwoHosts plant(false, 100'000);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.spec.deadline_us = 300'000;
  plant.start();
  plant.set_mode(plant.former, Mode::cordoned);
  plant.spec.source = camera_of(1);
  const ChangeId change = plant.put(plant.spec).changes.at(0);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
  EXPECT_NE(plant.plcs_host(), plant.former);
  EXPECT_THAT(plant.heard(), ::testing::Each(::testing::Field(&Programs::Frame::cause, attachment::Cause::none)));
  plant.expect_each_cycle_once();
}

TEST(AnotherCameraAndHost, N2054TheOldOnesServeThePlcWhileTheNewCameraHearsNothing) {
  TwoHosts plant(false, 100'000);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.spec.deadline_us = 300'000;
  plant.start();
  plant.set_mode(plant.former, Mode::cordoned);
  plant.spec.source = camera_of(1);
  plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    const Candidate* own = change.after->immediate();
    if (own != nullptr && own->awaits_new_sources && plant.breakdowns.all().empty())
      plant.breakdowns.inflict(TwoHosts::Kind::pause, camera_of(1));
  });
  ASSERT_FALSE(plant.put(plant.spec).refusal);
  plant.run(850 * kMillisecond);  // until just before the camera is found to have failed
  ASSERT_GT(plant.heard().back().instance_us, plant.status("c")->immediate()->from_us);
  EXPECT_THAT(plant.heard(), ::testing::Each(::testing::Field(&Programs::Frame::cause, attachment::Cause::none)));
  plant.expect_each_cycle_once();
}

TEST_P(Stints, AHostThatWakesFromAPauseRepeatsNothing) {
  for (Micros pause_us = 60 * kMillisecond; pause_us <= 900 * kMillisecond; pause_us += pause_us / 6) {
    SCOPED_TRACE(pause_us);
    TwoHosts plant(GetParam());
    plant.start();
    plant.breakdowns.inflict(TwoHosts::Kind::pause, plant.former);
    plant.run(pause_us);
    plant.breakdowns.heal();
    plant.run(kSecond);
    plant.expect_no_cycle_twice();
  }
}

TEST_P(Stints, N2800TheNextHostCountsTheWordsThatAPausedOneHasLeftOut) {
  std::uint32_t skipped = 0;
  for (Micros pause_us = 60 * kMillisecond; pause_us <= 400 * kMillisecond; pause_us += 20 * kMillisecond) {
    SCOPED_TRACE(pause_us);
    TwoHosts plant(GetParam());
    plant.start();
    plant.breakdowns.inflict(TwoHosts::Kind::pause, plant.former);
    plant.run(pause_us);
    plant.breakdowns.heal();
    plant.run(kSecond);
    const TwoHosts::Frames heard = plant.heard();
    for (std::size_t next = 1; next < heard.size(); ++next) {
      const Micros period_us = plant.spec.period_us;
      EXPECT_EQ(heard[next].skipped, heard[next].instance_us / period_us - heard[next - 1].instance_us / period_us - 1);
      EXPECT_FALSE(heard[next].skipped > 0 && heard[next].may_have_skipped);
      skipped += heard[next].skipped;
    }
  }
  EXPECT_GT(skipped, 0U);
}

TEST_P(Stints, N2800TheSinkIsInDoubtAfterADeadHostButNotAfterADrainedOne) {
  for (const bool dies : {false, true}) {
    TwoHosts plant(GetParam());
    plant.start();
    dies ? void(plant.breakdowns.inflict(TwoHosts::Kind::kill, plant.former))
         : plant.set_mode(plant.former, Mode::draining);
    plant.run(3 * kSecond);
    ASSERT_EQ(plant.heard().back().agent, plant.spare());
    // Its first word is in doubt in any case.
    EXPECT_EQ(std::ranges::count_if(plant.heard(), &Programs::Frame::may_have_skipped), dies ? 2 : 1);
  }
}

TEST_P(Stints, AHostThatWakesWithNoControllerGoesOn) {
  TwoHosts plant(GetParam());
  plant.start();
  for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  plant.breakdowns.inflict(TwoHosts::Kind::pause, plant.former);
  plant.run(150 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(500 * kMillisecond);
  plant.expect_each_cycle_once();
}

TEST_P(Stints, AGraphGetsItsSinkBackOnTheOtherHost) {
  TwoHosts plant(GetParam());
  plant.spec.source = camera_of(2);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.spec.other_sinks = {{plc_of(2), made_by(0)}};
  plant.start();
  plant.set_mode(edge_of(0), Mode::cordoned);
  plant.set_mode(edge_of(1), Mode::cordoned);
  plant.cut_cable(plant.former);
  plant.run(2 * kSecond);
  ASSERT_THAT(plant.status("c")->without, ::testing::ElementsAre(plc_of(0)));
  plant.set_mode(plant.spare(), Mode{});
  plant.run(3 * kSecond);
  ASSERT_THAT(plant.status("c")->without, ::testing::IsEmpty());
  plant.expect_each_cycle_once();
}

TEST_P(Stints, ADrainDuringAChangeLosesNothing) {
  for (Micros wait_us = 0; wait_us <= 300 * kMillisecond; wait_us += 30 * kMillisecond) {
    SCOPED_TRACE(wait_us);
    TwoHosts plant(GetParam());
    plant.start();
    plant.stop_line(camera_of(0));  // so that the trial lasts
    plant.spec.stages[0].out_bytes += 1'000;
    ASSERT_FALSE(plant.put(plant.spec).refusal);
    plant.run(wait_us);
    plant.set_mode(plant.former, Mode::draining);
    plant.run(kSecond);
    plant.start_line(camera_of(0));
    plant.run(kSecond);
    ASSERT_NE(plant.plcs_host(), plant.former);
    plant.expect_each_cycle_once();
    EXPECT_THAT(plant.heard(),
                ::testing::Each(::testing::Field(
                    &Programs::Frame::cause, ::testing::AnyOf(attachment::Cause::none, attachment::Cause::nothing))));
  }
}

TEST_P(Stints, ACancelJustBeforeTheInstantLosesNothing) {
  for (Micros wait_us = 10 * kMillisecond; wait_us <= 130 * kMillisecond; wait_us += 20 * kMillisecond) {
    SCOPED_TRACE(wait_us);
    TwoHosts plant(GetParam());
    plant.start();
    plant.set_mode(plant.former, Mode::cordoned);
    plant.spec.stages[0].out_bytes += 1'000;
    const ChangeId change = plant.put(plant.spec).changes.at(0);
    ASSERT_NE(plant.plcs_host(), plant.former);
    plant.run(wait_us);
    ASSERT_FALSE(plant.cancel(change).refusal);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    plant.expect_each_cycle_once();
  }
}

// The stall is too short to be a fault, but lasts beyond the next host's first turn.
TEST(StallAtAHandover, N2610TheCameraHasEachTurnInOrder) {
  for (Micros before_us = 25 * kMillisecond; before_us <= 50 * kMillisecond; before_us += 5 * kMillisecond) {
    SCOPED_TRACE(before_us);
    TwoHosts plant(true);
    plant.start();
    plant.set_mode(plant.former, Mode::draining);
    const auto cameras_handover_us = [&] {
      Micros at_us = 0;
      for (const Stint& stint : plant.status("c")->stints) {
        if (stint.end.is_source && stint.host != plant.former) at_us = stint.from_us;
      }
      return at_us;
    };
    ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return cameras_handover_us() != 0; }));
    plant.run(cameras_handover_us() - before_us - plant.record.tables().time_us);
    plant.breakdowns.inflict(TwoHosts::Kind::pause, plant.former);
    plant.run(32 * kMillisecond);
    plant.breakdowns.heal();
    plant.run(kSecond);
    EXPECT_THAT(plant.jumps_in(plant.sent()), ::testing::IsEmpty());
  }
}

// What the PLC hears after that agent has lost the controllers, just as they name the instant of a drain.
Script::Words drain_unheard_by(bool is_the_cameras_host) {
  TwoHosts plant(false);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.start();
  plant.set_mode(plant.former, Mode::draining);
  const auto has_instant = [&] { return plant.status("c")->grants.back().phase == Phase::draining; };
  EXPECT_TRUE(plant.world.run_until(kSecond, has_instant));
  plant.breakdowns.inflict(TwoHosts::Kind::cut_management, is_the_cameras_host ? edge_of(2) : plant.spare());
  Script::Words words = plant.hears("c", 2 * kSecond);
  plant.expect_each_cycle_once();
  return words;
}

TEST(UnheardDrain, LosesNothingAtThePlcsNextHost) { EXPECT_EQ(drain_unheard_by(false), Script::Words{"m"}); }

TEST(UnheardDrain, ReachesTheCamerasHostThroughItsNeighbours) { EXPECT_EQ(drain_unheard_by(true), Script::Words{"m"}); }

TEST_P(Stints, AnInterruptionPassesThemOnToo) {
  for (const std::int32_t phase_us : {0, 5'000, 10'000, 15'000}) {
    SCOPED_TRACE(phase_us);
    TwoHosts plant(GetParam());
    plant.spec.stages[0].on = {edge_of(2)};
    plant.spec.stages[0].wcet_us = 15'000;  // so that no second one fits
    plant.spec.release_us = 7'000;
    plant.start_model("n", edge_of(2));
    plant.start();
    plant.set_mode(plant.former, Mode::cordoned);
    plant.run(plant.spec.period_us - plant.record.plant_now() % plant.spec.period_us + kMillisecond);
    plant.spec.stages[0].wcet_us += 1'000;
    plant.spec.stages[0].program = "n";
    plant.spec.stages[0].startup_us = 40'000;
    plant.spec.release_us = phase_us;
    ledger::Put put = plant.step(plant.spec);
    put.interrupt = true;
    ASSERT_FALSE(plant.changeover({put, plant.step(plant.line("other", "m", 1))}).refusal);
    plant.run(kSecond);
    ASSERT_NE(plant.plcs_host(), plant.former);
    plant.expect_no_cycle_twice();
  }
}

TEST_P(Stints, ADrainWaitsForTheLastResultOfAFrameRate) {
  for (Micros wait_us = 0; wait_us < kSecond; wait_us += 250 * kMillisecond) {
    TwoHosts plant(GetParam());
    const Timing& timing = plant.plant->timing();
    plant.spec.rate = Rate::best(24'000, timing.hyperperiod_us / timing.slot_us, timing.slot_us);
    plant.spec.period_us = plant.spec.rate.period() * timing.slot_us;
    plant.start();
    plant.run(wait_us);
    plant.set_mode(plant.former, Mode::draining);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"}) << wait_us;
    EXPECT_NE(plant.plcs_host(), plant.former);
  }
}

TEST_P(Stints, AChainThatHasYetToRunTellsItsSinkOfEachFrame) {
  for (Micros wait_us = 20 * kMillisecond; wait_us <= 220 * kMillisecond; wait_us += 40 * kMillisecond) {
    SCOPED_TRACE(wait_us);
    TwoHosts plant(GetParam());
    ASSERT_FALSE(plant.put(plant.spec).refusal);
    plant.run(wait_us);
    plant.cut_cable(plant.plcs_host());
    plant.run(2 * kSecond);
    plant.expect_each_cycle_once();
    EXPECT_LE(plant.heard().front().instance_us / plant.spec.period_us,
              plant.sent().front().instance_us / plant.spec.period_us);
  }
}

TEST_P(Stints, TheCountsHaveTheMissesThatThePlcHad) {
  for (const auto kind : {TwoHosts::Kind::silence_link, TwoHosts::Kind::pause}) {
    TwoHosts plant(GetParam());
    plant.spec.deadline_us = 400'000;
    plant.start();
    plant.breakdowns.inflict(kind, plant.former, plant.plant->ports(plant.former).front().link);
    plant.run(kSecond);
    plant.breakdowns.heal();
    plant.run(2 * kSecond);
    const TwoHosts::Frames heard = plant.heard();
    const std::int64_t cycles =
        heard.back().instance_us / plant.spec.period_us - heard.front().instance_us / plant.spec.period_us + 1;
    std::uint64_t missed = 0;
    for (const Delivery& row : plant.agents.deliveries()) missed += row.cycles() - row.on_time;
    EXPECT_EQ(missed, cycles - std::ranges::count(heard, attachment::Cause::none, &Programs::Frame::cause));
  }
}

// Wherever in a cycle the host fails. A stint begins with a cycle, so a release at its end is the worst.
bool changes_hosts_in_time(bool camera_too, std::int32_t period_us) {
  for (Micros wait_us = 0; wait_us < period_us; wait_us += period_us / 5) {
    TwoHosts plant(camera_too, period_us);
    plant.spec.release_us = period_us - 10'000;
    plant.start();
    plant.run(wait_us);
    plant.cut_cable(plant.former);
    try {
      plant.run(2 * kSecond);
    } catch (const Violation& violation) {
      EXPECT_THAT(violation.what(), ::testing::HasSubstr("is on a failed path after two seconds"));
    }
    EXPECT_NE(plant.plcs_host(), plant.former);
    if (plant.status("c")->state != State::running) return false;
  }
  return true;
}

TEST_P(Stints, ARepairIsInTimeWithAPeriodOfHalfASecond) { EXPECT_TRUE(changes_hosts_in_time(GetParam(), 500'000)); }

TEST_P(Stints, ARepairIsInTimeWithAPeriodOfASecond) {
  const bool is_in_time = changes_hosts_in_time(GetParam(), 1'000'000);
  if (GetParam()) return expected_failure("N1480", is_in_time);
  EXPECT_TRUE(is_in_time);
}

TEST(FormerHost, StopsServingTheDevicesThoughItHearsNobody) {
  TwoHosts plant(true);
  plant.start();
  plant.breakdowns.inflict(TwoHosts::Kind::deaf, plant.former);
  plant.run(2 * kSecond);
  ASSERT_NE(plant.plcs_host(), plant.former);
  plant.expect_no_cycle_twice();  // N1110
  // The former host goes on until its lease ends, so the one gap is shorter than its successor's wait.
  EXPECT_THAT(plant.jumps_in(plant.heard()), ::testing::ElementsAre(::testing::Le(kSecond / 2 / plant.spec.period_us)));
}

TEST(FormerHost, KeepsNoFrameFromAChainThatComesBackThroughAnother) {
  for (const bool is_readmitted : {false, true}) {
    SCOPED_TRACE(is_readmitted);
    TwoHosts plant(false);
    plant.spec.readmit = true;
    plant.start();
    is_readmitted ? void(plant.breakdowns.inflict(TwoHosts::Kind::silence_node, camera_of(0)))
                  : void(plant.retire("c"));
    plant.run(2 * kSecond);
    plant.set_mode(plant.former, Mode::draining);
    plant.run(kSecond);
    const std::size_t sent = plant.sent().size();
    const std::size_t heard = plant.heard().size();
    is_readmitted ? plant.breakdowns.heal() : void(plant.put(plant.spec));
    plant.run(5 * kSecond);
    EXPECT_EQ(plant.heard().at(heard).instance_us, plant.sent().at(sent).instance_us);
    EXPECT_EQ(plant.heard().at(heard).cause, attachment::Cause::none);
  }
}

TEST(FormerHost, IsNotNamedIfItHadHeardOfTheHandover) {
  TwoHosts plant(true);
  plant.start();
  plant.set_mode(plant.former, Mode::draining);
  plant.run(2 * kSecond);
  plant.breakdowns.inflict(TwoHosts::Kind::kill, plant.former);
  plant.run(2 * kSecond);
  plant.retire("c");
  plant.run(500 * kMillisecond);
  EXPECT_THAT(plant.status("c")->unconfirmed, ::testing::IsEmpty());
}

TEST(FormerHost, IsNamedAsUnconfirmedByARetireWhileItIsNotHeard) {
  TwoHosts plant(true);
  plant.start();
  const NodeIndex host = source_host(*plant.plant, *plant.status("c")->grants.front().grant, camera_of(0));
  plant.breakdowns.inflict(TwoHosts::Kind::deaf, host);
  plant.run(kSecond);
  plant.retire("c");
  plant.run(500 * kMillisecond);
  EXPECT_THAT(plant.status("c")->unconfirmed, ::testing::ElementsAre(host));
  plant.breakdowns.heal();
  plant.run(3 * kSecond);
  EXPECT_THAT(plant.status("c")->unconfirmed, ::testing::IsEmpty());
}

// N1762. The fallback's results come later in the deadline than its twin's did.
TEST(StintOfAFallback, LastsUntilItsLastResultHasCome) {
  TwoHosts plant(true);
  plant.spec.protection = Protection::edge;
  plant.spec.stages[0].on = {edge_of(1), edge_of(2)};
  plant.spec.stages[0].startup_us = 400'000;
  plant.start();
  const NodeIndex worker = plant.status("c")->grants.front().grant->programs.front().node;
  ASSERT_NE(worker, plant.former);
  plant.set_mode(plant.former, Mode::cordoned);
  plant.set_program("m", worker, {});
  plant.run(100 * kMillisecond);
  EXPECT_EQ(plant.hears("c", 3 * kSecond, plc_of(0)), Script::Words{"m"});
  EXPECT_NE(plant.plcs_host(), plant.former);
}

}  // namespace
}  // namespace hollowmere::simulation
