#include "agent/device_watch.h"

#include <gtest/gtest.h>

#include "dataplane/simulated.h"
#include "model/probes.h"
#include "support/known.h"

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
  // Of so many pings and of so many knocks, one is answered. Zero is for none.
  struct Answers {
    int pings = 0;
    int knocks = 0;
  };
  static constexpr Answers kAll{1, 1}, kOnlyKnocks{0, 1}, kNone{0, 0};

  Knocks() { start({}); }

  void start(std::vector<WatchedDevice> saved) {
    watch.emplace(Settings{.has_real_devices = true, .watched_devices = std::move(saved)}, host);
    worst = protocol::LinkState::up;
    const protocol::WayView stretch{.name = 1, .a = 0, .b = kPlc, .device = kPlc, .a_ip = 1, .b_ip = 2};
    const LinkIndex link = 0;
    watch->watch({&stretch, 1}, {&link, 1});
  }

  // Returns how many knocks were sent.
  int run(Micros time_us, Answers answers) {
    int knocks = 0;
    for (const Micros end = now + time_us; now < end;) {
      now += kEvery;
      std::vector<Ping> pings;
      watch->tick({now, now}, pings);
      for (const Ping& ping : pings) {
        knocks += ping.has_knock ? 1 : 0;
        if (answers.pings > 0 && ping.echo.number % answers.pings == 0) watch->on_echo(ping.echo, {now, now});
        if (ping.has_knock && answers.knocks > 0 && knocks % answers.knocks == 0) watch->on_knock_answered(ping.echo);
      }
      worst = std::max(worst, report().state);
    }
    return knocks;
  }
  [[nodiscard]] Reach reach() const { return watch->reaches().at(kPlc); }
  [[nodiscard]] protocol::LinkReport report() const {
    std::vector<protocol::LinkReport> reports;
    watch->report({now, now}, reports);
    return reports.empty() ? protocol::LinkReport{.state = protocol::LinkState::up} : reports.front();
  }

  protocol::LinkState worst = protocol::LinkState::up;  // that has been reported
  Micros now = kSecond;
  SoundHost host;
  std::optional<DeviceWatch> watch;
};

// A firewall may be answering for a dead device.
TEST_F(Knocks, VouchForResultsButDoNotKeepADeviceFromFailingInTime) {
  EXPECT_EQ(run(3 * kSecond, kAll), 0);
  const Micros last_answer = now;
  run(1'300 * kMillisecond, kOnlyKnocks);
  EXPECT_FALSE(reach().is_silent);
  EXPECT_EQ(reach().answered_local, now);
  EXPECT_EQ(report().state, protocol::LinkState::silent);
  EXPECT_EQ(report().since_us, last_answer);
}

// N1620
TEST_F(Knocks, KeepADeviceThatLimitsPingsWellUntilItDies) {
  for (const int one_of : {20, 2}) {
    run(3 * kSecond, kAll);
    run(30 * kSecond, {one_of, 1});
    EXPECT_LE(worst, protocol::LinkState::starting) << one_of;
  }
  run(5 * kSecond - 7 * kEvery, {20, 1});
  const Micros death = now;
  run(6 * kEvery, kNone);
  EXPECT_EQ(report().state, protocol::LinkState::silent);
  EXPECT_EQ(report().since_us, death);
  run(2 * kSecond, kNone);
  run(15 * kSecond, {20, 1});
  EXPECT_LE(report().state, protocol::LinkState::starting);
}

// N1620. Other hosts' pings use up most of what it answers.
TEST_F(Knocks, CoverLongerGapsOnceADeviceIsKnownToLimitPings) {
  run(3 * kSecond, kAll);
  run(6 * kSecond, {60, 1});
  worst = protocol::LinkState::up;
  run(30 * kSecond, {60, 1});
  EXPECT_LE(worst, protocol::LinkState::starting);
  run(11 * kSecond, kOnlyKnocks);
  EXPECT_EQ(report().state, protocol::LinkState::silent);
}

TEST_F(Knocks, CoverTheFirstSuchGapToo) {
  run(3 * kSecond, kAll);
  run(3 * kSecond, {60, 1});
  expected_failure("N1620", worst != protocol::LinkState::silent);
}

TEST_F(Knocks, ExcuseNoCableThatLosesThemToo) {
  run(3 * kSecond, kAll);
  run(3 * kSecond, {2, 2});
  EXPECT_EQ(report().state, protocol::LinkState::degraded);
}

TEST_F(Knocks, NorOneToADeviceThatIgnoresThem) {
  run(3 * kSecond, kAll);
  run(3 * kSecond, {2, 0});
  EXPECT_EQ(report().state, protocol::LinkState::degraded);
}

TEST_F(Knocks, LeaveACutCableAsSilentAsItWasAndSoonEnd) {
  run(3 * kSecond, kAll);
  run(6 * kEvery, kNone);
  EXPECT_TRUE(reach().is_silent);
  EXPECT_LT(run(60 * kSecond, kNone), 40);
}

TEST_F(Knocks, AreNotSentToADeviceThatHasNeverAnsweredPings) { EXPECT_EQ(run(5 * kSecond, kOnlyKnocks), 0); }

class RestartedHost : public Knocks {
 protected:
  RestartedHost() {
    run(3 * kSecond, kAll);
    start(watch->take_watched().value());
  }
};

// W1
TEST_F(RestartedHost, MissesADeviceThatItHadWatchedUntilThatIsBack) {
  run(1'900 * kMillisecond, kNone);
  EXPECT_EQ(worst, protocol::LinkState::starting);
  run(kSecond / 2, kNone);
  EXPECT_EQ(report().state, protocol::LinkState::silent);
  EXPECT_EQ(watch->take_watched().value().size(), 1U);
  run(kEvery, kAll);
  EXPECT_EQ(report().state, protocol::LinkState::up);
}

TEST_F(RestartedHost, WatchesItFromItsFirstAnswer) {
  run(kEvery, kAll);
  run(6 * kEvery, kNone);
  EXPECT_EQ(report().state, protocol::LinkState::silent);
}

TEST_F(RestartedHost, ForgetsOneThatIsThereAndNoLongerAnswersPings) {
  run(20 * kSecond, kOnlyKnocks);
  EXPECT_EQ(worst, protocol::LinkState::starting);
  EXPECT_TRUE(watch->take_watched().value().empty());
}

}  // namespace
}  // namespace hollowmere::agent
