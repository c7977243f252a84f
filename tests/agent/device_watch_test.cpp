#include "agent/device_watch.h"

#include <gtest/gtest.h>

#include "dataplane/simulated.h"
#include "model/probes.h"

namespace hollowmere::agent {
namespace {

constexpr NodeIndex kPlc = 5;
constexpr Micros kEvery = micros(kPingEvery);

class NoListener : public dataplane::Listener {
  void on_keep_alive(dataplane::PortIndex /*port*/, const protocol::KeepAlive& /*keep_alive*/,
                     const dataplane::Arrival& /*arrival*/) override {}
  void on_pulse(dataplane::PortIndex /*port*/, const protocol::Pulse& /*pulse*/,
                const dataplane::Arrival& /*arrival*/) override {}
  void on_blocked(ResourceIndex /*link*/) override {}
  void on_probe(const protocol::Probe& /*probe*/) override {}
  void on_notice(const protocol::DefectNotice& /*notice*/) override {}
  void on_notice(protocol::LinkNotice /*notice*/) override {}
  void on_terms(const protocol::Terms& /*terms*/, ResourceIndex /*back*/) override {}
  void on_relayed(const protocol::RelayedReport& /*report*/) override {}
};

class SoundHost final : private NoListener, public dataplane::SimulatedDataplane {
 public:
  SoundHost() : SimulatedDataplane(1, 0, *this) {}
  [[nodiscard]] bool is_running(NodeIndex /*node*/) const override { return true; }
  std::optional<Micros> round_trip(ResourceIndex /*stretch*/) override { return 0; }
};

// N1586: a device that drops only its pings still gets its results.
class Knocks : public testing::Test {
 protected:
  enum Answers : std::uint8_t { kAll, kOnlyKnocks, kNone };

  Knocks() {
    const protocol::WayView stretch{.name = 1, .a = 0, .b = kPlc, .device = kPlc, .a_ip = 1, .b_ip = 2};
    const LinkIndex link = 0;
    watch.watch({&stretch, 1}, {&link, 1});
  }

  // Returns how many knocks were sent.
  int run(Micros time_us, Answers answers) {
    int knocks = 0;
    for (const Micros end = now + time_us; now < end;) {
      now += kEvery;
      std::vector<Ping> pings;
      watch.tick({now, now}, pings);
      for (const Ping& ping : pings) {
        knocks += ping.has_knock ? 1 : 0;
        if (answers == kAll) watch.on_echo(ping.echo, {now, now});
        if (answers != kNone && ping.has_knock) watch.on_knock_answered(ping.echo);
      }
    }
    return knocks;
  }
  [[nodiscard]] Reach reach() const { return watch.reaches().at(kPlc); }

  Micros now = kSecond;
  SoundHost host;
  DeviceWatch watch{{.has_real_devices = true}, host};
};

TEST_F(Knocks, VouchForResultsButNotForTheDevice) {
  EXPECT_EQ(run(3 * kSecond, kAll), 0);
  run(kSecond / 2, kOnlyKnocks);
  EXPECT_FALSE(reach().is_silent);
  EXPECT_EQ(reach().answered_local, now);
  std::vector<protocol::LinkReport> reports;
  watch.report({now, now}, reports);
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(reports.front().state, protocol::LinkState::silent);
}

TEST_F(Knocks, LeaveACutCableAsSilentAsItWasAndSoonEnd) {
  run(3 * kSecond, kAll);
  run(6 * kEvery, kNone);
  EXPECT_TRUE(reach().is_silent);
  EXPECT_LT(run(60 * kSecond, kNone), 40);
}

TEST_F(Knocks, AreNotSentToADeviceThatHasNeverAnsweredPings) { EXPECT_EQ(run(5 * kSecond, kOnlyKnocks), 0); }

}  // namespace
}  // namespace hollowmere::agent
