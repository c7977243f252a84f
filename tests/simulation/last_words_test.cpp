// N2580: a held word is due just as its host's stint ends, so the least lag lets the next host overtake it.

#include <gmock/gmock.h>

#include "simulation/two_hosts.h"

namespace hollowmere::simulation {
namespace {

class HeldWords : public ::testing::TestWithParam<Micros> {
 protected:
  static constexpr Micros kHold = 120 * kMillisecond;

  static void start(TwoHosts& plant, Micros hold_us) {
    plant.spec.stages[0].on = {edge_of(2)};
    plant.spec.deadline_us = 200'000;
    plant.spec.deliver_at_us = static_cast<std::int32_t>(hold_us);
    plant.start();
  }
  // The PLC's host stalls from just before its stint's last word is due, for less than would be a fault.
  static void stall_at_the_handover(TwoHosts& plant, Micros stall_us) {
    const auto after_us = [&] {
      const auto& stints = plant.status("c")->stints;
      const auto next = std::ranges::find(stints, plant.spare(), &Stint::host);
      return next == stints.end() ? 0 : next->after_us;
    };
    ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return after_us() != 0; }));
    plant.run(after_us() - 2 * kMillisecond - plant.record.tables().time_us);
    plant.breakdowns.inflict(TwoHosts::Kind::pause, plant.former);
    plant.run(stall_us);
    plant.breakdowns.heal();
    plant.run(kSecond);
  }
};
INSTANTIATE_TEST_SUITE_P(Stall, HeldWords, ::testing::Values(5'000, 15'000, 25'000, 35'000));

TEST_P(HeldWords, N2580ADrainKeepsTheirOrderAndLosesNone) {
  TwoHosts plant(false);
  start(plant, kHold);
  plant.set_mode(plant.former, Mode::draining);
  stall_at_the_handover(plant, GetParam());
  plant.expect_each_cycle_once();
}

TEST_P(HeldWords, N2580AFalseAlarmKeepsTheirOrderAndTheirTime) {
  for (const Micros hold_us : {kHold, Micros{0}}) {
    SCOPED_TRACE(hold_us);
    TwoHosts plant(false);
    start(plant, hold_us);
    plant.cut_cable(plant.former);
    ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.plcs_host() != plant.former; }));
    plant.breakdowns.heal();
    stall_at_the_handover(plant, GetParam());
    plant.expect_no_cycle_twice();
    if (hold_us == 0) continue;
    const auto age_of = [](const Programs::Frame& word) { return word.at - word.instance_us; };
    const Micros held_us = age_of(plant.heard().back());
    for (const Programs::Frame& word : plant.heard()) EXPECT_GT(age_of(word), held_us - 2 * kMillisecond);
  }
}

}  // namespace
}  // namespace hollowmere::simulation
