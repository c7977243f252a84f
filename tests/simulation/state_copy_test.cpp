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

// No ledger of this release takes such a put, so the spec is written into the backup of a chain that is revoked.
class PinnedTrackerOfAnOlderRelease : public PinnedTracker {
 protected:
  void SetUp() override {
    Spec elsewhere = spec;
    elsewhere.stages[1].on = {edge_of(1)};
    elsewhere.stages[0].on = spec.stages[0].on = {edge_of(2)};
    start(elsewhere);
    plant.breakdowns.inflict(Kind::kill, edge_of(1));
    plant.run(3 * kSecond);
    ledger::Tables tables = ledger::decode_tables(back_up());
    auto chain = std::make_shared<Chain>(*tables.chains[0]);
    ASSERT_EQ(chain->state, State::revoked);
    elsewhere = *chain->spec;
    elsewhere.stages[1].on = {machine};
    chain->spec = std::make_shared<const Spec>(elsewhere);
    tables.chains.edit(0) = chain;
    lose_controllers();
    restore(ledger::encode_tables(tables));
    ASSERT_EQ(node_of_tracker(), machine);
    before = beginnings();
  }

  std::ptrdiff_t before = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedTrackerOfAnOlderRelease, ::testing::Values(1));

TEST_P(PinnedTrackerOfAnOlderRelease, N1331KeepsItsStateOnceItsOwnerHasAddedTheCopy) {
  spec.stages.push_back({.wcet_us = 100,
                         .out_bytes = spec.stages[1].out_bytes,
                         .on = {edge_of(1), edge_of(2)},
                         .program = std::string(kCopyProgram),
                         .state_bytes = 1});
  expect_commit(plant.put(spec));
  cut_power();
  boot_after(3 * kSecond);
  EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});
  EXPECT_EQ(beginnings(), before);
}

TEST_P(PinnedTrackerOfAnOlderRelease, N1331KeepsItsStateAsItIs) {
  cut_power();
  boot_after(3 * kSecond);
  EXPECT_EQ(plant.hears("strip", kSecond), Script::Words{"track0"});
  expected_failure("N1331", beginnings() == before);
}

}  // namespace
}  // namespace hollowmere::simulation
