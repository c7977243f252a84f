// Loss, delay and clock offset, as the link monitor measures them on datagrams that really suffer them.

#include <gtest/gtest.h>

#include <random>

#include "model/timers.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

using Names = std::vector<std::string>;
using Links = std::vector<LinkIndex>;
using protocol::LinkState;

constexpr Micros kMs = kMillisecond;
const Names kAroundEdge1{"edge1:l1", "edge1:l2", "sw1:l1", "sw2:l2"};

// The network harms what goes to the first edge node.
class Measurement : public testing::Test {
 protected:
  Measurement() { rig.run(500 * kMs); }

  static bool is_harmed(const Datagram& datagram) { return datagram.to == std::to_string(kEdge1); }
  void lose(double share) {
    rig.copies = [=, this](Datagram& datagram) { return is_harmed(datagram) && chance(random) < share ? 0 : 1; };
  }
  void delay(Micros least, Micros most) {
    rig.delay = [=, this](const Datagram& datagram) {
      return is_harmed(datagram) ? least + static_cast<Micros>(chance(random) * static_cast<double>(most - least)) : 0;
    };
  }
  // Whether every link is up for all that time.
  bool stays_up(Micros duration) {
    for (const Micros end = rig.plant_time() + duration; rig.plant_time() < end; rig.run(10 * kMs)) {
      for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) {
        if (!rig.at(node).links.reports.empty()) return false;
      }
    }
    return true;
  }

  Rig rig;
  std::mt19937 random{1};
  std::uniform_real_distribution<double> chance;
};

TEST_F(Measurement, ALinkThatLosesMoreThanItsChainsCanBearIsDegradedUntilItHasBeenWellForAWhile) {
  for (const auto& [share, within] : {std::pair(0.2, kSecond), std::pair(0.05, 6 * kSecond)}) {
    lose(share);
    rig.run(within);
    for (int second = 0; second < 20; ++second, rig.run(kSecond)) {
      EXPECT_EQ(rig.at(kEdge1).links.reports.size(), 2) << share;
    }
    EXPECT_NEAR(rig.reports(kEdge1, LinkState::degraded).at(0).loss_ppm / 1e6, share, share * 0.6);
    lose(0);
    rig.run(micros(timers::kHoldFor) / 2);
    EXPECT_EQ(rig.links_in(kEdge1, LinkState::degraded), (Links{1, 2}));
    rig.run(micros(timers::kHoldFor));
    EXPECT_TRUE(stays_up(kSecond));
  }
}

TEST_F(Measurement, ALinkThatStaysUpKeepsThePromise) {
  rig.admit({});
  lose(0.01);
  EXPECT_TRUE(stays_up(200 * kSecond));
  EXPECT_TRUE(rig.delivery().keeps_promise());
}

TEST_F(Measurement, LinksThatEachLoseNearlyTooMuchKeepThePromiseTogether) {
  rig.admit({});
  rig.copies = [this](Datagram&) { return chance(random) < 0.019 ? 0 : 1; };
  rig.run(200 * kSecond);
  EXPECT_GT(rig.delivery().cycles(), 19'000);
  EXPECT_LE(rig.delivery().lost, 1);
}

TEST_F(Measurement, ReorderingIsNoLoss) {
  delay(0, 18 * kMs);
  EXPECT_TRUE(stays_up(30 * kSecond));
}

TEST_F(Measurement, ASlowLinkIsDegradedAndOneThatPassesNothingInTimeIsSilent) {
  rig.admit({});
  for (Micros slow = 10 * kMs; slow <= 200 * kMs; slow += 10 * kMs) {
    delay(slow, slow);
    EXPECT_TRUE(stays_up(200 * kMs) || slow > 160 * kMs);
    rig.run(200 * kMs);
  }
  EXPECT_EQ(rig.links_in(kSw1, LinkState::degraded), Links{1});
  EXPECT_NEAR(rig.reports(kSw1, LinkState::degraded).at(0).delay_us, 100 * kMs, 10 * kMs);
  EXPECT_EQ(rig.delivery().on_time, rig.delivery().cycles());
  delay(300 * kMs, 300 * kMs);
  rig.run(2 * kSecond);
  EXPECT_EQ(rig.silences(), kAroundEdge1);
}

TEST_F(Measurement, AStallIsNeitherLossNorDelay) {
  for (int stall = 0; stall < 30; ++stall) {
    rig.at(kEdge1).paused = true;
    rig.run(200 * kMs);
    rig.at(kEdge1).paused = false;
    rig.run(50 * kMs);
  }
  EXPECT_TRUE(stays_up(kSecond));
}

TEST_F(Measurement, AHostsStepCountsOnlyIfTheRoundTripCanResolveIt) {
  rig.delay = [](const Datagram&) { return kMs; };
  rig.run(3 * kSecond);
  rig.fault(kEdge1, {Fault::Kind::cut});
  rig.step_clock(kEdge1, 800);
  EXPECT_TRUE(stays_up(kSecond));
  rig.step_clock(kEdge1, 2'500);
  rig.run(250 * kMs);  // it has warned its neighbours that it may load a table
  EXPECT_EQ(rig.links_in(kSw1, LinkState::silent), Links{1});
  EXPECT_NEAR(rig.reports(kSw1, LinkState::silent).at(0).offset_us, 3'300, 200);
}

TEST_F(Measurement, AHostsStepIsNotExcusedByKeepAlivesThatAreSlowEnoughToHideIt) {
  rig.fault(kEdge1, {Fault::Kind::cut});
  rig.step_clock(kEdge1, 2 * kMs);
  rig.run(250 * kMs);
  delay(0, 5 * kMs);
  for (int look = 0; look < 200; ++look, rig.run(100 * kMs)) ASSERT_EQ(rig.links_in(kSw1, LinkState::silent), Links{1});
  rig.fault(kEdge1, {Fault::Kind::restore});
  rig.run(30 * kSecond);
  EXPECT_TRUE(stays_up(kSecond));
}

TEST_F(Measurement, ASkewOfAFewMicrosecondsIsFoundHoweverSlowTheHostsAre) {
  delay(0, 5 * kMs);
  rig.run(3 * kSecond);
  for (const Micros skew : {3, -3}) {
    rig.fault(kEdge1, {Fault::Kind::skew, {"edge1"}, {}, skew});
    rig.run(80 * kMs);
    EXPECT_EQ(rig.silences(), kAroundEdge1);
    rig.fault(kEdge1, {Fault::Kind::restore, {"edge1"}});
    rig.run(200 * kMs);
    EXPECT_TRUE(stays_up(kSecond));
  }
}

TEST_F(Measurement, ALinkThatTurnsSlowNeverSeemsWellAfterItsFirstSilence) {
  rig.delay = [](const Datagram&) { return 180 * kMs; };
  rig.run(70 * kMs);
  const auto is_in = [&](LinkState state) { return std::ranges::count(rig.links_in(kSw1, state), LinkIndex(1)) == 1; };
  for (int look = 0; look < 200; ++look, rig.run(5 * kMs))
    ASSERT_TRUE(is_in(LinkState::silent) || is_in(LinkState::degraded)) << look;
  EXPECT_TRUE(is_in(LinkState::degraded));
}

TEST_F(Measurement, N1903ALongStepIsTakenBackWithoutAControllerIfTheNeighboursShowJustThat) {
  rig.fault(kEdge1, {Fault::Kind::cut});
  rig.step_clock(kEdge1, 3600 * kSecond);
  rig.run(30 * kSecond);
  EXPECT_TRUE(stays_up(kSecond));
}

TEST_F(Measurement, ARealStepIsFoundLikeASkewAndLastsUntilAControllerHasCorrectedIt) {
  for (const Micros step : {5 * kMs, 500 * kMs, 3600 * kSecond}) {
    rig.fault(kEdge1, {Fault::Kind::cut});
    // With an earlier error, the neighbours' clocks do not bear a long step out.
    if (step > kSecond) rig.step_clock(kEdge1, 100 * kMs);
    rig.run(100 * kMs);
    rig.step_clock(kEdge1, step);
    rig.run(kSecond);
    EXPECT_EQ(rig.links_in(kSw1, LinkState::silent), Links{1}) << step;
    rig.fault(kEdge1, {Fault::Kind::restore});
    rig.run(30 * kSecond);
    EXPECT_TRUE(stays_up(kSecond)) << step;
  }
}

// The agent takes the step for a stall, and is quiet while it waits for a table.
TEST_F(Measurement, ALargeStepIsNoDelayOfTheLinks) {
  rig.answers = [](auto, auto&) { return false; };
  rig.step_clock(kEdge1, 4 * kSecond);
  rig.run(350 * kMs);
  rig.answers = [](auto, auto&) { return true; };
  rig.run(kSecond);
  EXPECT_TRUE(stays_up(kSecond));
}

TEST_F(Measurement, ASinkWhoseClockStepsCountsNoCycleThatWasNotDue) {
  const Micros first = rig.admit({});
  for (const Micros step : {500 * kMs, 5 * kSecond, 3600 * kSecond, -3600 * kSecond}) {
    rig.run(kSecond);
    rig.step_clock(kPlc, step);
  }
  rig.run(kSecond);
  EXPECT_LE(rig.delivery().cycles(), (rig.plant_time() - first) / kPeriod);
  EXPECT_GT(rig.delivery().on_time, 450);
  EXPECT_TRUE(stays_up(kSecond));
}

TEST_F(Measurement, DriftAndTheControllersCorrectionsAreNoFault) {
  rig.fault(kEdge1, {Fault::Kind::cut});
  for (int step = 0; step < 2'000; ++step) {
    rig.at(kEdge1).clock_us += 2;
    if (step % 100 == 0) rig.plant_offset += step % 300 == 0 ? -15 * kMs : 9 * kMs;
    ASSERT_TRUE(stays_up(10 * kMs)) << step;
  }
}

// Whether the whole plant shares one process.
class Injected : public testing::TestWithParam<bool> {
 protected:
  Injected() { rig.run(500 * kMs); }
  Rig rig{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Processes, Injected, testing::Bool());

TEST_P(Injected, ASkewSilencesTheNodesLinks) {
  for (const Micros skew : {400, -400}) {
    rig.fault(kEdge1, {Fault::Kind::skew, {"edge1"}, {}, skew});
    rig.run(70 * kMs);
    EXPECT_EQ(rig.silences(), kAroundEdge1);
    rig.fault(kEdge1, {Fault::Kind::restore, {"edge1"}});
    rig.run(kSecond);
    EXPECT_EQ(rig.silences(), Names{});
  }
}

TEST_P(Injected, LossAndDelayActAsRealOnesDo) {
  rig.admit({});
  rig.fault(kSw1, {.kind = Fault::Kind::impair, .links = {"l1"}, .loss = 0.2});
  rig.run(20 * kSecond);
  EXPECT_EQ(rig.at(kEdge2).links.reports.size(), GetParam() ? 2 : 0);
  EXPECT_FALSE(rig.at(kEdge1).links.reports.empty());
  EXPECT_NEAR(static_cast<double>(rig.delivery().lost) / rig.delivery().cycles(), 0.0093, 0.006);
  rig.fault(kSw1, {.kind = Fault::Kind::impair, .links = {"l1"}, .delay_us = 300 * kMs});
  rig.run(kSecond);
  EXPECT_EQ(rig.silences(), (Names{"edge1:l1", "sw1:l1"}));
  EXPECT_GT(rig.delivery().host_lag, 30);
}

TEST_P(Injected, ALinkThatKeepsDroppingOutIsDegradedBetweenItsDropoutsToo) {
  const auto drop_out = [&] {
    rig.fault(kSw1, {Fault::Kind::silence, {}, {"l1"}});
    rig.run(25 * kMs);
    rig.fault(kSw1, {Fault::Kind::restore, {}, {"l1"}});
  };
  const auto is_degraded = [&] {
    return std::ranges::count(rig.links_in(kSw1, LinkState::degraded), LinkIndex(1)) > 0;
  };
  for (const Micros apart : {500 * kMs, 8 * kSecond}) {
    for (int dropouts = 1; dropouts <= 8; ++dropouts) {
      drop_out();
      rig.run(apart);
      EXPECT_TRUE(dropouts <= 2 ? !is_degraded() : dropouts <= 4 || is_degraded()) << apart << " " << dropouts;
    }
    rig.run(80 * kSecond);
    EXPECT_FALSE(is_degraded());
  }
}

TEST_P(Injected, SoIsOneWhoseDropoutsAreLongEnoughToBeReported) {
  for (int dropouts = 0; dropouts < 6; ++dropouts) {
    rig.fault(kSw1, {Fault::Kind::silence, {}, {"l1"}});
    rig.run(60 * kMs);
    rig.fault(kSw1, {Fault::Kind::restore, {}, {"l1"}});
    rig.run(kSecond);
  }
  EXPECT_GT(std::ranges::count(rig.links_in(kSw1, LinkState::degraded), LinkIndex(1)), 0);
}

TEST_P(Injected, LinksWhoseDelaysAddUpToTooMuchAreDegradedForAsLongAsTheyAreSlow) {
  rig.admit({.laps = 1});
  const auto slow_down = [&](Micros delay_us) {
    rig.fault(kEdge1, {.kind = Fault::Kind::impair, .links = {"l1", "l2"}, .delay_us = delay_us});
  };
  const auto degraded = [&] {
    return rig.links_in(kSw1, LinkState::degraded).size() + rig.links_in(kSw2, LinkState::degraded).size();
  };
  for (Micros delay_us = 10 * kMs; delay_us <= 70 * kMs; delay_us += 10 * kMs) {
    slow_down(delay_us);
    rig.run(kSecond);
    EXPECT_TRUE(delay_us > 20 * kMs || degraded() == 0);
  }
  EXPECT_GT(degraded(), 0);
  rig.send(protocol::Remove{1, rig.plant_time()});
  rig.run(4 * micros(timers::kHoldFor));
  EXPECT_GT(degraded(), 0);
  slow_down(0);
  rig.run(micros(timers::kHoldFor) + kSecond);
  EXPECT_EQ(degraded(), 0);
}

}  // namespace
}  // namespace hollowmere::agent
