// A spec is put and retired before its first frame, and its chain is put again.

#include "simulation/two_hosts.h"

namespace hollowmere::simulation {
namespace {

struct Pace {
  Micros lives_us = 0;
  Micros pause_us = 0;
};

class QuickRetires : public ::testing::TestWithParam<std::int32_t> {
 protected:
  // Bit n of `hosts` names the PLC's host for put n. The last put stays.
  void put_and_retire(TwoHosts& plant, unsigned hosts, Pace pace) {
    plant.spec.stages[0].on = {edge_of(2)};
    plant.spec.deadline_us = 300'000;
    for (unsigned turn = 0; turn < 3; ++turn) {
      const auto open = static_cast<NodeIndex>(hosts >> turn & 1);
      plant.set_mode(edge_of(open), Mode::open);
      plant.set_mode(edge_of(1 - open), Mode::cordoned);
      puts_us.push_back(plant.record.plant_now());
      ASSERT_FALSE(plant.put(plant.spec).refusal);
      plant.run(pace.lives_us);
      ASSERT_TRUE(turn == 2 || !plant.retire("c").refusal);
      plant.run(pace.pause_us);
    }
    plant.run(kSecond);
  }

  std::vector<Micros> puts_us;
};
INSTANTIATE_TEST_SUITE_P(Periods, QuickRetires, ::testing::Values(20'000, 100'000));

TEST_P(QuickRetires, N1901NoCycleIsToldTwice) {
  for (const unsigned hosts : {0b010U, 0b110U, 0b100U}) {
    for (const Micros lives_us : {10'000, 40'000, 90'000, 150'000}) {
      for (const Micros pause_us : {50'000, 450'000, 1'400'000}) {
        SCOPED_TRACE(testing::Message() << hosts << ", " << lives_us << ", " << pause_us);
        TwoHosts plant(false, GetParam());
        put_and_retire(plant, hosts, {lives_us, pause_us});
        plant.expect_no_cycle_twice();
      }
    }
  }
}

TEST_P(QuickRetires, N1901NorIsAnyToldOfTheTimeInWhichThereWasNoChain) {
  TwoHosts plant(false, GetParam());
  put_and_retire(plant, 0b110, {40'000, 2 * kSecond});
  for (const Programs::Frame& frame : plant.heard()) {
    for (const Micros put_us : puts_us)
      EXPECT_FALSE(put_us - kSecond < frame.instance_us && frame.instance_us < put_us) << frame.instance_us - put_us;
  }
}

TEST(RetiredSpec, N2051GivesNoResultThoughItsChainIsPutAgain) {
  constexpr std::int32_t kPeriod = 400'000;
  for (Micros armed_us = 0; armed_us < 2 * kPeriod; armed_us += kPeriod / 4) {
    Script plant(1, [](Layout& layout) { layout.timing.hyperperiod_us = kPeriod; });
    const auto line = [&](const std::string& model) {
      Spec spec = plant.line("c", model);
      spec.deadline_us = spec.period_us = kPeriod;
      spec.release_us = 360'000;
      return spec;
    };
    for (const std::string model : {"v1", "v2", "v3"}) plant.start_model(model, edge_of(0));
    plant.admit(line("v1"));
    ASSERT_FALSE(plant.put(line("v2")).refusal);
    plant.run(armed_us);
    ASSERT_FALSE(plant.retire("c").refusal);
    const Micros retired_us = plant.record.plant_now();
    plant.run(30 * kMillisecond);
    ASSERT_FALSE(plant.put(line("v3")).refusal);
    EXPECT_EQ(plant.hears("c", 4 * kSecond).back(), "v3");
    for (const Programs::Frame& frame : plant.agents.programs.log_of("c").heard) {
      const bool is_later_result = frame.trail != 0 && frame.instance_us > retired_us + 50 * kMillisecond;
      EXPECT_FALSE(is_later_result && plant.agents.programs.maker_of(frame) != "v3") << armed_us;
    }
  }
}

}  // namespace
}  // namespace hollowmere::simulation
