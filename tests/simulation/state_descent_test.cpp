// Stories in which a stage could get a wrong state, or lose its own to one failure. When each ends, its fixture checks
// the descent of every state that a sink has heard.

#include <gmock/gmock.h>
#include <set>

#include "simulation/descent_script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;
using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(Seeds, Descent, ::testing::Range<std::uint64_t>(0, 4));

// The passive plant has no room for two such graphs.
class TwoTrackers : public Descent {};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoTrackers, ::testing::Values(0, 2));

TEST_P(TwoTrackers, N1552EachCamerasTrackerKeepsItsOwnStateWhereverItStands) {
  states.goes_by_input = true;
  start(views({1, 2}));
  expect_commit(plant.put(views({2, 1})));
  expect_commit(plant.put(views({1})));
  EXPECT_EQ(beginnings(), 2);
  expect_commit(plant.put(views({0, 1})));
  EXPECT_EQ(beginnings(), 3);
}

TEST_P(TwoTrackers, N1552AnUnclearMatchIsRefused) {
  states.goes_by_input = true;
  start(views({1, 2}));
  Spec crossed = views({1, 2});
  std::swap(crossed.stages[0].name, crossed.stages[1].name);
  const RefusalPtr refusal = plant.put(crossed).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_THAT(refusal->message, HasSubstr("do not show which stage with the program track0 it continues"));
}

TEST_P(Descent, N2321ATrackerGetsAnotherCameraOnlyWithANewStateOfWhichItsSinkIsTold) {
  start(spec);
  spec.source = camera_of(1);
  const RefusalPtr refusal = plant.put(spec).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::needs_interrupt);
  expect_commit(interrupt(spec));
  EXPECT_EQ(beginnings(), 2);
  spec.source = camera_of(0);
  expect_commit(interrupt(spec));
  EXPECT_EQ(beginnings(), 3);
}

TEST_P(Descent, N2321SoDoesOneWhoseChainIsRevoked) {
  spec.readmit = false;
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  boot_after(3 * kSecond);
  ASSERT_EQ(plant.status("strip")->state, State::revoked);
  spec.source = camera_of(1);
  start(spec);
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(Descent, N1553AStateDoesNotWaitAtTheSinkThatItHasLeft) {
  const auto tracked_for = [&](NodeIndex own, NodeIndex other) {
    Spec graph = spec;
    graph.sink = own;
    graph.other_sinks = {{other, made_by(0)}};
    return graph;
  };
  start(tracked_for(plc_of(0), plc_of(1)));
  expect_commit(interrupt(tracked_for(plc_of(1), plc_of(0))));
  expect_commit(interrupt(tracked_for(plc_of(0), plc_of(1))));
  EXPECT_EQ(beginnings(), 3);
}

TEST_P(Descent, N1554ARestoreBringsNoStateBackFromTheNodeThatItsStageHasLeft) {
  start(spec);
  const std::string backup = back_up();
  drain(node_of_tracker());
  plant.run(4 * kSecond);
  lose_controllers();
  cut_power();
  restore(backup);
}

TEST_P(Descent, N1555ARestoreBringsNoStateBackThatARetireHasEnded) {
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  const std::string backup = back_up();
  ASSERT_FALSE(plant.retire("strip").refusal);
  spec.stages[1].on = {edge_of(2)};
  start(spec);
  plant.breakdowns.inflict(Kind::kill, machine);
  boot_after(kMillisecond);
  lose_controllers();
  restore(backup);
}

TEST_P(Descent, W14ARestoreDoesNotWakeAFormerKeeper) {
  start(spec);
  const std::string backup = back_up();
  swap_machine();
  boot_after(3 * kSecond);
  lose_controllers();
  swap_machine();
  restore(backup);
}

TEST_P(Descent, AStateGoesOnThroughARestoreAndLaterFailuresIfItsKeeperRuns) {
  start(spec);
  const std::string backup = back_up();
  swap_machine();
  boot_after(kMillisecond);
  drain(node_of_tracker());
  plant.run(4 * kSecond);
  lose_controllers();
  restore(backup);
  plant.breakdowns.inflict(Kind::kill, machine);
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  boot_after(3 * kSecond);
  cut_power();
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

// Its instances are booked far more often than its frames come.
TEST_P(Descent, N2090SoDoesThatOfAChainWithAVeryLowFrameRate) {
  const Timing& timing = plant.plant->timing();
  spec.rate = Rate::best(200, timing.slots(), timing.slot_us);
  spec.period_us = spec.rate.period() * timing.slot_us;
  start(spec);
  const std::string backup = back_up();
  const std::size_t results = heard().size();
  for (int steps = 0; heard().size() == results; plant.run(100 * kMillisecond)) ASSERT_LT(++steps, 100);
  plant.run(2 * kSecond);
  lose_controllers();
  restore_only(backup);
  plant.run(9 * kSecond);
  EXPECT_GT(heard().size(), results + 1);
  EXPECT_EQ(beginnings(), 1);
}

TEST_P(Descent, N1042AMachineThatIsSwappedBackAtOnceGoesOnWithTheSparesState) {
  start(spec);
  for (int swaps = 0; swaps < 3; ++swaps) {
    swap_machine();
    boot_after(kMillisecond);
    expect_it_goes_on();
  }
}

TEST_P(Descent, N1042ItsOldStateIsNotBelievedThoughNoWitnessRemembersANewerOne) {
  start(spec);
  swap_machine();
  boot_after(kMillisecond);
  swap_machine();
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  boot_after(kMillisecond);
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(Descent, N1556ACancelOnAStoppedLineCostsNoState) {
  start(spec);
  plant.stop_line(camera_of(0));
  spec.stages[1].program = "other0";
  const ChangeId change = plant.put(spec).changes.at(0);
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  plant.cancel(change);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Descent, N1752NorDoesALossOfPowerInThatTrial) {
  start(spec);
  plant.stop_line(camera_of(0));
  spec.stages[1].program = "other0";
  const ChangeId change = plant.put(spec).changes.at(0);
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  cut_power();
  boot_after(kMillisecond);
  plant.cancel(change);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Descent, N1752NorIfTheSpecOnTrialHasAnotherStateToo) {
  spec.stages[0] = spec.stages[1];
  spec.stages[0].program = "detect0";
  start(spec);
  plant.stop_line(camera_of(0));
  spec.stages[1].program = "other0";
  const ChangeId change = plant.put(spec).changes.at(0);
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  cut_power();
  boot_after(kMillisecond);
  plant.cancel(change);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  const std::size_t before = heard().size();
  plant.run(kSecond);
  EXPECT_GT(heard().size(), before);
  EXPECT_EQ(beginnings(), 2) << "one for each stage";
}

TEST_P(Descent, N1752AStateThatATrialsResultHasEndedDoesNotComeBack) {
  spec.stages[0] = spec.stages[1];
  spec.stages[0].program = "detect0";
  start(spec);
  plant.stop_line(camera_of(1));
  spec.stages[1].program = "other0";
  Spec other = plant.line("other", "other0", 1);
  other.deadline_us = spec.deadline_us;
  const ChangeId change = plant.changeover({plant.step(spec), plant.step(other)}).changes.at(0);
  plant.run(3 * kSecond);
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  cut_power();
  boot_after(kMillisecond);
  plant.cancel(change);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_EQ(beginnings(), 4) << "the detector's, the tracker's twice, and that of the program on trial";
}

TEST_P(Descent, N1878NorOneThatAModelWithoutStateHasEnded) {
  start(spec);
  plant.stop_line(camera_of(1));
  spec.stages[1].program = "other0";
  spec.stages[1].state_bytes = 0;
  Spec other = plant.line("other", "other0", 1);
  other.deadline_us = spec.deadline_us;
  const ChangeId change = plant.changeover({plant.step(spec), plant.step(other)}).changes.at(0);
  EXPECT_EQ(plant.hears("strip", 3 * kSecond).back(), "other0");
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  cut_power();
  plant.cancel(change);
  boot_after(3 * kSecond);
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(Descent, N1874ARestoreJudgesNoPictureByAnotherRecipeThanItWasTakenWith) {
  std::map<Micros, std::set<std::string>> recipes;  // by instance
  plant.agents.programs.on_work = [&](const auto&, const attachment::Turn& turn, const auto&) {
    recipes[micros(turn.instance.name)].emplace(turn.params.text());
  };
  spec.stages[1].state_bytes = 0;
  start(spec);
  const std::string backup = back_up();
  spec.params = R"({"recipe":2})";
  const Instant at = plant.instant_in(3 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  plant.run(2 * kSecond);
  lose_controllers();
  plant.run(2 * kSecond);
  restore_only(backup);
  boot_after(kMillisecond);
  EXPECT_THAT(recipes, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  EXPECT_EQ(recipes.rbegin()->second, recipes.begin()->second);
}

TEST_P(Descent, N1877ARestoredLedgerDoubtsEveryFileByItsGrantsAlone) {
  start(spec);
  ledger::Tables tables = ledger::decode_tables(back_up());
  ledger::begin_epoch(tables, 2, 1'000'000);
  EXPECT_EQ(tables.sorted_chains().at(0)->served_grant, tables.next_grant - 1);
}

TEST_P(Descent, N1330TheCopyThatWasHeardLivesOnThoughThePreferredOneWasLost) {
  spec.standby = true;
  start(spec);
  std::string maker;
  plant.agents.programs.on_result = [&](const attachment::Result& result) {
    if (!result.origins.empty()) maker = result.origins.back().node;
  };
  const auto run_while = [&](const std::string& last) {
    for (int steps = 0; maker == last; plant.run(100)) ASSERT_LT(++steps, 1'000);
  };
  const auto lose_from = [&](const std::string& node, double loss) {
    for (const Agents::Host& host : plant.agents.hosts())
      plant.agents.impair(plant.agents.host_of(*plant.plant->find_node(node)), host, {loss});
  };
  run_while("");
  const std::string preferred = maker;
  lose_from(preferred, 1);
  run_while(preferred);
  ASSERT_TRUE(plant.breakdowns.inflict(Kind::kill, machine));
  states.lose_power(machine);
  lose_from(preferred, 0);
  boot_after(3 * kSecond);
  EXPECT_EQ(beginnings(), 1);
  expect_it_goes_on();
}

TEST_P(Descent, N1560ANodeWitnessesAStateWhileTheCameraIsOff) {
  start(spec);
  const NodeIndex first = node_of_tracker();
  plant.set_program("strip", camera_of(0), {0});
  drain(first);
  plant.run(4 * kSecond);
  ASSERT_NE(node_of_tracker(), first);
  plant.breakdowns.inflict(Kind::kill, first);
  boot_after(kMillisecond);
  plant.set_program("strip", camera_of(0), {0});
  cut_power();
  plant.set_program("strip", camera_of(0), {1});
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(Descent, N2088SoDoesOneOnWhichTheChainIsReadmittedMeanwhile) {
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  plant.set_program("strip", camera_of(0), {0});
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("strip")->state, State::revoked);
  plant.breakdowns.heal();
  plant.set_program("strip", camera_of(0), {0});
  plant.run(5 * kSecond);
  ASSERT_TRUE(plant.status("strip")->source_missing);
  EXPECT_EQ(plant.status("strip")->state, State::admitted);
  cut_power();
  boot_after(kMillisecond);
  plant.set_program("strip", camera_of(0), {1});
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("strip")->state, State::running);
  expect_it_goes_on();
}

// As while the plant goes from three controllers to five.
TEST_P(Descent, N2087AWitnessIsAskedThoughItDoesNotKnowTheKeepersController) {
  plant.agents.host_of(edge_of(1)).known_controllers = 1;
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.breakdowns.heal();
  plant.run(3 * kSecond);
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  cut_power();
  boot_after(kMillisecond);
  expect_it_goes_on();
}

// Every other turn of the simulation's trackers fills its `state_bytes`.
TEST_P(Descent, N1561AnAbortCostsNoStateOfASpecWithALargerLimit) {
  start(spec);
  states.outgrows_trials = true;
  plant.stop_line(camera_of(1));
  spec.stages[1].state_bytes *= 2;
  Spec other = plant.line("other", "other0", 1);
  other.deadline_us = spec.deadline_us;
  const ChangeId change = plant.changeover({plant.step(spec), plant.step(other)}).changes.at(0);
  plant.run(3 * kSecond);
  plant.cancel(change);
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_TRUE(counts_without_a_break());

  expect_commit(plant.put(spec));
  EXPECT_THAT(heard(), testing::Contains(testing::Field(&States::Turn::kept_bytes, spec.stages[1].state_bytes)));
}

TEST_P(Descent, N1561NorDoesACancelBetweenALoneChainsFirstResultAndItsCommit) {
  start(spec);
  states.outgrows_trials = true;
  spec.stages[1].state_bytes *= 2;
  const ChangeId change = plant.put(spec).changes.at(0);
  for (int steps = 0; plant.state_of(change) == ChangeState::preparing; plant.run(100)) ASSERT_LT(++steps, 20'000);
  plant.run(10 * kMillisecond);
  // Its agent cannot report the answer that would commit the change.
  plant.breakdowns.inflict(Kind::cut_management, node_of_tracker());
  for (int steps = 0; std::cmp_less(heard().back().kept_bytes, spec.stages[1].state_bytes); plant.run(kMillisecond))
    ASSERT_LT(++steps, 2'000);
  plant.stop_line(camera_of(0));
  plant.run(300 * kMillisecond);
  plant.cancel(change);
  boot_after(kMillisecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::aborted);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  expected_failure("N1561", beginnings() == 1);
}

TEST_P(Descent, N1564ANewPeriodMissesNoFrame) {
  start(spec);
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  spec.period_us /= 2;
  ASSERT_FALSE(interrupt(spec).refusal);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_THAT(heard(), testing::Each(testing::Field(&States::Turn::missed, 0)));
}

TEST_P(Descent, N1750ARetiredChainsLastFramesOutlastANewPutAndANewTable) {
  spec.deadline_us = 11 * spec.period_us;
  start(spec);
  const NodeIndex node = node_of_tracker();
  ASSERT_FALSE(plant.retire("strip").refusal);
  spec.stages[1].on = {node == edge_of(1) ? edge_of(2) : edge_of(1)};
  plant.run(50 * kMillisecond);
  plant.breakdowns.inflict(Kind::cut_management, node);
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.breakdowns.heal();
  EXPECT_THAT(plant.hears("strip", 4 * kSecond), testing::Not(testing::Contains("lost")));
  EXPECT_EQ(beginnings(), 2);
}

class DescentWithoutControllers : public Descent {};

INSTANTIATE_TEST_SUITE_P(Seeds, DescentWithoutControllers, ::testing::Values(0));

TEST_P(DescentWithoutControllers, N1334AChainThatSaysRunningGivesResults) {
  start(spec);
  cut_power();
  plant.breakdowns.heal();
  const auto is_serving = [](const Agents::Host& host) { return host.core && host.core->serving(); };
  for (int steps = 0; !std::ranges::all_of(plant.agents.hosts(), is_serving); plant.run(20))
    ASSERT_LT(++steps, 100'000);
  lose_controllers();
  const std::size_t before = heard().size();
  plant.run(3 * kSecond);
  expected_failure("N1334", plant.status("strip")->state != State::running || heard().size() > before);
}

class HostedDescent : public Descent {};

INSTANTIATE_TEST_SUITE_P(Seeds, HostedDescent, ::testing::Values(1, 3));

TEST_P(HostedDescent, N1559AHostThatHasRunAllAlongAsksTheWitnesses) {
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  rehost(edge_of(0), edge_of(2));  // the PLC's program stays behind, so it hears the count only when it is back
  rehost(edge_of(2), edge_of(0));
  expect_it_goes_on();
}

// Every pair of events, on both kinds of switch. The seed names the kind and the pair. Ordinary switches alone have
// hosts, so on the others a spare takes the place of the sink's machine instead.
class TwoEvents : public HostedDescent {
 public:
  enum Event : std::uint8_t { new_spec, aborted_spec, moved_stage, power_loss, new_host, restored_backup };
  static constexpr std::uint64_t kEvents = restored_backup + 1;

 protected:
  void play(Event event) {
    switch (event) {
      case new_spec:
        spec.params = fmt::format(R"({{"recipe":{}}})", ++recipes);
        return expect_commit(plant.put(spec));
      case aborted_spec:
        return try_another_tracker();
      case moved_stage:
        return move_stage();
      case power_loss:
        cut_power();
        return boot_after(3 * kSecond);
      case new_host:
        return is_passive() ? lend_the_sink() : swap_for_a_spare();
      case restored_backup:
        if (is_restored) return;  // a script's record can follow only one
        lose_controllers();
        return restore(backup);
    }
  }
  void try_another_tracker() {
    Spec other = spec;
    other.stages[1].program = "other0";
    plant.stop_line(camera_of(0));
    const ChangeId change = plant.put(other).changes.at(0);
    plant.run(3 * kSecond);
    plant.cancel(change);
    plant.run(3 * kSecond);
    plant.start_line(camera_of(0));
  }
  void move_stage() {
    const NodeIndex node = node_of_tracker();
    drain(node);
    plant.run(4 * kSecond);
    EXPECT_NE(node_of_tracker(), node);
    plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, Mode{}}}});
  }
  void lend_the_sink() {
    spec.stages[1].on = {edge_of(1)};
    expect_commit(plant.put(spec));
    rehost(edge_of(0), edge_of(2));
    rehost(edge_of(2), edge_of(0));
    spec.stages[1].on = {edge_of(1), edge_of(2)};
    ASSERT_FALSE(plant.put(spec).refusal);
  }
  void swap_for_a_spare() {
    swap_machine();
    boot_after(3 * kSecond);
  }

  std::string backup;
  int recipes = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoEvents,
                         ::testing::Range<std::uint64_t>(0, TwoEvents::kEvents* TwoEvents::kEvents * 2));

TEST_P(TwoEvents, LeaveOneLineOfStates) {
  start(spec);
  backup = back_up();
  for (const std::uint64_t event : {GetParam() / 2 % kEvents, GetParam() / 2 / kEvents}) {
    play(static_cast<Event>(event));
    plant.run(2 * kSecond);
  }
  expect_it_goes_on();
  EXPECT_EQ(beginnings(), 1);
}

}  // namespace
}  // namespace hollowmere::simulation
