// A state ends with the first result of a spec that lacks it, and not before. These stories lose the keeper's machine
// while such a spec is on trial, and then abort it.

#include <gmock/gmock.h>

#include "simulation/descent_script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

class Endings : public Descent {
 protected:
  // The other chain's line stands still, so the trial stays open.
  ChangeId begin_open_trial(const Spec& next) {
    plant.stop_line(camera_of(1));
    Spec other = plant.line("other", "other0", 1);
    other.deadline_us = spec.deadline_us;
    other.stages[0].on = {edge_of(2)};
    const controller::Reply reply = plant.changeover({plant.step(next), plant.step(other)});
    EXPECT_FALSE(reply.refusal) << reply.refusal->message;
    return reply.changes.at(0);
  }
  void lose_power_and_abort(ChangeId change) {
    ASSERT_EQ(plant.state_of(change), ChangeState::trial);
    cut_power();
    boot_after(kMillisecond);
    plant.cancel(change);
    plant.run(3 * kSecond);
    plant.start_line(camera_of(0));
    const std::size_t before = heard().size();
    plant.run(3 * kSecond);
    EXPECT_GT(heard().size(), before);
  }
  void give_both_stages_a_state() {
    spec.stages[0] = spec.stages[1];
    spec.stages[0].program = "detect0";
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Endings, ::testing::Range<std::uint64_t>(0, 4));

TEST_P(Endings, N1878AWitnessThatHasMissedTheEndingBringsNoStateBack) {
  spec.stages[0].on = {edge_of(2)};
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  plant.stop_line(camera_of(0));
  spec.stages[1].program = "other0";
  spec.stages[1].state_bytes = 0;
  spec.stages[1].on = {edge_of(2)};
  const ChangeId change = begin_open_trial(spec);
  plant.run(3 * kSecond);
  // The keeper's notices pass this hop, and the new spec's frames do not.
  const Agents::Host& before_witness = plant.agents.host_of(is_passive() ? machine : switch_of(1));
  plant.agents.impair(before_witness, plant.agents.host_of(edge_of(1)), {1});
  plant.start_line(camera_of(0));
  EXPECT_EQ(plant.hears("strip", kSecond).back(), "other0");
  plant.stop_line(camera_of(0));
  plant.run(500 * kMillisecond);
  plant.agents.impair(before_witness, plant.agents.host_of(edge_of(1)), {0});
  plant.run(3 * kSecond);
  lose_power_and_abort(change);
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(Endings, N1752AStatelessBranchOfTheSpecOnTrialEndsNothing) {
  give_both_stages_a_state();
  start(spec);
  plant.stop_line(camera_of(0));
  Spec next = spec;
  next.stages[1].program = "other0";
  next.stages[1].state_bytes = 0;
  next.stages.push_back(next.stages[1]);
  next.stages[1].from = {sent_by(camera_of(0))};
  next.stages[2].from = {made_by(0), made_by(1)};
  const ChangeId change = plant.put(next).changes.at(0);
  plant.run(3 * kSecond);
  lose_power_and_abort(change);
  EXPECT_EQ(beginnings(), 2) << "one for each stage";
}

TEST_P(Endings, AStateThatASupersededTrialHasMovedOnIsNotTakenBack) {
  give_both_stages_a_state();
  start(spec);
  spec.params = R"({"recipe":2})";
  begin_open_trial(spec);
  plant.run(3 * kSecond);
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  spec.stages[1].program = "other0";
  const ChangeId change = begin_open_trial(spec);
  plant.run(3 * kSecond);
  lose_power_and_abort(change);
  EXPECT_EQ(beginnings(), 2) << "one for each stage";
}

// A timed change is set while the chain runs.
class TimedStates : public Endings {
 protected:
  Instant set_for_later(const Spec& next, Micros delay_us) {
    const Instant at = plant.instant_in(delay_us);
    const RefusalPtr refusal = plant.changeover({plant.step(next)}, at).refusal;
    EXPECT_FALSE(refusal) << refusal->message;
    return at;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, TimedStates, ::testing::Values(0, 1));

TEST_P(TimedStates, N2083ADeadNodeThatHasYetToRunTheStageHidesNoState) {
  spec.stages[0].on = spec.stages[1].on = {edge_of(1)};
  start(spec);
  spec.stages[1].on = {edge_of(2)};
  set_for_later(spec, 3'600 * kSecond);
  plant.run(kSecond);
  plant.agents.kill(plant.agents.host_of(edge_of(2)), false);
  plant.breakdowns.inflict(Breakdowns::Kind::cut_management, edge_of(2));
  plant.run(3 * kSecond);
  cut_power();
  boot_after(kMillisecond);
  expect_it_goes_on();
}

TEST_P(TimedStates, N2083ButItCountsFromItsTimeOnThoughNoControllerWorks) {
  spec.stages[0].on = spec.stages[1].on = {edge_of(1)};
  start(spec);
  spec.stages[1].on = {edge_of(2)};
  set_for_later(spec, 4 * kSecond);
  plant.run(2 * kSecond);
  lose_controllers();
  plant.run(3 * kSecond);
  cut_power();
  plant.controllers.group.start_all();
  boot_after(kMillisecond);
  expect_it_goes_on();
}

TEST_P(TimedStates, N2085ARetireEndsTheStateThoughAPutWasSetDuringItsTrial) {
  start(spec);
  plant.stop_line(camera_of(1));
  Spec other = plant.line("other", "other0", 1);
  other.deadline_us = spec.deadline_us;
  const ChangeId change = plant.changeover({ledger::Retire{"strip"}, plant.step(other)}).changes.at(0);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  Spec without = spec;
  without.stages.pop_back();
  set_for_later(without, 3'600 * kSecond);
  plant.start_line(camera_of(1));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::committed);
  expect_commit(plant.put(spec));
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(TimedStates, N2086ATimedSpecFindsNoOldStateAtAFormerSink) {
  start(spec);
  spec.params = R"({"recipe":2})";
  set_for_later(spec, 8 * kSecond);
  spec.params = R"({"recipe":3})";
  spec.sink = plc_of(1);
  expect_commit(interrupt(spec));
  ASSERT_EQ(beginnings(), 2);
  plant.run(6 * kSecond);
  ASSERT_EQ(plant.status("strip")->spec->sink, plc_of(0));
  EXPECT_EQ(beginnings(), 3);
}

TEST_P(TimedStates, N2092NorOneThatAnAbortedSpecHasLeftThere) {
  Spec tracked = spec;
  spec.stages.pop_back();
  start(spec);
  tracked.sink = plc_of(1);
  set_for_later(tracked, 9 * kSecond);
  tracked.params = R"({"try":1})";
  const ChangeId early = begin_open_trial(tracked);
  plant.run(2 * kSecond);
  ASSERT_EQ(beginnings(), 1);
  plant.cancel(early);
  plant.run(9 * kSecond);
  ASSERT_EQ(plant.status("strip")->spec->sink, plc_of(1));
  EXPECT_EQ(beginnings(), 2);
}

TEST_P(TimedStates, N2089ARenamedStageIsNotTakenForTheTimedSpecsStageOfThatName) {
  const auto with_trackers = [&](const std::vector<std::string>& names) {
    Spec graph = spec;
    graph.stages.clear();
    Stage fuse = spec.stages[0];
    for (const std::string& name : names) {
      fuse.from.push_back(made_by(graph.stages.size()));
      Stage& tracker = graph.stages.emplace_back(spec.stages[1]);
      tracker.name = name;
      tracker.from = {sent_by(spec.source)};
    }
    graph.stages.push_back(fuse);
    return graph;
  };
  start(with_trackers({"x"}));
  const Instant at = set_for_later(with_trackers({"x", "y"}), 3'600 * kSecond);
  const RefusalPtr refusal = plant.put(with_trackers({"y"})).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::change_open);
  plant.cancel(at);
  plant.run(2 * kSecond);
  expect_commit(plant.put(with_trackers({"y"})));
  EXPECT_EQ(beginnings(), 1);
}

TEST_P(TimedStates, N2091ASmallerLimitNeedsInterruptThoughItsChainIsRevokedForNow) {
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(1));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("strip")->state, State::revoked);
  spec.stages[1].on = {edge_of(2)};
  Spec smaller = spec;
  smaller.stages[1].state_bytes /= 2;
  const RefusalPtr refusal = plant.changeover({plant.step(smaller)}, plant.instant_in(3'600 * kSecond)).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::needs_interrupt);
  set_for_later(spec, 3'600 * kSecond);
}

TEST_P(TimedStates, N2091OrHasYetToRun) {
  const ledger::Put first = plant.step(spec);
  plant.set_program("strip", camera_of(0), {0});
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::Decide{{first}}}}).refusal);
  plant.run(kSecond);
  ASSERT_TRUE(heard().empty());
  spec.stages[1].state_bytes /= 2;
  const RefusalPtr refusal = plant.changeover({plant.step(spec)}, plant.instant_in(3'600 * kSecond)).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::needs_interrupt);
}

TEST_P(TimedStates, N2084TheWayBackToAnEarlierPhaseLosesNoFrame) {
  spec.release_us = 0;
  start(spec);
  spec.release_us = spec.period_us * 3 / 4;
  const ChangeId change = begin_open_trial(spec);
  plant.run(2 * kSecond);
  plant.cancel(change);
  const Script::Words words = plant.hears("strip", 2 * kSecond);
  ASSERT_EQ(words.back(), "track0");
  EXPECT_EQ(beginnings(), 1);
  expected_failure("N2084", words == Script::Words{"track0"});
}

// Each of these loses a keeper's notices on every grant, and its machine's power at once after that.
class LostNotices : public Endings {
 protected:
  void TearDown() override {}

  void run_until(const std::function<bool()>& is_done) {
    for (int steps = 0; !is_done(); plant.run(100)) ASSERT_LT(++steps, 30'000);
  }
  void lose_from(NodeIndex node, double loss) {
    for (const Agents::Host& host : plant.agents.hosts()) plant.agents.impair(plant.agents.host_of(node), host, {loss});
  }
  void lose_power_now() {
    ASSERT_TRUE(plant.breakdowns.inflict(Breakdowns::Kind::kill, machine));
    states.lose_power(machine);
    for (const NodeIndex node : {machine, edge_of(1), edge_of(2)}) lose_from(node, 0);
  }
  [[nodiscard]] bool has_given_no_wrong_state() const try {
    states.require_no_old_state();
    return true;
  } catch (const Violation&) {
    return false;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LostNotices, ::testing::Values(1));

TEST_P(LostNotices, N1330TheCopyThatWasHeardLivesOn) {
  spec.standby = true;
  start(spec);
  std::string maker;
  plant.agents.programs.on_result = [&](const attachment::Result& result) {
    if (!result.origins.empty()) maker = result.origins.back().node;
  };
  run_until([&] { return !maker.empty(); });
  const std::string preferred = maker;
  plant.agents.programs.on_work = [&](const auto& program, const auto&, const auto&) {
    if (program.name != "track0" || program.node != preferred) return;
    lose_from(*plant.plant->find_node(preferred), 1);
    lose_from(machine, 1);
  };
  run_until([&] { return maker != preferred; });
  plant.agents.programs.on_work = [](const auto&, const auto&, const auto&) {};
  lose_power_now();
  boot_after(3 * kSecond);
  expected_failure("N1330", has_given_no_wrong_state());
}

TEST_P(LostNotices, N1878AnEndedStateStaysEnded) {
  start(spec);
  plant.stop_line(camera_of(0));
  spec.stages[1].program = "other0";
  spec.stages[1].state_bytes = 0;
  const ChangeId change = begin_open_trial(spec);
  plant.run(3 * kSecond);
  bool is_heard = false;
  plant.agents.programs.on_result = [&](const attachment::Result& result) { is_heard |= result.payload.size() > 0; };
  plant.agents.programs.on_work = [&](const auto& program, const auto&, const auto&) {
    if (program.name != "other0") return;
    lose_from(machine, 1);
    plant.breakdowns.inflict(Breakdowns::Kind::cut_management, machine);
    plant.stop_line(camera_of(0));
  };
  plant.start_line(camera_of(0));
  run_until([&] { return is_heard; });
  plant.agents.programs.on_work = [](const auto&, const auto&, const auto&) {};
  plant.agents.kill(plant.agents.host_of(machine), false);
  states.lose_power(machine);
  lose_from(machine, 0);
  plant.run(500 * kMillisecond);
  plant.breakdowns.heal();
  plant.agents.start(plant.agents.host_of(machine));
  plant.run(5 * kSecond);
  plant.cancel(change);
  plant.run(3 * kSecond);
  plant.start_line(camera_of(0));
  EXPECT_EQ(plant.hears("strip", 3 * kSecond).back(), "track0");
  expected_failure("N1878", beginnings() == 2);
}

// The sink's agent learns of the new spec from a table, in which the chain has a later revision. An inquest would then
// have to wait for the witness.
TEST(FirstKeeper, N1992HoldsNoInquestThoughItHearsLateOfItsStates) {
  Script plant;
  plant.start_model("m", edge_of(0));
  Spec spec = plant.line("press", "m");
  spec.sink = plc_of(1);
  plant.admit(spec);
  plant.breakdowns.cut_off_hall(1, 500 * kMillisecond);
  spec.stages[0].state_bytes = 100;
  spec.period_us = 40'000;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(100 * kMillisecond);
  spec.params = R"({"recipe":2})";
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(200 * kMillisecond);
  plant.breakdowns.cut_off_hall(0, 600 * kMillisecond);
  EXPECT_EQ(plant.hears("press", 3 * kSecond), Script::Words{"m"});
}

}  // namespace
}  // namespace hollowmere::simulation
