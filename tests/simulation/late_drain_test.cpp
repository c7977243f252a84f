// N2302: a drain passes devices to another host and loses nothing, however late each agent hears of the instant.

#include "simulation/two_hosts.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

// Whether the camera changes hosts too, and the period.
class LateDrain : public ::testing::TestWithParam<std::tuple<bool, std::int32_t>> {
 protected:
  // `late` has a bit for each of the PLC's former host, its next one and the third server.
  static void drain(unsigned late, Micros delay_us) {
    const auto [camera_too, period_us] = GetParam();
    TwoHosts plant(camera_too, period_us);
    plant.spec.stages[0].on = {edge_of(2)};
    plant.spec.deadline_us = std::max(150'000, period_us);
    plant.start();
    const std::array nodes{plant.former, plant.spare(), edge_of(2)};
    for (std::size_t bit = 0; bit < nodes.size(); ++bit)
      plant.agents.host_of(nodes[bit]).news_delay_us = (late >> bit & 1) != 0 ? delay_us : 0;
    const Micros due_from_us = plant.status("c")->duty->from_us;
    plant.set_mode(plant.former, Mode::draining);
    EXPECT_EQ(plant.hears("c", kSecond + 3 * delay_us + 6 * Micros{period_us}), Script::Words{"m"});
    EXPECT_NE(plant.heard().back().agent, plant.former);
    EXPECT_THAT(plant.jumps_in(plant.sent()), ::testing::IsEmpty());
    plant.expect_each_cycle_once();

    // The counts trail the PLC by a deadline.
    const auto is_counted = [&](const Programs::Frame& frame) {
      return frame.instance_us >= due_from_us &&
             frame.instance_us + plant.spec.deadline_us + period_us <= plant.record.plant_now();
    };
    Delivery all;
    for (const Delivery& row : plant.agents.deliveries()) all.add(row);
    EXPECT_EQ(all.cycles(), all.on_time);
    EXPECT_GE(all.on_time, std::ranges::count_if(plant.heard(), is_counted));
    EXPECT_LE(all.on_time, (plant.heard().back().instance_us - due_from_us) / period_us + 1);
  }
};
INSTANTIATE_TEST_SUITE_P(CameraTooAndPeriod, LateDrain,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(20'000, 100'000, 500'000)));

TEST_P(LateDrain, N2302LosesNothing) {
  for (unsigned late = 1; late < 8; ++late) {
    for (const Micros delay_ms : {150, 560, 1'400}) {
      SCOPED_TRACE(fmt::format("agents {:03b} are {} ms late", late, delay_ms));
      drain(late, delay_ms * kMillisecond);
    }
  }
}

// The PLC's former host cannot tell these frames from those of a camera that has been replaced.
TEST(LateChange, N1260ANewSpecThroughAnotherHostLosesNothing) {
  TwoHosts plant(false, 100'000);
  plant.spec.stages[0].on = {edge_of(2)};
  plant.start();
  plant.agents.host_of(edge_of(2)).news_delay_us = 560 * kMillisecond;
  plant.set_mode(plant.former, Mode::cordoned);
  plant.spec.stages[0].out_bytes += 1'000;
  ASSERT_FALSE(plant.put(plant.spec).refusal);
  expected_failure("N1260", plant.hears("c", 3 * kSecond) == Script::Words{"m"});
  EXPECT_NE(plant.heard().back().agent, plant.former);
  plant.expect_each_cycle_once();
}

}  // namespace
}  // namespace hollowmere::simulation
