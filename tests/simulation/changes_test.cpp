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

  Script plant{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Changes, ::testing::Values(1, 2, 3));

TEST_P(Changes, ASoundModelTakesOverAtOneFrame) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.admit(plant.line("press", "old"));
  ASSERT_FALSE(plant.put(plant.line("press", "new")).refusal);
  EXPECT_EQ(plant.hears("press", kSecond), (Words{"old", "new"}));
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Changes, ABrokenModelIsTakenBack) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0), Mood::failing);
  plant.admit(plant.line("press", "old"));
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
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0));
  plant.admit(plant.line("press", "old"));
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

}  // namespace
}  // namespace hollowmere::simulation
