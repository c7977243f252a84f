// What sinks count while a chain changes its spec in haste, or while its source hears late.

#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

TEST_P(Coincidences, ANewSimulatedCameraThatHearsLateIsNotDueUntilThen) {
  Spec press = simulated_line("press", 0);
  Spec gauge = simulated_line("gauge", 1);
  plant.admit(press);
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (change.after->grants.front().from_us != 0 && plant.breakdowns.all().empty())
      plant.breakdowns.cut_off_hall(2, 600 * kMillisecond);
  });
  press.source = camera_of(2);
  press.sink = plc_of(1);
  ASSERT_FALSE(plant.changeover({plant.step(press), plant.step(gauge)}).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ASpecKeepsItsFirstFrameIfTheNextMoveIsCancelledJustThen) {
  Spec spec = simulated_line("press", 0);
  spec.period_us *= 2;
  spec.release_us = 15'000;
  plant.admit(spec);
  for (NodeIndex move = 1; move <= 10; ++move) {
    spec.stages[0].on = {edge_of(move % 2)};
    plant.admit(spec);
    plant.run(plant.world.between(5, 20) * kMillisecond);
    spec.stages[0].on = {edge_of(2)};
    const ChangeId change = plant.put(spec).changes.at(0);
    plant.world.run_until(kSecond, [&] { return plant.state_of(change) != ChangeState::preparing; });
    plant.cancel(change);
    plant.run(500 * kMillisecond);
  }
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AMoveWaitsForTheLastOneToBeginIfItsSourceHasSwitchedLate) {
  Spec spec = simulated_line("press", 0);
  const std::int32_t period_us = spec.period_us;
  plant.admit(spec);
  set_sync_time(4 * kMillisecond);
  for (NodeIndex move = 1; move <= 60; ++move) {
    spec.period_us = move % 2 == 0 ? period_us / 2 : 2 * period_us;
    spec.release_us = spec.period_us - kMillisecond;
    spec.sink = plc_of(move % 3);
    plant.admit(spec);
    plant.run(plant.world.between(0, 5 * kMillisecond));
  }
  plant.run(kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ATrialsCyclesStayCountedIfAChangeoverRetiresItsChain) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(0));
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  plant.run(2 * kSecond);
  const Micros asked_us = plant.record.plant_now();
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}, plant.step(simulated_line("gauge", 1))}).refusal);
  EXPECT_GE(plant.status("press")->duty_ended_us, asked_us);
}

// Sets the step for a time, and cancels it so long before then.
void cancel_ahead_by(Script& plant, ledger::Step step, Micros ahead_us) {
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({std::move(step)}, at).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - ahead_us);
  plant.cancel(at);
  plant.run(2 * kSecond);
}

std::uint64_t failures_heard(Script& plant, const std::string& id) {
  return std::ranges::count(plant.agents.programs.log_of(id).heard, attachment::Cause::failed, &Programs::Frame::cause);
}

TEST_P(Coincidences, TheFailuresOfAChangeThatIsCancelledJustBeforeItsInstantAreCounted) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  int models = 0;
  for (const NodeIndex sink : {plc_of(1), plc_of(0)}) {
    for (const std::int32_t period_us : {20'000, 10'000, 40'000}) {
      const std::string model = fmt::format("new{}", ++models);
      plant.start_model(model, edge_of(0), Mood::failing);
      Spec spec = plant.line("press", model);
      std::tie(spec.sink, spec.period_us) = std::tie(sink, period_us);
      const std::uint64_t before = failures_heard(plant, "press");
      cancel_ahead_by(plant, plant.step(spec), 10 * kMillisecond);
      ASSERT_GT(failures_heard(plant, "press"), before);
      EXPECT_EQ(missed("press"), failures_heard(plant, "press")) << model;
    }
  }
}

TEST_P(Coincidences, TheOldSpecsCyclesAreCountedOnceHoweverLateAChangeIsCancelled) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.admit(plant.line("press", "old"));
  // Read at the same point of a period, as many cycles are on their way each time.
  const auto uncounted = [&] {
    plant.run(kSecond - plant.record.plant_now() % kSecond);
    std::int64_t count = std::ssize(plant.agents.programs.log_of("press").heard);
    for (const Delivery& row : plant.agents.deliveries()) count -= static_cast<std::int64_t>(row.cycles());
    return count;
  };
  plant.run(kSecond);
  const std::int64_t at_first = uncounted();
  for (const Micros ahead_us : {10 * kMillisecond, 60 * kMillisecond, 110 * kMillisecond}) {
    cancel_ahead_by(plant, plant.step(plant.line("press", "new")), ahead_us + shift());
    EXPECT_EQ(uncounted(), at_first) << "a put, " << ahead_us;
    cancel_ahead_by(plant, ledger::Retire{"press"}, ahead_us + shift());
    EXPECT_EQ(uncounted(), at_first) << "a retire, " << ahead_us;
  }
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, TheCyclesOfACameraThatHasSwitchedByHearsayAreCountedIfTheChangeIsCancelled) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  bool cuts = false;
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (cuts && !change.after->unconfirmed.empty() && std::exchange(cuts, false))
      plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  });
  for (const NodeIndex cell : {0, 1}) {
    for (const std::int32_t period_us : {20'000, 10'000, 40'000}) {
      for (const Micros wait_us : {100 * kMillisecond, kSecond}) {
        const std::string id = fmt::format("press-{}-{}-{}", cell, period_us, wait_us);
        SCOPED_TRACE(id);
        Spec spec = plant.line(id, "old");
        spec.sink = plc_of(cell);
        plant.admit(spec);
        const Micros first_us = plant.status(id)->duty->from_us;
        spec.stages[0].program = "new";
        spec.period_us = period_us;
        cuts = true;
        const ChangeId change = plant.put(spec).changes.at(0);
        for (int tries = 0; plant.hears(id, 50 * kMillisecond) != Words{"new"}; ++tries) ASSERT_LT(tries, 60);
        plant.run(wait_us + shift());
        ASSERT_THAT(plant.status(id)->unconfirmed, testing::ElementsAre(camera_of(0)));
        ASSERT_FALSE(plant.cancel(change).refusal);
        EXPECT_EQ(plant.hears(id, kSecond), (Words{"new", "old"}));
        plant.breakdowns.heal();
        plant.run(3 * kSecond);
        const Duty back = *plant.status(id)->duty;
        ASSERT_FALSE(plant.retire(id).refusal);
        plant.run(2 * kSecond);
        std::int64_t counted = 0;
        for (const Delivery& row : delivery::add_up(plant.ask(controller::ReadDelivery{}).tallies))
          counted += row.id == id ? static_cast<std::int64_t>(row.on_time) : 0;
        // A quicker spec's last frame may lie in the first cycle of the way back, which counts once.
        const auto is_a_good_cycle = [&, cycles = Cycles(back)](const Programs::Frame& frame) {
          const Micros at_us = frame.instance_us;
          const bool is_extra = at_us < back.from_us && cycles.containing(at_us) == cycles.containing(back.from_us);
          const bool is_in_its_life = at_us >= first_us && at_us + back.period_us <= plant.status(id)->duty_ended_us;
          return frame.cause == attachment::Cause::none && is_in_its_life && !is_extra;
        };
        EXPECT_EQ(counted, std::ranges::count_if(plant.agents.programs.log_of(id).heard, is_a_good_cycle));
        EXPECT_EQ(missed(id), 0);
      }
    }
  }
}

TEST_P(Coincidences, AMoveLosesNothingIfATimedChangeBehindItIsCancelledAtTheLastMoment) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.start_model("next", edge_of(1));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(0));
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "next"))}, at).refusal);
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - 40 * kMillisecond - shift());
  ASSERT_FALSE(plant.cancel(at).refusal);
  plant.run(kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AMoveThatOverlapsATimedInstantMakesNoOldCycleDueBeyondIt) {
  Spec spec = simulated_line("press", 0);
  spec.period_us /= 2;
  plant.admit(spec);
  spec.period_us *= 4;
  spec.release_us = 39'000;
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  spec.source = camera_of(1);
  spec.release_us = 12'000;
  spec.rate = Rate::best(29'970, 40, 1'000);
  spec.deadline_us *= 2;
  spec.period_us = spec.rate.period() * 1'000;
  plant.run(at.plant_us - plant.record.plant_now() - 5 * kMillisecond - shift());
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ANewCameraSendsNothingIfItsChangeIsCancelledBeforeItHasHeard) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  plant.admit(plant.line("press", "old"));
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (!change.after->unconfirmed.empty() && plant.breakdowns.all().empty()) plant.breakdowns.cut_off_hall(2, kSecond);
  });
  Spec spec = plant.line("press", "new");
  spec.source = camera_of(2);
  const ChangeId change = plant.put(spec).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(change) == ChangeState::trial; }));
  plant.world.after(10 * kMillisecond, [&] { plant.breakdowns.heal(); });
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(kSecond);
  EXPECT_EQ(std::ranges::count(plant.agents.programs.log_of("press").sent, "cam2", &Programs::Frame::node), 0);
}

TEST_P(Coincidences, TheGapOfAStatusCountsTheLastFramesOfTheSpecBeforeTheRunningOne) {
  Spec spec = simulated_line("press", 0);
  spec.stages[0].on = {};
  spec.protection = Protection::edge;
  spec.deadline_us = 25 * kMillisecond;
  plant.admit(spec);
  spec.standby = true;
  spec.bytes *= 4;
  spec.stages[0].wcet_us += kMillisecond;
  const ChangeId change = plant.put(spec).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(change) == ChangeState::committed; }));
  const Micros gap_us = plant.status("press")->gap_us;
  ASSERT_GT(gap_us, 0);
  spec.stages[0].wcet_us += kMillisecond;
  ASSERT_FALSE(plant.put(spec).refusal);
  EXPECT_EQ(plant.status("press")->gap_us, gap_us);
}

TEST_P(Coincidences, AnAgentThatHasFallenBehindIsNotKeptThereByItsNeighboursNotices) {
  for (NodeIndex cell = 0; cell < 3; ++cell) plant.start_model("old", edge_of(cell));
  for (NodeIndex number = 0; number < 6; ++number) {
    Spec spec = plant.line(fmt::format("press{}", number), "old", number % 3);
    spec.sink = plc_of((number + 1 + number / 3) % 3);
    spec.protection = Protection::full;
    plant.admit(spec);
  }
  // Keep-alives alone then take three quarters of a switch's time.
  plant.agents.set_time_for_a_datagram(2'500);
  Agents::Host& host = plant.agents.host_of(switch_of(0));
  plant.breakdowns.stall(host, 100 * kMillisecond);
  plant.run(3 * kSecond);
  const auto is_behind = [&] {
    return !host.socket.empty() && std::get<1>(host.socket.front()) + 50 * kMillisecond < plant.world.now();
  };
  EXPECT_FALSE(plant.world.run_until(2 * kSecond, is_behind));
}

TEST_P(Coincidences, ARetiredChainKeepsItsLastFrameIfItIsAddedAgainAtOnce) {
  Spec press = simulated_line("press", 0);
  plant.start_model("old", edge_of(1));
  plant.start_model("new", edge_of(1));
  Spec gauge = plant.line("gauge", "old", 1);
  press.period_us *= 2;
  press.release_us = press.period_us - kMillisecond;
  gauge.period_us /= 2;
  plant.admit(press);
  plant.admit(gauge);
  for (NodeIndex round = 0; round < 6; ++round) {
    plant.run(plant.world.between(100, 140) * kMillisecond);
    gauge.stages[0].program = round % 2 == 0 ? "new" : "old";
    const ChangeId change = plant.changeover({ledger::Retire{"press"}, plant.step(gauge)}).changes.at(0);
    ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(change) == ChangeState::committed; }));
    plant.admit(press);
  }
  plant.run(kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AChainDoesNotStartWhileAStageThatItsProbeHasPassedLoadsAgain) {
  Spec first = simulated_line("gauge", 0);
  first.stages[0].program = "filter";
  first.stages[0].startup_us = kSecond;
  plant.admit(first);
  Spec spec = first;
  spec.id = "press";
  spec.stages.push_back(spec.stages[0]);
  spec.stages[1].program = "model";
  spec.stages[1].on = {edge_of(1)};
  spec.stages[1].startup_us = 600 * kMillisecond;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(100 * kMillisecond);
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.run(20 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ATimedSpecThatMovesShortlyBeforeItsInstantSendsNothingOnTheOldGrant) {
  Spec spec = simulated_line("press", 0);
  spec.stages[0].on = {edge_of(0), edge_of(1)};
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - 700 * kMillisecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  plant.run(500 * kMillisecond);
  EXPECT_EQ(plant.status("press")->grants.size(), 1);
  plant.run(kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, ALostReportOfAStartIsNotRepeatedWhileAStageLoadsAgain) {
  Spec spec = simulated_line("press", 0);
  spec.stages[0].startup_us = 1'500 * kMillisecond;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(1'400 * kMillisecond);
  plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  plant.run(200 * kMillisecond);
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.run(20 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AGraphRunsThoughItLosesTheOnlySinkOfACameraBeforeItsFirstFrame) {
  plant.start_model("old", edge_of(2));
  Spec spec = plant.line("press", "old", 2);
  spec.source = camera_of(1);
  spec.other_sources = {{camera_of(0), 1'000}};
  spec.stages[0].name = "fuse";
  spec.stages[0].from = {sent_by(camera_of(1)), sent_by(camera_of(0))};
  spec.stages[0].startup_us = kSecond;
  spec.other_sinks = {{plc_of(0), sent_by(camera_of(0))}};
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.breakdowns.inflict(Kind::kill, edge_of(2));
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Coincidences, ASinkHearsOfMissesAfterATimedChangeHasOvertakenAnAbort) {
  for (const NodeIndex cell : {0, 2}) plant.start_model("old", edge_of(cell));
  for (const char* model : {"new", "timed"}) plant.start_model(model, edge_of(1));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(0));
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "timed"))}, plant.instant_in(2 * kSecond)).refusal);
  plant.run(4 * kSecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  plant.run(500 * kMillisecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  ASSERT_EQ(plant.hears("press", 200 * kMillisecond), Words{"timed"});
  for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(300 * kMillisecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"lost"});
}

TEST_P(Coincidences, AGrantThatJoinsAfterAnAbortWaitsForTheWayBackToo) {
  for (const NodeIndex cell : {0, 2}) plant.start_model("old", edge_of(cell));
  plant.start_model("new", edge_of(1));
  plant.admit(plant.line("press", "old"));
  Spec spec = plant.line("press", "new");
  spec.source = camera_of(1);
  const ChangeId change = plant.put(spec).changes.at(0);
  await_instant("press");
  const Micros instant_us = plant.status("press")->committed().until_us;
  plant.run(instant_us - plant.record.plant_now() - 50 * kMillisecond - shift());
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  const Micros back_us = plant.status("press")->from_us;
  ASSERT_GT(back_us, instant_us);
  plant.run(kSecond);
  for (const Programs::Frame& frame : plant.agents.programs.log_of("press").sent) {
    const bool is_between = frame.instance_us >= instant_us && frame.instance_us < back_us;
    EXPECT_EQ(frame.node, is_between ? "cam1" : "cam0") << frame.instance_us;
  }
}

TEST_P(Coincidences, ARetireNamesAnUnheardCameraThatItsGraphHasLeftOut) {
  plant.start_model("old", edge_of(0));
  Spec spec = plant.line("press", "old");
  spec.other_sources = {{camera_of(1), spec.bytes}};
  spec.stages[0].name = "fuse";
  spec.stages[0].from = {sent_by(camera_of(0)), sent_by(camera_of(1))};
  spec.stages[0].min_inputs = 1;
  plant.admit(spec);
  plant.start_model("old", edge_of(2));
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.breakdowns.cut_off_hall(1, 10 * kSecond);
  for (const Plant::Port& port : plant.plant->ports(switch_of(1))) {
    if (port.to == switch_of(0) || port.to == switch_of(2))
      plant.breakdowns.inflict(Kind::silence_link, port.to, port.link);
  }
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("press")->grants.size(), 1U);
  ASSERT_THAT(plant.status("press")->grants[0].grant->without, testing::ElementsAre(camera_of(1)));
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(kSecond);
  EXPECT_THAT(plant.status("press")->unconfirmed, testing::ElementsAre(camera_of(1)));
}

TEST_P(Coincidences, ASpecOnTrialIsNotProtectedByAFallbackThatIsStillLoading) {
  plant.start_model("old", edge_of(0));
  for (const NodeIndex cell : {0, 1, 2}) plant.start_model("new", edge_of(cell));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(0));
  Spec spec = plant.line("press", "new");
  spec.protection = Protection::edge;
  spec.stages[0].startup_us = 3 * kSecond;
  const ChangeId change = plant.put(spec).changes.at(0);
  plant.run(4 * kSecond);
  const GrantPtr fallback = plant.status("press")->grants.at(1).grant;
  ASSERT_TRUE(fallback->is_fallback());
  plant.breakdowns.inflict(Kind::kill, fallback->programs.at(0).node);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  EXPECT_TRUE(plant.status("press")->protection_missing);
  plant.run(3 * kSecond);
  EXPECT_FALSE(plant.status("press")->protection_missing);
}

TEST_P(Coincidences, AnAbortedSpecKeepsItsLastFramesIfAChangeoverThenTakesItsChainsRoom) {
  plant.start_model("new", edge_of(1));
  plant.start_model("next", edge_of(0));
  Spec press = simulated_line("press", 0);
  press.stages[0].wcet_us = press.period_us * 9 / 10;
  plant.admit(press);
  plant.stop_line(camera_of(0));
  const ledger::Put saw = plant.step(plant.line("saw", "next"));
  const ChangeId change = plant.put(plant.line("press", "new")).changes.at(0);
  plant.run(kSecond + shift());
  plant.controllers.call(*plant.controllers.group.leader(), controller::Write{{ledger::Cancel{.change = change}}},
                         [](const auto&) {});
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(change) >= ChangeState::aborting; }));
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}, saw}).refusal);
  plant.run(kSecond);
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AnAbortWaitsForTheUnheardCameraOfASpecThatHasLostItsGrant) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(2));
  plant.admit(plant.line("press", "old"));
  plant.stop_line(camera_of(1));
  plant.admit(simulated_line("gauge", 2));
  const ChangeId change = plant.put(plant.line("press", "new", 1)).changes.at(0);
  plant.run(kSecond);
  plant.breakdowns.cut_off_hall(1, 4 * kSecond);
  plant.breakdowns.inflict(Kind::kill, switch_of(2));
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborting);
  EXPECT_THAT(plant.status("press")->unconfirmed, testing::ElementsAre(camera_of(1)));
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
}

// Only the new spec's fallback leaves the hall, and so passes a neighbour that has heard of the instant.
TEST_P(Coincidences, ACameraDoesNotStopForWhatItIsToldOfAFallbackAlone) {
  plant.start_model("old", edge_of(0));
  for (const NodeIndex cell : {0, 1}) plant.start_model("new", edge_of(cell));
  plant.admit(plant.line("press", "old"));
  plant.record.on_revision.emplace_back([&](const auto& change) {
    if (!change.after->unconfirmed.empty() && plant.breakdowns.all().empty())
      plant.breakdowns.cut_off_hall(0, 2 * kSecond);
  });
  Spec spec = plant.line("press", "new");
  spec.protection = Protection::edge;
  ASSERT_FALSE(plant.put(spec).refusal);
  EXPECT_EQ(plant.hears("press", 5 * kSecond), (Words{"old", "new"}));
}

}  // namespace
}  // namespace hollowmere::simulation
