// What sinks count of the time between a backup and its restore.

#include "simulation/descent_script.h"

namespace hollowmere::simulation {
namespace {

class RestoredCounts : public Descent {};

INSTANTIATE_TEST_SUITE_P(Seeds, RestoredCounts, ::testing::Range<std::uint64_t>(0, 4));

TEST_P(RestoredCounts, N1935ATimedChangeThatWasMadeMeanwhileHasEachCycleCountedOnce) {
  spec.stages[1].state_bytes = 0;
  start(spec);
  spec.params = R"({"recipe":2})";
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, plant.instant_in(3 * kSecond)).refusal);
  plant.run(2 * kSecond);
  const std::string backup = back_up();
  lose_controllers();
  plant.run(5 * kSecond);
  restore_only(backup);
  plant.run(10 * kSecond);
  Delivery sum;
  for (const Delivery& row : plant.agents.deliveries()) sum.add(row);
  const std::int64_t sent = std::ssize(plant.agents.programs.log_of("strip").sent);
  EXPECT_LE(sum.cycles(), sent);
  EXPECT_GE(sum.on_time, sent - 25) << "only the first and the last frames may be uncounted";
}

}  // namespace
}  // namespace hollowmere::simulation
