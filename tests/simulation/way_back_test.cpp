// What cameras, models and PLCs see of a change that is cancelled near its instant, or meets a fault there.

#include <utility>

#include "simulation/coincidences.h"
#include "simulation/two_hosts.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using attachment::Cause;

// Each cycle from the first frame to the last has a turn, and each turn has one word at the sink.
void expect_unbroken(Script& plant, const std::string& id) {
  const Programs::Log& log = plant.agents.programs.log_of(id);
  const std::vector<Programs::Frame> sent = log.sent;
  plant.run(kSecond);
  for (std::size_t next = 1; next < sent.size(); ++next) {
    EXPECT_EQ(sent[next].instance_us - sent[next - 1].instance_us, sent[next].period_us);
    EXPECT_EQ(std::ranges::count(log.heard, sent[next].instance_us, &Programs::Frame::instance_us), 1);
  }
}

void run_until_before(Script& plant, const Instant& at, Micros lead_us) {
  plant.run(at.plant_us - plant.record.plant_now() - lead_us);
}

TEST_P(Coincidences, N1590ARetireThatIsCancelledBeforeItsLastTurnCostsNoPeriod) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}}, at).refusal);
  run_until_before(plant, at, 95 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  plant.run(kSecond);
  expect_unbroken(plant, "press");
  EXPECT_EQ(missed("press"), 0U);
}

TEST_P(Coincidences, N1843NoCycleIsDueAfterARetireWithinAPauseThatWasLeftOut) {
  plant.admit(simulated_line("press", 0));
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}}, at).refusal);
  run_until_before(plant, at, 30 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  plant.run(20 * kMillisecond + shift());
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(missed("press"), 0U);
}

// The sink expects the cancelled spec's rarer frames, unless it hears that the camera has gone on with the old one.
TEST_P(Coincidences, N1765FramesThatAreLostInAPauseWhichTheCameraLeavesOutAreTold) {
  for (const char* model : {"old", "new"}) plant.start_model(model, edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.period_us /= 2;
  plant.admit(spec);
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "new"))}, at).refusal);
  run_until_before(plant, at, 95 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  run_until_before(plant, at, 20 * kMillisecond);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.run(100 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(kSecond);
  expect_unbroken(plant, "press");
  const Programs::Log& log = plant.agents.programs.log_of("press");
  EXPECT_EQ(missed("press"), log.heard.size() - std::ranges::count(log.heard, Cause::none, &Programs::Frame::cause));
}

// A timed retire is cancelled so late that it leaves an interlude, and the chain is retired before that has ended.
class RetireInAnInterlude : public Coincidences {
 protected:
  void expect_no_miss(const Spec& spec, bool is_cancel_confirmed) {
    plant.admit(spec);
    const Instant at = plant.instant_in(2 * kSecond);
    ASSERT_FALSE(plant.changeover({ledger::Retire{spec.id}}, at).refusal);
    run_until_before(plant, at, 95 * kMillisecond);
    const controller::Write cancel{{ledger::Cancel{at.wall_us}}};
    plant.controllers.call(*plant.controllers.group.leader(), cancel, [](const auto& /*reply*/) {});
    if (is_cancel_confirmed) plant.run(50 * kMillisecond + 2 * shift());
    ASSERT_FALSE(plant.retire(spec.id).refusal);
    plant.run(2 * kSecond);
    ASSERT_TRUE(plant.status(spec.id)->interlude);
    EXPECT_EQ(missed(spec.id), 0U);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RetireInAnInterlude, ::testing::Range<std::uint64_t>(0, 8));

TEST_P(RetireInAnInterlude, N1843LeavesNoCycleDue) { expect_no_miss(simulated_line("press", 0), true); }

TEST_P(RetireInAnInterlude, N1843NorIfTheSourceHearsOfBothAtOnce) { expect_no_miss(simulated_line("press", 0), false); }

TEST_P(RetireInAnInterlude, N1843NorOfAnAttachedChain) {
  plant.start_model("old", edge_of(0));
  expect_no_miss(plant.line("press", "old"), true);
}

TEST_P(RetireInAnInterlude, N1910FramesThatWereLostBeforeItAreCounted) {
  plant.admit(simulated_line("press", 0));
  const Duty duty = *plant.status("press")->duty;
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}}, at).refusal);
  run_until_before(plant, at, 60 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  run_until_before(plant, at, 20 * kMillisecond);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(0));
  plant.run(70 * kMillisecond);
  const std::int64_t due = cycles_ended_by(duty, plant.record.plant_now());
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(2 * kSecond);
  const auto rows = delivery::add_up(plant.ask(controller::ReadDelivery{}).tallies);
  ASSERT_EQ(rows.size(), 1U);
  EXPECT_GE(rows.begin()->cycles(), static_cast<std::uint64_t>(due));
}

TEST_P(Coincidences, U9NoResultOfACancelledModelComesOnceItsChangeSaysAborted) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(1));
  for (const NodeIndex cell : {0, 2}) plant.admit(plant.line(cell == 0 ? "press" : "idle", "old", cell));
  plant.stop_line(camera_of(2));
  const ChangeId id =
      plant.changeover({plant.step(plant.line("press", "new")), plant.step(plant.line("idle", "new", 2))})
          .changes.at(0);
  plant.run(kSecond + shift());
  ASSERT_EQ(plant.hears("press", 100 * kMillisecond), Words{"new"});
  ASSERT_FALSE(plant.cancel(id).refusal);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(id) == ChangeState::aborted; }));
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
}

// The cancel is decided in time, but the disks take until after the instant to save it.
TEST_P(Coincidences, U18ACancelThatIsSavedAfterItsInstantLosesNoCycle) {
  plant.start_model("old", edge_of(0));
  Spec spec = plant.line("press", "old");
  plant.admit(spec);
  spec.source = camera_of(1);
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  run_until_before(plant, at, 200 * kMillisecond);
  set_sync_time(420 * kMillisecond + shift());  // a sync takes at least half of that
  ASSERT_FALSE(plant.cancel(at).refusal);
  set_sync_time(kMillisecond);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  EXPECT_EQ(missed("press"), 0U);
}

// The camera has stopped by then, as it was told to.
TEST_P(Coincidences, U18NorDoesThatOfARetire) {
  plant.start_model("old", edge_of(0));
  plant.admit(plant.line("press", "old"));
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}}, at).refusal);
  run_until_before(plant, at, 200 * kMillisecond);
  set_sync_time(420 * kMillisecond + shift());  // a sync takes at least half of that
  ASSERT_FALSE(plant.cancel(at).refusal);
  set_sync_time(kMillisecond);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Words{"old"});
  expected_failure("U18", missed("press") == 0);
}

TEST(ShorterDeadline, W15ItsFirstResultsAreOnTime) {
  Script plant;
  for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
  Spec slow = plant.line("press", "m");
  slow.deadline_us = 150'000;
  slow.deliver_at_us = 100'000;  // or its results would come early
  slow.stages[0].wcet_us = 15'000;
  slow.stages.resize(3, slow.stages[0]);
  for (const NodeIndex cell : {0, 1, 2}) slow.stages[cell].on = {edge_of(cell)};
  plant.admit(slow);
  Spec quick = plant.line("press", "m");
  quick.stages.clear();
  quick.deadline_us = 15'000;
  ASSERT_FALSE(plant.put(quick).refusal);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("press")->state, State::running);
  expected_failure("W15", std::ranges::none_of(plant.agents.programs.log_of("press").heard, &Programs::Frame::is_late));
}

// A source that cannot reach its camera fails its turns.
class RecipeAtItsTime : public ::testing::Test, protected TwoHosts {
 protected:
  RecipeAtItsTime() : TwoHosts(false) {}

  ChangeState state_after_failed_turns(bool is_cable_out) {
    start();
    spec.params = R"({"recipe":2})";
    const Instant at = instant_in(2 * kSecond);
    const ChangeId id = changeover({step(spec)}, at).changes.at(0);
    run_until_before(*this, at, 40 * kMillisecond);
    if (is_cable_out) cut_cable(camera_of(0));
    set_program("c", camera_of(0), {1, Mood::failing});
    breakdowns.heal();
    set_program("c", camera_of(0), {1, Mood::well});
    run(2 * kSecond);
    return state_of(id);
  }
};

TEST_F(RecipeAtItsTime, N1533IsNotBlamedForTheTurnsOfACameraThatItsHostCannotReach) {
  EXPECT_EQ(state_after_failed_turns(true), ChangeState::committed);
}

TEST_F(RecipeAtItsTime, N1533IsBlamedWhileTheCameraAnswersPings) {
  EXPECT_EQ(state_after_failed_turns(false), ChangeState::aborted);
}

TEST(NewHost, W12ItsProgramsAreUntestedUntilTheyAnswer) {
  TwoHosts plant(true);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.start();
  plant.stop_line(camera_of(0));
  plant.set_mode(plant.former, Mode::draining);
  plant.run(4 * kSecond);
  ASSERT_EQ(plant.plcs_host(), plant.spare());
  EXPECT_THAT(untested_names(*plant.status("c"), *plant.plant),
              ::testing::Contains(plant.plant->nodes()[plc_of(0)].id));
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_THAT(untested_names(*plant.status("c"), *plant.plant), ::testing::IsEmpty());
}

TEST(NewHost, W12ADrainGoesBackIfItsSourceFails) {
  TwoHosts plant(true);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.start();
  const NodeIndex former = source_host(*plant.plant, *plant.status("c")->grants.front().grant, camera_of(0));
  plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    // The copy on the other host is broken, which shows with its first turn.
    const bool has_left = std::ranges::none_of(change.after->grants, [&](const Holding& one) {
      return one.phase != Phase::draining && source_host(*plant.plant, *one.grant, camera_of(0)) == former;
    });
    plant.agents.programs.set({attachment::Role::source, plant.plant->nodes()[camera_of(0)].id, "c"},
                              {1, has_left ? Mood::failing : Mood::well});
  });
  plant.set_mode(former, Mode::draining);
  plant.run(4 * kSecond);
  expected_failure("W12", plant.hears("c", kSecond) == Script::Words{"m"});
}

}  // namespace
}  // namespace hollowmere::simulation
