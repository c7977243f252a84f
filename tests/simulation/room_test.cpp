// Who has room when a change meets a failure or a drain.

#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

TEST_P(Coincidences, NoChainIsRevokedBesideTheOldRoomOfAChangeThatEndsInTheSameRound) {
  Spec press = simulated_line("press", 0);
  press.stages[0].wcet_us = press.period_us / 2;
  press.stages[0].on = {edge_of(0), edge_of(1)};
  press.priority = 9;
  Spec saw = simulated_line("saw", 1);
  saw.stages[0].wcet_us = saw.period_us * 8 / 10;
  plant.admit(saw);
  plant.admit(press);
  ASSERT_FALSE(plant.changeover({plant.step(simulated_line("saw", 0))}, plant.instant_in(2 * kSecond)).refusal);
  plant.run(1'500 * kMillisecond);
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("saw")->state, State::revoked);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Coincidences, AFailedChangeoverDoesNotRetireAChainThatItInterruptedBeforeItsStart) {
  plant.start_model("old", edge_of(1));
  plant.start_model("new", edge_of(1), Mood::failing);
  plant.admit(plant.line("gauge", "old", 1));
  Spec press = simulated_line("press", 0);
  press.stages[0].wcet_us = press.period_us * 8 / 10;
  press.stages[0].startup_us = kSecond;
  ASSERT_FALSE(plant.put(press).refusal);
  press.period_us *= 2;
  ledger::Put step = plant.step(press);
  step.interrupt = true;
  ASSERT_FALSE(plant.changeover({step, plant.step(plant.line("gauge", "new", 1))}).refusal);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Coincidences, ACorrectionThatInterruptsKeepsAChainThatItsChangeWasAdding) {
  Spec press = simulated_line("press", 0);
  press.stages[0].wcet_us = press.period_us * 8 / 10;
  plant.admit(press);
  Spec gauge = simulated_line("gauge", 2);
  gauge.stages[0].startup_us = kSecond;
  ASSERT_FALSE(plant.changeover({plant.step(simulated_line("press", 1)), plant.step(gauge)}).refusal);
  press.period_us *= 2;
  ledger::Put step = plant.step(press);
  step.interrupt = true;
  ASSERT_FALSE(plant.changeover({step, plant.step(gauge)}).refusal);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("gauge")->state, State::running);
}

TEST_P(Coincidences, APutThatInterruptsTakesNoRoomThatAnAbortHasLeftOwedToAnother) {
  plant.start_model("new", edge_of(0));
  Spec press = simulated_line("press", 0);
  press.stages[0].wcet_us = press.period_us * 9 / 10;
  plant.admit(press);
  plant.stop_line(camera_of(0));
  const ChangeId change =
      plant.changeover({ledger::Retire{"press"}, plant.step(plant.line("saw", "new"))}).changes.at(0);
  plant.run(kSecond);
  plant.controllers.call(*plant.controllers.group.leader(), controller::Write{{ledger::Cancel{.change = change}}},
                         [](const auto&) {});
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(change) >= ChangeState::aborting; }));
  ledger::Put again = plant.step(plant.line("saw", "new"));
  again.interrupt = true;
  EXPECT_TRUE(plant.ask(controller::Write{{ledger::Decide{{again}}}}).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
}

// The record audits each revision. The old spec has all of its ends, and what is left of the new one needs no edge
// node.
TEST_P(Coincidences, AWaitingGraphIsAuditedForItsOwnEnds) {
  plant.start_model("old", edge_of(0));
  for (const NodeIndex cell : {1, 2}) plant.start_model("new", edge_of(cell));
  Spec spec = plant.line("press", "old");
  spec.stages.clear();
  plant.admit(spec);
  spec = plant.line("press", "new");
  spec.protection = Protection::edge;
  spec.other_sinks = {{plc_of(1), sent_by(camera_of(0))}};
  Spec slow = simulated_line("slow", 0);
  slow.stages[0].startup_us = 20 * kSecond;
  ASSERT_FALSE(plant.changeover({plant.step(spec), plant.step(slow)}).refusal);
  for (const NodeIndex cell : {1, 2}) {
    plant.run(2 * kSecond);
    plant.breakdowns.inflict(Kind::kill, edge_of(cell));
  }
  EXPECT_NO_THROW(plant.run(2 * kSecond));
}

// Its free bytes would do for the chain many times over, but all lie in every second of its periods.
TEST_P(Coincidences, ALinkThatIsMoreThanHalfFullIsScarceEvenForASmallChain) {
  Spec press = simulated_line("press", 1);
  press.period_us /= 2;
  ledger::Scarcity scarcity;
  scarcity.count(*plant.plant, press, 1);
  const auto& ports = plant.plant->ports(switch_of(0));
  const ResourceIndex link = link_resource(std::ranges::find(ports, switch_of(2), &Plant::Port::to)->link, false);
  Occupancy occupancy(plant.plant);
  EXPECT_FALSE(scarcity.is_scarce(plant.record.tables(), occupancy, link));
  const std::int32_t slots = press.period_us / plant.plant->timing().slot_us + 1;
  const Hop hop{link, {{0, slots, plant.plant->capacity(link)}}};
  ASSERT_TRUE(occupancy.book(std::make_shared<const Grant>(Grant{.period_us = 2 * press.period_us, .hops = {hop}})));
  EXPECT_TRUE(scarcity.is_scarce(plant.record.tables(), occupancy, link));
}

// Fallbacks for different failures share their slots, so the gauge's costs nothing while the saw's is there.
TEST_P(Coincidences, AFallbackThatSharedASuccessorsReserveGivesWayAfterAnAbort) {
  const auto heavy = [&](const char* id, NodeIndex cell) {
    Spec spec = simulated_line(id, cell);
    spec.stages[0].wcet_us = spec.period_us * 6 / 10;
    if (cell != 0)
      std::tie(spec.protection, spec.stages[0].on) =
          std::pair(Protection::edge, std::vector{edge_of(0), edge_of(cell)});
    return spec;
  };
  plant.start_model("new", edge_of(1));
  plant.admit(heavy("press", 0));
  Spec saw = heavy("saw", 1);
  saw.stages[0].startup_us = 5 * kSecond;
  const ChangeId change =
      plant.changeover({ledger::Retire{"press"}, plant.step(saw), plant.step(plant.line("lamp", "new", 1))})
          .changes.at(0);
  plant.admit(heavy("gauge", 2));
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_TRUE(plant.status("gauge")->protection_missing);
}

TEST_P(Coincidences, ARepeatedPutCostsTheNextRequestNoRoom) {
  Spec spec = simulated_line("press", 0);
  spec.stages[0].wcet_us = spec.period_us * 4 / 10;
  const controller::Write first{{ledger::Decide{{plant.step(spec)}}, ledger::make_claim("key", "press")}};
  ASSERT_FALSE(plant.ask(first).refusal);
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(kSecond);
  plant.controllers.call(*plant.controllers.group.leader(), first, [](const auto&) {});
  plant.run(static_cast<Micros>(GetParam()) * 100);
  spec.id = "saw";
  spec.stages[0].wcet_us *= 2;
  EXPECT_FALSE(plant.put(spec).refusal);
}

// W6
TEST_P(Coincidences, AChainIsRevokedInTimeIfNobodyCanTellWhetherItsProgramIsBack) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  plant.agents.programs.set({attachment::Role::stage, "edge0", "old"}, {});
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.status("press")->state == State::displaced; }));
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  plant.run(1'900 * kMillisecond);
  EXPECT_EQ(plant.status("press")->state, State::revoked);
}

// W6. The only agent that is still heard is not even a neighbour of the link's ends.
TEST_P(Coincidences, AChainIsRevokedInTimeThoughBothEndsOfItsSuspectLinkLoseTheControllers) {
  plant.admit(simulated_line("press", 0));
  const std::string link = plant.plant->links()[plant.plant->ports(edge_of(0)).front().link].id;
  for (const NodeIndex end : {edge_of(0), switch_of(0)})
    plant.agents.inject(plant.agents.host_of(end), {.kind = agent::Fault::Kind::silence, .links = {link}});
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.status("press")->state == State::displaced; }));
  for (const NodeIndex node : {switch_of(0), edge_of(0), switch_of(1), edge_of(1), switch_of(2)})
    plant.breakdowns.inflict(Kind::cut_management, node);
  plant.run(1'900 * kMillisecond);
  EXPECT_EQ(plant.status("press")->state, State::revoked);
}

// The edit gives the gauge the time to reach another edge node. Its change stays open, since the press stands still.
ChangeId ease_gauge_in_open_change(Script& plant, Spec gauge) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.admit(plant.line("press", "old"));
  gauge.stages[0].on.clear();
  const std::int32_t deadline_us = std::exchange(gauge.deadline_us, 11'500);
  plant.admit(gauge);
  plant.stop_line(camera_of(0));
  gauge.deadline_us = deadline_us;
  return plant.changeover({plant.step(plant.line("press", "new")), plant.step(gauge)}).changes.at(0);
}

TEST_P(Coincidences, ADrainLeavesAnOpenEditItsWayBack) {
  const ChangeId change = ease_gauge_in_open_change(plant, simulated_line("gauge", 1));
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(1))}, Mode::draining}}});
  plant.run(kSecond);
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(3 * kSecond);
  EXPECT_EQ(missed("gauge"), 0);
}

TEST_P(Coincidences, AnAbortDisplacesAChainWhoseRepairSuitsOnlyTheEdit) {
  const ChangeId change = ease_gauge_in_open_change(plant, simulated_line("gauge", 1));
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("gauge")->state, State::running);
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(kSecond);
  EXPECT_EQ(plant.status("gauge")->state, State::displaced);
  plant.breakdowns.heal();
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("gauge")->state, State::running);
}

TEST_P(Coincidences, ARepairThatIsLoadingIsNotRevokedForALinkThatBecomesDegraded) {
  plant.start_model("old", edge_of(0));
  Spec spec = plant.line("press", "old");
  spec.stages[0].startup_us = 3 * kSecond;
  plant.admit(spec);
  plant.start_model("old", edge_of(1));
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.run(kSecond);
  const LinkIndex link = plant.plant->ports(edge_of(1)).front().link;
  plant.breakdowns.impair(link, {.loss = 0.1}, false);
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(plant.status("press")->degraded, link);
}

// N1287: no verdict says yet that the new grant cannot start.
TEST_P(Coincidences, ADrainWhileTheCameraIsOffWaitsForAnAgentThatHasJustLostTheControllers) {
  plant.start_model("old", edge_of(0));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(1);
  plant.admit(spec);
  plant.start_model("old", edge_of(2));
  plant.set_program("press", camera_of(0), {0, Mood::well});
  plant.breakdowns.cut_off_hall(1, 5 * kSecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  plant.run(100 * kMillisecond);
  plant.set_program("press", camera_of(0), {1, Mood::well});
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

// Each version that gets the frames may wait for grants that drain, and on a busy plant some always do.
TEST(SlowChain, IsRevokedInTimeIfItsPathFailsDuringAChangeOnABusyPlant) {
  constexpr std::int32_t kPeriod = 1'200'000;
  for (Micros wait_us = 100 * kMillisecond; wait_us < 3 * kSecond; wait_us += 400 * kMillisecond) {
    SCOPED_TRACE(wait_us);
    Script plant(1, [](Layout& layout) { layout.timing.hyperperiod_us = kPeriod; });
    for (const NodeIndex cell : {0, 1}) plant.start_model("m", edge_of(cell));
    Spec saw = plant.line("saw", "m", 1);
    saw.stages[0].on = {edge_of(1)};
    saw.stages[0].wcet_us = saw.period_us * 9 / 10;
    plant.admit(saw);
    Spec press = plant.line("press", "m");
    press.period_us = kPeriod;
    plant.admit(press);
    press.stages[0].wcet_us += 2'000;
    ASSERT_FALSE(plant.put(press).refusal);
    plant.run(wait_us);

    plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(0));
    std::optional<State> state;
    plant.world.after(2 * kSecond, [&] { state = plant.status("press")->state; });
    for (int count = 0; !state; ++count) {
      Spec brief = plant.line("brief" + std::to_string(count), "", 2);
      brief.attached = false;
      brief.stages.clear();
      plant.admit(brief);
      plant.retire(brief.id);
    }
    EXPECT_EQ(state, State::revoked);
  }
}

}  // namespace
}  // namespace hollowmere::simulation
