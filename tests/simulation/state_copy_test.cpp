// N1331: a stage with state that may run only on its sink's host gets a copy on another machine (model/state_copy.h).

#include <gmock/gmock.h>

#include "model/state_copy.h"
#include "simulation/descent_script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;
using testing::HasSubstr;

class PinnedTracker : public Descent {
 protected:
  PinnedTracker() { spec.stages[1].on = {machine}; }

  [[nodiscard]] NodeIndex node_of_copy() const { return node_of_tracker(); }  // which is that of the last stage
  void expect_it_outlasts_the_host() {
    for (const Micros outage_us : {3 * kSecond, kMillisecond}) {
      cut_power();
      boot_after(outage_us);
      expect_it_goes_on();
    }
    EXPECT_EQ(beginnings(), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedTracker, ::testing::Values(1, 3));

TEST_P(PinnedTracker, N1331OutlastsItsMachine) {
  start(spec);
  EXPECT_THAT(plant.hears("strip", kSecond), testing::ElementsAre("track0"));
  EXPECT_NE(node_of_copy(), machine);
  expect_it_outlasts_the_host();
}

TEST_P(PinnedTracker, N1331AlsoAfterItsCopyHasDiedOnAStoppedLine) {
  start(spec);
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  plant.breakdowns.inflict(Kind::kill, node_of_copy());
  boot_after(3 * kSecond);
  cut_power();
  plant.start_line(camera_of(0));
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PinnedTracker, N1331AlsoOnTheFallbackOfItsCopy) {
  spec.protection = Protection::edge;
  spec.deadline_us = 10 * spec.period_us;
  start(spec);
  EXPECT_THAT(plant.hears("strip", kSecond), testing::ElementsAre("track0"));
  plant.breakdowns.inflict(Kind::pause, node_of_copy());
  plant.run(5 * spec.period_us);
  expect_it_outlasts_the_host();
}

TEST_P(PinnedTracker, N1331AlsoWhileItSkips) {
  start(spec);
  plant.agents.programs.on_work = [](const auto& program, const auto&, attachment::Done& done) {
    if (program.name == "track0")
      std::tie(done.cause, done.output) = std::pair(attachment::Cause::nothing, attachment::Buffer());
  };
  plant.run(kSecond);
  cut_power();
  plant.agents.programs.on_work = [](const auto&, const auto&, const auto&) {};
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PinnedTracker, N1331TheCopyComesAndGoesWithoutALostFrameOrAReset) {
  const Spec pinned = spec;
  spec.stages[1].on = {edge_of(1)};
  start(spec);
  plant.agents.programs.on_result = [&](const attachment::Result& result) {
    was_told_of_reset |= result.state_since.has_value();
  };
  expect_commit(plant.put(pinned));
  const Revision generation = plant.status("strip")->generation;
  ASSERT_FALSE(plant.put(pinned).refusal);
  EXPECT_EQ(plant.status("strip")->generation, generation);
  expect_commit(plant.put(spec));
  EXPECT_TRUE(std::ranges::none_of(plant.status("strip")->spec->stages, is_copy));
  EXPECT_THAT(heard(), testing::Each(testing::Field(&States::Turn::missed, 0)));
  expect_commit(plant.put(pinned));
  expect_it_outlasts_the_host();
}

TEST_P(PinnedTracker, N1331BeginsAnewIfBothMachinesLosePower) {
  start(spec);
  const NodeIndex copy = node_of_copy();
  cut_power();
  plant.breakdowns.inflict(Kind::kill, copy);
  boot_after(3 * kSecond);
  EXPECT_EQ(beginnings(), 2);
  EXPECT_TRUE(was_told_of_reset);
}

TEST_P(PinnedTracker, N1331IsRefusedIfItsLoopCannotPassAnotherMachine) {
  spec.stages[1].wcet_us = spec.period_us - 250;
  const RefusalPtr refusal = plant.put(spec).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_THAT(refusal->message, HasSubstr("stages[2] keeps a copy"));
}

TEST_P(PinnedTracker, N2034ItsCopyUsesAServerThatWasAddedLater) {
  const auto set_plant = [&](const Layout& layout) {
    const auto change = std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
    const RefusalPtr refusal = plant.ask(controller::Write{{change}}).refusal;
    ASSERT_FALSE(refusal) << refusal->message;
  };
  const Layout whole = plant.record.tables().plant->layout();
  Layout smaller = whole;
  smaller.nodes[edge_of(2)].removed = true;
  for (Link& link : smaller.links) link.removed |= link.a == edge_of(2) || link.b == edge_of(2);
  plant.breakdowns.inflict(Kind::kill, edge_of(2));
  set_plant(smaller);
  spec.stages[0].on = {machine};
  start(spec);
  set_plant(whole);
  boot_after(kMillisecond);
  plant.breakdowns.inflict(Kind::kill, edge_of(1));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("strip")->state, State::running);
  EXPECT_EQ(node_of_copy(), edge_of(2));
  expect_it_goes_on();
}

TEST_P(PinnedTracker, N2037AConditionMayNameTheSpecAsItWasSent) {
  start(spec);
  const auto put_if = [&](Spec expected) {
    expected.max_miss = plant.status("strip")->spec->max_miss;  // which numbers the simulation's puts
    ledger::Put put = plant.step(spec);
    put.if_spec = std::make_shared<const Spec>(expected);
    return plant.ask(controller::Write{{ledger::Decide{{put}}}}).refusal;
  };
  EXPECT_FALSE(put_if(spec));
  EXPECT_FALSE(put_if(*plant.status("strip")->spec));
  Spec other = spec;
  other.priority += 1;
  EXPECT_TRUE(put_if(other));
}

// Such a PLC has no `host`, but lives in the agent of the first server that it is cabled to.
class CabledPlc : public testing::Test {
 protected:
  void cable_to(const std::vector<NodeIndex>& servers) {
    plant.emplace(1, [&](Layout& layout) {
      Link& own =
          *std::ranges::find_if(layout.links, [](const Link& one) { return one.a == plc_of(0) || one.b == plc_of(0); });
      std::tie(own.a, own.b) = std::pair(servers.front(), plc_of(0));
      Link second = own;
      std::tie(second.id, second.a) = std::pair("second", servers.back());
      if (servers.size() > 1) layout.links.push_back(second);
    });
    plant->start_model("track0", edge_of(0));
    spec = plant->line("strip", "track0");
    spec.period_us = spec.deadline_us = 40'000;
    spec.readmit = true;
    spec.stages[0].state_bytes = 500;
  }

  std::optional<Script> plant;
  Spec spec;
};

TEST_F(CabledPlc, N2081GetsNoStateThatItsOnlyServerWouldLose) {
  cable_to({edge_of(0)});
  const RefusalPtr refusal = plant->put(spec).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_THAT(refusal->message, HasSubstr("would be lost with edge0"));
}

TEST_F(CabledPlc, N2081HasACopyOnItsSecondServer) {
  cable_to({edge_of(0), edge_of(1)});
  plant->admit(spec);
  plant->run(kSecond);
  plant->breakdowns.inflict(Kind::kill, edge_of(0));
  States& states = plant->agents.programs.states;
  states.lose_power(edge_of(0));
  plant->breakdowns.heal();
  plant->run(5 * kSecond);
  EXPECT_EQ(plant->hears("strip", kSecond), Script::Words{"track0"});
  EXPECT_EQ(std::ranges::count(states.heard_of("strip"), 1, &States::Turn::count), 1);
}

// No ledger of this release takes such a put, so the spec is written into the backup of a chain that is revoked.
class PinnedTrackerOfAnOlderRelease : public PinnedTracker {
 protected:
  // Returns as soon as the chain runs on the host.
  void upgrade_with(std::int32_t wcet_us) {
    spec.stages[1].on = {edge_of(1)};
    spec.stages[0].on = {edge_of(2)};
    start(spec);
    plant.breakdowns.inflict(Kind::kill, edge_of(1));
    plant.run(3 * kSecond);
    ledger::Tables tables = ledger::decode_tables(back_up());
    auto chain = std::make_shared<Chain>(*tables.chains[0]);
    ASSERT_EQ(chain->state, State::revoked);
    spec.stages[1].on = {machine};
    spec.stages[1].wcet_us = wcet_us;
    spec.max_miss = chain->spec->max_miss;
    chain->spec = std::make_shared<const Spec>(spec);
    tables.chains.edit(0) = chain;
    lose_controllers();
    restore_only(ledger::encode_tables(tables));
    plant.breakdowns.heal();
    const std::size_t results = heard().size();
    for (int steps = 0; steps < 100 && heard().size() < results + 5; ++steps) plant.run(100 * kMillisecond);
    ASSERT_EQ(plant.status("strip")->state, State::running);
    ASSERT_EQ(node_of_tracker(), machine);
    before = beginnings();
  }
  void upgrade() { upgrade_with(spec.stages[1].wcet_us); }
  void upgrade_with_no_time_for_a_copy() { upgrade_with(spec.period_us - 4'000); }

  [[nodiscard]] bool has_committed_copy() const {
    return is_copy(plant.status("strip")->committed().spec->stages.back());
  }
  void expect_it_outlasts_a_loss_of_power() {
    cut_power();
    boot_after(3 * kSecond);
    EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});
    EXPECT_EQ(beginnings(), before);
  }

  std::ptrdiff_t before = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedTrackerOfAnOlderRelease, ::testing::Values(1));

TEST_P(PinnedTrackerOfAnOlderRelease, N1331KeepsItsStateOnceItsOwnerHasAddedTheCopy) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  spec.stages.push_back({.wcet_us = 100,
                         .out_bytes = spec.stages[1].out_bytes,
                         .on = {edge_of(1), edge_of(2)},
                         .program = std::string(kCopyProgram),
                         .state_bytes = 1});
  expect_commit(plant.put(spec));
  expect_it_outlasts_a_loss_of_power();
}

TEST_P(PinnedTrackerOfAnOlderRelease, N1331GetsItsCopyUnaskedAndLosesNoFrameForThat) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  EXPECT_EQ(plant.hears("strip", 5 * kSecond), Script::Words{"track0"});
  const Revision generation = plant.status("strip")->generation;
  ASSERT_FALSE(plant.put(spec).refusal);
  EXPECT_EQ(plant.status("strip")->generation, generation) << "its owner's file is no change";
  expect_it_outlasts_a_loss_of_power();
}

TEST_P(PinnedTrackerOfAnOlderRelease, N2036IsSafeFromTheMomentOfThatCommit) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  for (int steps = 0; steps < 5'000 && !has_committed_copy(); ++steps) plant.run(kMillisecond);
  ASSERT_TRUE(has_committed_copy());
  expect_it_outlasts_a_loss_of_power();
}

// The old grant has then drained before the commit.
TEST_P(PinnedTrackerOfAnOlderRelease, N2036AlsoIfItIsReleasedLateInItsPeriod) {
  spec.deadline_us = spec.period_us;
  spec.release_us = spec.period_us * 9 / 10;
  ASSERT_NO_FATAL_FAILURE(upgrade());
  for (int steps = 0; steps < 5'000 && !has_committed_copy(); ++steps) plant.run(kMillisecond);
  ASSERT_TRUE(has_committed_copy());
  expect_it_outlasts_a_loss_of_power();
}

TEST_P(PinnedTrackerOfAnOlderRelease, N2095HoldsNoMoreRoomWhileItsLineStandsStill) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  plant.stop_line(camera_of(0));
  plant.run(6 * kSecond);
  expected_failure("N2095", plant.status("strip")->grants.size() == 1);
}

TEST_P(PinnedTrackerOfAnOlderRelease, N1933CanGoBackToItsSpecThoughNoCopyFits) {
  ASSERT_NO_FATAL_FAILURE(upgrade_with_no_time_for_a_copy());
  EXPECT_EQ(plant.hears("strip", 3 * kSecond), Script::Words{"track0"});
  Spec without = spec;
  without.stages.pop_back();
  expect_commit(plant.put(without));
  expect_commit(plant.put(spec));
  EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});

  ASSERT_FALSE(plant.retire("strip").refusal);
  plant.run(2 * kSecond);
  EXPECT_TRUE(plant.put(spec).refusal) << "N1932";
}

TEST_P(PinnedTrackerOfAnOlderRelease, N2093AlsoAfterAnotherOfItsSpecsHasGotOne) {
  ASSERT_NO_FATAL_FAILURE(upgrade_with_no_time_for_a_copy());
  Spec quick = spec;
  quick.stages[1].wcet_us = 1'000;
  expect_commit(interrupt(with_copy(quick).value()));
  ASSERT_TRUE(has_committed_copy());
  expect_commit(interrupt(spec));
  EXPECT_FALSE(has_committed_copy());
  EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});
}

TEST_P(PinnedTrackerOfAnOlderRelease, N2322LosesItsCopyToNoPlainPut) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  plant.run(5 * kSecond);
  ASSERT_TRUE(has_committed_copy());
  Spec slow = spec;
  slow.stages[1].wcet_us = spec.period_us - 4'000;
  Spec forked = spec;  // no copy can follow its last stage
  forked.other_sinks = {{plc_of(1)}};
  forked.sink_from = made_by(1);
  forked.stages.push_back(spec.stages[0]);
  forked.stages[2].from = {made_by(0)};
  for (const Spec& next : {slow, forked}) {
    const RefusalPtr refusal = plant.put(next).refusal;
    ASSERT_TRUE(refusal);
    EXPECT_EQ(refusal->reason, Reason::needs_interrupt);
    EXPECT_THAT(refusal->message, HasSubstr("be lost with"));
  }
  expect_it_outlasts_a_loss_of_power();
}

TEST_P(PinnedTrackerOfAnOlderRelease, N1331KeepsItsStateThoughNoCopyFits) {
  ASSERT_NO_FATAL_FAILURE(upgrade_with_no_time_for_a_copy());
  plant.run(3 * kSecond);
  cut_power();
  boot_after(3 * kSecond);
  EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});
  EXPECT_TRUE(beginnings() == before || was_told_of_reset);
  expected_failure("N1331", beginnings() == before);
}

}  // namespace
}  // namespace hollowmere::simulation
