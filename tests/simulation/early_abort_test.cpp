// N2381: a change to a longer period is taken back within one of those periods of its instant.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// The chain joins two cameras, whose agents cannot know what the other does. The parameter says how long before the
// instant the change is taken back.
class SlowSpecTakenBack : public ::testing::TestWithParam<Micros> {
 protected:
  static constexpr std::int32_t kQuick = 100'000;
  static constexpr std::int32_t kSlow = 1'000'000;

  SlowSpecTakenBack() {
    for (const char* model : {"old", "slow", "third"}) plant.start_model(model, edge_of(0));
    plant.admit(join("old"));
  }

  [[nodiscard]] Spec join(std::string model, std::int32_t period_us = kQuick) const {
    Spec spec = plant.line("press", std::move(model));
    spec.other_sources = {{camera_of(1), spec.bytes}};
    spec.stages[0].name = "fuse";
    spec.stages[0].from = {sent_by(camera_of(0)), sent_by(camera_of(1))};
    spec.period_us = period_us;
    spec.release_us = kQuick / 2;
    return spec;
  }
  // A timed instant starts one of the slow spec's periods. The other lies just after a release of it, so that it could
  // have no frame before a way back at the start of its next period.
  ChangeId approach_slow_spec(bool is_timed, Micros lead_us) {
    Instant at = plant.instant_in(4 * kSecond);
    if (!is_timed) {
      at.plant_us += kQuick;
      plant.run(at.plant_us - 2'080 * kMillisecond - plant.record.plant_now());
    }
    const std::vector<ledger::Step> steps{plant.step(join("slow", kSlow))};
    const ChangeId change = (is_timed ? plant.changeover(steps, at) : plant.changeover(steps)).changes.at(0);
    plant.run(at.plant_us - lead_us - plant.record.plant_now());
    EXPECT_EQ(plant.status("press")->committed().until_us, at.plant_us);
    return change;
  }
  void expect_a_result_in_each_cycle() {
    const auto& heard = plant.agents.programs.log_of("press").heard;
    for (std::size_t next = 1; next < heard.size(); ++next) {
      EXPECT_EQ(heard[next].instance_us - heard[next - 1].instance_us, kQuick);
      EXPECT_EQ(heard[next].cause, attachment::Cause::none);
    }
  }

  Script plant{1, [](Layout& layout) { layout.timing.hyperperiod_us = kSlow; }};
};

INSTANTIATE_TEST_SUITE_P(Leads, SlowSpecTakenBack, ::testing::Values(230'000, 450'000, 950'000));

TEST_P(SlowSpecTakenBack, ByACancelCostsNoCycle) {
  ASSERT_FALSE(plant.cancel(approach_slow_spec(false, GetParam())).refusal);
  EXPECT_EQ(plant.hears("press", 3 * kSecond), Script::Words{"old"});
  expect_a_result_in_each_cycle();
}

TEST_P(SlowSpecTakenBack, NorIfItWasTimed) {
  ASSERT_FALSE(plant.cancel(approach_slow_spec(true, GetParam())).refusal);
  EXPECT_EQ(plant.hears("press", 3 * kSecond), Script::Words{"old"});
  expect_a_result_in_each_cycle();
}

TEST_P(SlowSpecTakenBack, NorByAnotherPut) {
  approach_slow_spec(false, GetParam() + 1'050 * kMillisecond);  // a put waits a second for an armed change
  ASSERT_FALSE(plant.put(join("third")).refusal);
  EXPECT_EQ(plant.hears("press", 3 * kSecond), (Script::Words{"old", "third"}));
  expect_a_result_in_each_cycle();
}

}  // namespace
}  // namespace hollowmere::simulation
