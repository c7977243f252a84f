// N2320: a put gives a chain a far longer period shortly before its timed change.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// The parameter says whether the put is part of a changeover of two chains.
class SlowSpecBeforeATimedChange : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr std::int32_t kQuick = 100'000;
  static constexpr std::int32_t kSlow = 1'000'000;

  SlowSpecBeforeATimedChange() {
    for (const char* model : {"old", "slow", "timed"}) plant.start_model(model, edge_of(0));
    plant.start_model("old", edge_of(1));
    plant.admit(press("old"));
    at = plant.instant_in(4 * kSecond);
  }

  [[nodiscard]] Spec press(std::string model, std::int32_t period_us = kQuick) const {
    Spec spec = plant.line("press", std::move(model));
    spec.period_us = period_us;
    spec.release_us = kQuick * 9 / 10;
    return spec;
  }
  controller::Reply set_timed_change() { return plant.changeover({plant.step(press("timed"))}, at); }
  // Its first frame can come only after `at`.
  ChangeId put_slow_spec() {
    plant.run(at.plant_us - 1'700 * kMillisecond - plant.record.plant_now());
    std::vector<ledger::Step> steps{plant.step(press("slow", kSlow))};
    if (GetParam()) steps.emplace_back(plant.step(plant.line("gauge", "old", 1)));
    return plant.changeover(std::move(steps)).changes.at(0);
  }
  [[nodiscard]] Micros longest_silence() const {
    Micros longest_us = 0;
    const auto& heard = plant.agents.programs.log_of("press").heard;
    for (std::size_t next = 1; next < heard.size(); ++next)
      longest_us = std::max(longest_us, heard[next].at - heard[next - 1].at);
    return longest_us;
  }

  Script plant{1, [](Layout& layout) { layout.timing.hyperperiod_us = kSlow; }};
  Instant at;
};

INSTANTIATE_TEST_SUITE_P(AloneOrNot, SlowSpecBeforeATimedChange, ::testing::Bool());

TEST_P(SlowSpecBeforeATimedChange, LeavesTheRunningOneItsFrames) {
  ASSERT_FALSE(set_timed_change().refusal);
  const ChangeId change = put_slow_spec();
  EXPECT_EQ(plant.hears("press", 4 * kSecond), (Script::Words{"old", "timed"}));
  EXPECT_LT(longest_silence(), kQuick * 3 / 2);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
}

TEST_P(SlowSpecBeforeATimedChange, TakesOverIfThatIsCancelled) {
  ASSERT_FALSE(set_timed_change().refusal);
  const ChangeId change = put_slow_spec();
  plant.run(300 * kMillisecond);
  ASSERT_FALSE(plant.cancel(at).refusal);
  EXPECT_EQ(plant.hears("press", 5 * kSecond), (Script::Words{"old", "slow"}));
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
}

TEST_P(SlowSpecBeforeATimedChange, OnceArmedAllowsNoTimeBeforeItsFirstFrame) {
  const ChangeId change = put_slow_spec();
  plant.run(300 * kMillisecond);
  ASSERT_EQ(plant.state_of(change), ChangeState::armed);
  const RefusalPtr refusal = set_timed_change().refusal;
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->reason, Reason::too_late);
  at.plant_us += kSlow;
  ASSERT_FALSE(set_timed_change().refusal);
  EXPECT_EQ(plant.hears("press", 5 * kSecond), (Script::Words{"old", "slow", "timed"}));
}

}  // namespace
}  // namespace hollowmere::simulation
