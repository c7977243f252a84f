// A program that is fed by another one than before has to pass the trial.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// All three stages have the same sizes, and the line stands still, so a change with anything to try stays open.
ChangeState state_after_keeping(const std::vector<std::size_t>& kept) {
  Script plant;
  Spec spec = plant.line("press", "decode");
  spec.deadline_us = 100 * kMillisecond;
  spec.stages.resize(3, spec.stages[0]);
  spec.stages[1].program = "crop";
  spec.stages[2].program = "classify";
  for (const Stage& stage : spec.stages) plant.start_model(stage.program, edge_of(0));
  plant.admit(spec);
  plant.stop_line(camera_of(0));
  plant.run(200 * kMillisecond);
  Spec next = spec;
  next.priority += 1;
  next.stages.clear();
  for (const std::size_t index : kept) next.stages.push_back(spec.stages[index]);
  const ChangeId id = plant.put(next).changes.at(0);
  plant.run(2 * kSecond);
  return plant.state_of(id);
}

TEST(Rewiring, N2186ASpecWithoutItsMiddleStageIsTried) { EXPECT_EQ(state_after_keeping({0, 2}), ChangeState::trial); }

TEST(Rewiring, N2186SoIsOneWithoutItsLastStage) { EXPECT_EQ(state_after_keeping({0, 1}), ChangeState::trial); }

TEST(Rewiring, N2186AndOneWithItsStagesInAnotherOrder) {
  EXPECT_EQ(state_after_keeping({0, 2, 1}), ChangeState::trial);
}

TEST(Rewiring, TheSameStagesHaveNothingToTry) { EXPECT_EQ(state_after_keeping({0, 1, 2}), ChangeState::committed); }

}  // namespace
}  // namespace hollowmere::simulation
