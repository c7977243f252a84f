// Hosts whose clocks run at different rates.

#include <gtest/gtest.h>

#include "base/slew.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

constexpr std::array kAgents{kSw1, kEdge1, kEdge2, kSw2};

class Drift : public testing::Test {
 protected:
  Drift() {
    rig.delay = [](const Datagram&) { return 100; };
    rig.after_poll = [this](Rig::Process& process, const Output& output) {
      for (const carrier::Order& order : output.for_carrier) {
        if (const auto* clock = std::get_if<carrier::SetClock>(&order)) offsets_us[process.nodes[0]] = clock->offset_us;
      }
    };
    rig.run(kSecond);
    rig.send(Way{.attached = true}.install(rig.plant_time()));
    rig.run(kSecond);
  }

  // The plant time of the agent's carrier, less the controllers'.
  Micros lead_of(NodeIndex node) { return offsets_us.at(node) + rig.at(node).clock_us - rig.plant_offset; }

  // The edge node's clock gains 200 ppm on the others, or loses them.
  void drift(int direction, Micros span) {
    for (; span > 0; span -= 10 * kMillisecond) {
      rig.at(kEdge1).clock_us += 2 * Micros{direction};
      rig.run(10 * kMillisecond);
    }
  }

  Rig rig;
  std::map<NodeIndex, Micros> offsets_us;
};

TEST_F(Drift, N1575AgentsWithoutControllersKeepTheirClocksTogether) {
  rig.answers = [](auto, auto&) { return false; };
  for (const int direction : {1, -1, -1}) {
    drift(direction, 20 * kSecond);
    for (const NodeIndex node : kAgents) EXPECT_NEAR(lead_of(node), lead_of(kEdge1), 300) << direction;
  }
}

TEST_F(Drift, N1575AnAgentThatIsCutOffAloneKeepsTheControllersTime) {
  rig.fault(kEdge1, {Fault::Kind::cut});
  for (const int direction : {1, -1, -1}) {
    drift(direction, 20 * kSecond);
    for (const NodeIndex node : kAgents) EXPECT_NEAR(lead_of(node), 0, 300) << direction;
  }
}

TEST_F(Drift, N1592ATimeServiceThatSlewsAHostMovesNoPlantTime) {
  SlewMeter meter;
  Rig::Process& host = rig.at(kEdge1);
  const auto tell = [&] { host.agent->set_slew(meter.note(rig.now() + host.clock_us, rig.now())); };
  tell();
  for (const Micros gain_us : {100, -100, -100}) {
    for (int step = 0; step < 2'000; ++step) {
      rig.run(1'200);
      host.clock_us += gain_us;
      tell();
      // The carrier's offset is that of the last tick.
      ASSERT_NEAR(lead_of(kEdge1), 0, 1'200) << step;
      ASSERT_EQ(rig.silences(), std::vector<std::string>());
    }
  }
}

TEST_F(Drift, AClockThatJumpsMovesNoNeighbourThatLacksAController) {
  rig.answers = [](auto, auto&) { return false; };
  rig.run(2 * kSecond);
  rig.step_clock(kEdge1, 50 * kMillisecond);
  rig.run(20 * kSecond);
  for (const NodeIndex node : {kSw1, kEdge2, kSw2}) EXPECT_NEAR(lead_of(node), 0, 300);
}

}  // namespace
}  // namespace hollowmere::agent
