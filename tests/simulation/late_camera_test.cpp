// What a sink hears of the frames that a camera sends onto a dead path, when it cannot know that there are any.

#include "simulation/coincidences.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

void admit_across_cells(Script& plant) {
  plant.start_model("old", edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(1);
  spec.period_us /= 2;
  plant.admit(spec);
}

std::ptrdiff_t untold_frames(Script& plant) {
  const Programs::Log& log = plant.agents.programs.log_of("press");
  return std::ranges::count_if(log.sent, [&](const Programs::Frame& frame) {
    return std::ranges::count(log.heard, frame.instance_us, &Programs::Frame::instance_us) != 1;
  });
}

TEST_P(Coincidences, ASinkHearsOfTheFramesOfACameraThatHearsLateOfARevocation) {
  admit_across_cells(plant);
  plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  plant.run(shift());
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.run(4 * kSecond);
  ASSERT_EQ(plant.status("press")->state, State::revoked);
  EXPECT_EQ(untold_frames(plant), 0);
}

TEST_P(Coincidences, ASinkHearsOfTheFramesOfACameraThatHearsLateOfARetire) {
  admit_across_cells(plant);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.run(200 * kMillisecond + shift());
  plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(untold_frames(plant), 0);
}

TEST_P(Coincidences, N1851ASinkHearsNothingOfATrialElsewhereWhoseAbortATimedChangeOvertakes) {
  for (const NodeIndex cell : {0, 1, 2}) {
    for (const char* model : {"old", "new"}) plant.start_model(model, edge_of(cell));
  }
  plant.admit(plant.line("press", "old"));
  const Instant at = plant.instant_in(4 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(plant.line("press", "new"))}, at).refusal);
  plant.stop_line(camera_of(1));
  const ChangeId change = plant.put(plant.line("press", "new", 1)).changes.at(0);
  plant.run(at.plant_us - plant.record.plant_now() - 60 * kMillisecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::trial);
  const std::size_t before = plant.agents.programs.log_of("press").heard.size();
  plant.cancel(change);
  plant.run(kSecond);
  const auto words = std::span(plant.agents.programs.log_of("press").heard).subspan(before);
  EXPECT_EQ(std::ranges::count(words, attachment::Cause::lost, &Programs::Frame::cause), 0);
  EXPECT_GT(std::ranges::count(words, attachment::Cause::none, &Programs::Frame::cause), 30);
}

TEST_P(Coincidences, ASinkHearsOfALateCamerasFramesIfThePathDiesAtTheRetire) {
  admit_across_cells(plant);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.breakdowns.inflict(Kind::cut_management, switch_of(0));
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(untold_frames(plant), 0) << "K11";
}

TEST_P(Coincidences, FramesThatAreLostBetweenACancelledRetireAndTheWayBackAreToldAndCounted) {
  admit_across_cells(plant);
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"press"}}, at).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - 200 * kMillisecond);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.run(130 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  plant.run(300 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(kSecond);
  // N1350. The retire below cuts off a last frame, which is not due.
  const Programs::Log& log = plant.agents.programs.log_of("press");
  const std::size_t misses =
      log.heard.size() - std::ranges::count(log.heard, attachment::Cause::none, &Programs::Frame::cause);
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(kSecond);
  EXPECT_EQ(untold_frames(plant), 0);
  EXPECT_EQ(missed("press"), misses);
}

TEST_P(Coincidences, N1350SoAreThoseOfAGraphThatHasSwitchedToACancelledSpec) {
  plant.start_model("old", edge_of(1));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(1);
  spec.other_sources = {{camera_of(2), spec.bytes}};
  spec.stages[0].from = {sent_by(camera_of(0)), sent_by(camera_of(2))};
  spec.period_us /= 2;
  plant.admit(spec);
  spec.params = R"({"threshold":1})";
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - 200 * kMillisecond);
  plant.breakdowns.inflict(Kind::silence_node, edge_of(1));
  plant.run(130 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  plant.run(300 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(kSecond);
  const Programs::Log& log = plant.agents.programs.log_of("press");
  const std::size_t misses =
      log.heard.size() - std::ranges::count(log.heard, attachment::Cause::none, &Programs::Frame::cause);
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(kSecond);
  ASSERT_GT(misses, 0U);
  expected_failure("N1350", untold_frames(plant) == 0 && missed("press") == misses);
}

}  // namespace
}  // namespace hollowmere::simulation
