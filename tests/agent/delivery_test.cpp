#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "protocol/traffic.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;

constexpr Micros kMs = kMillisecond;

std::uint64_t missed(const Delivery& delivery) { return delivery.cycles() - delivery.on_time; }

// Whether the whole plant shares one process.
class Frames : public testing::TestWithParam<bool> {
 protected:
  Frames() { rig.run(50 * kMs); }

  void retire(const Way& way, Micros stop_us) {
    rig.send(Update{way.id, Phase::draining, 0, stop_us});
    rig.send(EndDuty{way.chain, way.generation, stop_us});
  }

  Rig rig{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Processes, Frames, testing::Bool());

TEST_P(Frames, EveryDueCycleIsCountedOnce) {
  const Micros first = rig.admit({});
  retire({}, first + 300 * kPeriod);
  rig.run(3500 * kMs);
  rig.send(Remove{1, rig.plant_time()});
  rig.run(4 * kSecond);
  EXPECT_EQ(rig.delivery().on_time, 300);
  EXPECT_EQ(missed(rig.delivery()), 0);
  EXPECT_TRUE(rig.at(kEdge1).agent->grants().empty());
}

TEST_P(Frames, APathRoundALargeRingOfAgentsLosesNothingToTheirTicks) {
  rig.admit({.bytes = 100, .deadline_us = 100'000, .laps = 30});
  rig.run(2 * kSecond);
  EXPECT_GT(rig.delivery().on_time, 150);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, TheFirstCycleCountsThoughTheSinksClockIsAhead) {
  rig.run(200 * kMs);
  const Micros dated = rig.plant_time() - 2 * kMs;
  const Micros first = rig.start({});
  rig.send(Way{}.duty(dated));
  ASSERT_LT(first - dated, kPeriod + 3 * kMs);
  retire({}, dated + 20 * kPeriod);
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().cycles(), 20);
}

TEST_P(Frames, TheFirstCyclesCountThoughTheSinksClockJumpsBeforeItKnowsOfTheirDuty) {
  const Micros first = rig.start({});
  rig.run(3 * kPeriod);
  rig.step_clock(kPlc, 200 * kSecond);
  rig.run(kPeriod);
  rig.send(Way{}.duty(first));
  retire({}, first + 20 * kPeriod);
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().cycles(), 20);
}

TEST_P(Frames, CyclesThatWereDueLongBeforeTheSinkHeardOfTheirGrantAreMisses) {
  rig.run(kSecond);
  const Micros first = rig.start({});
  rig.send(Way{}.duty(first - 50 * kPeriod));
  retire({}, first + 20 * kPeriod);
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().on_time, 20);
  EXPECT_EQ(rig.delivery().cycles(), 70);
}

TEST_P(Frames, AProbeDoesNotWaitForTicksAndNothingIsReleasedInThePast) {
  const Micros installed = rig.plant_time();
  const Micros first = rig.start({.release_us = 2500});
  EXPECT_LT(rig.plant_time() - installed, kMs);
  EXPECT_GE(first, installed);
  EXPECT_LE(first, installed + kPeriod + kMs);
  EXPECT_EQ(first % kPeriod, 2500);
}

TEST(Flood, AProbeRidesOnTheTicksAndNoCycleIsLost) {
  Rig rig;
  rig.run(50 * kMs);
  int datagrams = 0;
  rig.copies = [&](Datagram&) { return ++datagrams, 1; };
  rig.run(100 * kMs);
  const int when_idle = std::exchange(datagrams, 0);
  Install install = Way{}.install(rig.plant_time());
  install.in_flood = true;
  rig.send(install);
  rig.run(100 * kMs);
  EXPECT_EQ(datagrams, when_idle);
  ASSERT_EQ(rig.started.size(), 1);
  rig.send(Way{}.duty(rig.started.front().first_release_us));
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 90);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, ASourceWaitsForStartUpAndForItsBudget) {
  const Micros installed = rig.plant_time();
  const Micros first = rig.start({.startup_us = 700 * kMs});
  EXPECT_GE(first, installed + 700 * kMs);
  EXPECT_LE(first, installed + 730 * kMs);

  const Micros free_at = rig.plant_time() + kSecond;
  rig.send(Way{.id = 2, .generation = 2}.install(free_at));
  rig.run(20 * kMs);
  EXPECT_GE(rig.started.back().first_release_us, free_at);
}

TEST_P(Frames, AStartIsReportedUntilTheGrantIsActive) {
  rig.send(Way{}.install(rig.plant_time()));
  rig.run(1200 * kMs);
  ASSERT_EQ(rig.started.size(), 3);
  EXPECT_EQ(rig.started.front().first_release_us, rig.started.back().first_release_us);
  rig.send(Update{1, Phase::active, rig.started.front().first_release_us});
  rig.run(kSecond);
  EXPECT_EQ(rig.started.size(), 3);
}

TEST_P(Frames, ARescueIsReportedOftenEnoughToOutlastAnElection) {
  Install install = Way{}.install(rig.plant_time());
  install.rescue = true;
  rig.send(install);
  rig.run(450 * kMs);
  EXPECT_EQ(rig.started.size(), 5);
}

TEST_P(Frames, MovesLoseNoCycleHoweverLateTheControllerIs) {
  std::mt19937 random(1);
  Way old;
  rig.admit(old);
  for (GrantId id = 2; id < 40; ++id) {
    // Phases two slots apart, so that the two grants fit side by side.
    const Way next{.id = id,
                   .generation = id,
                   .edge = random() % 2 == 0 ? kEdge1 : kEdge2,
                   .release_us = static_cast<std::int32_t>(random() % 40 * 250 + id % 2 * 125),
                   .period_us = static_cast<std::int32_t>(kPeriod << random() % 2)};
    const Micros first = rig.start(next);
    rig.run(id % 8 == 0 ? 3 * kSecond : random() % (20 * kMs));
    retire(old, first);
    rig.send(next.duty(first));
    rig.run(40 * kMs);
    rig.send(Remove{old.id, rig.plant_time()});
    old = next;
  }
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 600);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, AStandbyCoversASilentNode) {
  rig.admit({.bytes = 500});
  rig.start({.id = 2, .edge = kEdge2, .bytes = 500});
  rig.run(500 * kMs);
  rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().on_time, 148, 2);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, ARescueReleasesAtOnceButPassesAndIsReportedOnlyWhenEveryHopIsReady) {
  const Way way{.startup_us = 300 * kMs};
  Install install = way.install(rig.plant_time());
  install.rescue = true;
  rig.send(install);
  rig.send(way.duty(rig.plant_time()));
  rig.run(280 * kMs);
  EXPECT_GT(rig.at(kCam).agent->counters().released, 25);
  EXPECT_TRUE(rig.started.empty());
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().lost, 29, 2);
  EXPECT_FALSE(rig.started.empty());
}

TEST_P(Frames, AProgramStaysLoadedWhileAnyGrantOnItsNodeUsesIt) {
  const auto wait_for = [&](const Way& way) {
    const Micros installed = rig.plant_time();
    return rig.start(way) - installed;
  };
  Way way{.startup_us = 700 * kMs, .program = "vision"};
  EXPECT_GE(wait_for(way), 700 * kMs);
  way.chain = "d";
  way.id = way.generation = 2;
  EXPECT_LT(wait_for(way), 20 * kMs);

  // One batch hands it from the last grants to a new one.
  for (const GrantId id : {1, 2}) rig.send(Remove{id, rig.plant_time()});
  way.id = 3;
  EXPECT_LT(wait_for(way), 20 * kMs);
  EXPECT_GE(wait_for({.id = 4, .edge = kEdge2, .startup_us = 700 * kMs, .program = "vision"}), 700 * kMs);

  rig.send(Remove{3, rig.plant_time()});
  rig.run(kMs);
  way.id = 5;
  EXPECT_GE(wait_for(way), 700 * kMs);

  // No chain waits longer than its own spec says.
  rig.send(Way{.id = 6, .generation = 6, .chain = "e", .startup_us = 3 * kSecond, .program = "sort"}.install(0));
  EXPECT_LT(wait_for({.id = 7, .generation = 7, .chain = "f", .startup_us = 100 * kMs, .program = "sort"}), 150 * kMs);
}

// Each copy takes two thirds of the slot on the camera's link.
TEST_P(Frames, TwoGrantsOfOneChainSendEachFrameOnceInASlotThatTheyShare) {
  rig.admit({});
  rig.start({.id = 2, .edge = kEdge2});
  rig.run(50 * kMs);
  for (const NodeIndex edge : {kEdge1, kEdge2}) {
    const std::string id = edge == kEdge1 ? "edge1" : "edge2";
    rig.fault(edge, {Fault::Kind::silence, {id}});
    rig.run(500 * kMs);
    rig.fault(edge, {Fault::Kind::restore, {id}});
    rig.run(500 * kMs);
  }
  EXPECT_GT(rig.delivery().on_time, 190);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, AnEditThatKeepsTheGrantLosesNoCycleAndTakesEffect) {
  const Micros first = rig.admit({});
  const auto edit = [&](const Way& way) {
    Install install = way.install(0);
    install.holding.phase = Phase::active;
    install.holding.start_us = first;
    rig.send(install);
    rig.send(way.duty(first));
    rig.run(kSecond);
  };
  edit({.bytes = 1400, .deadline_us = 5 * kPeriod});
  rig.fault(kPlc, {Fault::Kind::cut});
  rig.fault(kPlc, {Fault::Kind::restore});
  edit({.bytes = 100});
  EXPECT_NEAR(rig.delivery().on_time, 198, 2);
  EXPECT_EQ(missed(rig.delivery()), 0);
  edit({.deadline_us = kMs});
  rig.run(kSecond / 2);  // until the misses count
  const std::uint64_t late = rig.delivery().jitter;
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().jitter - late, 100, 1);
}

// The grant proves a large frame with a short job, and a small one with a long job, but no mix of the two. Another
// chain has the only lane just before it.
TEST_P(Frames, FramesThatAreOnTheirWayAtAnEditArrive) {
  Rig narrow(GetParam(), 1, {}, 1);
  narrow.run(50 * kMs);
  narrow.admit({.id = 2, .generation = 2, .chain = "before"});
  const auto install_of = [&](std::int32_t bytes, std::int32_t wcet_us) {
    Install install = Way{.bytes = bytes}.install(0);
    Spec spec = *install.holding.spec;
    spec.stages.front().wcet_us = wcet_us;
    Grant grant = *install.holding.grant;
    grant.hops[0].runs = {{1, 2, 1500}};
    grant.hops[1].runs = {{15, 2, 1500}};
    grant.hops[2].runs = {{17, 2, 1}};
    install.holding.spec = std::make_shared<Spec>(spec);
    install.holding.grant = std::make_shared<Grant>(grant);
    install.holding.phase = Phase::active;
    return install;
  };
  narrow.send(install_of(1000, 125));
  narrow.send(Way{}.duty((narrow.plant_time() / kPeriod + 5) * kPeriod));
  for (int round = 0; round < 10; ++round) {
    for (const auto& [bytes, wcet_us] : {std::pair(1000, 125), {1000, 250}, {2000, 125}, {1000, 250}}) {
      narrow.send(install_of(bytes, wcet_us));
      narrow.run(1'301 * kMs);
    }
  }
  EXPECT_GT(narrow.delivery().on_time, 5'000);
  EXPECT_EQ(missed(narrow.delivery()), 0);
  EXPECT_EQ(missed(narrow.delivery("before")), 0);
}

TEST(Restart, ANodeTakesOverAGrantThatRunsButIsNotReportedYet) {
  Rig rig;
  rig.run(50 * kMs);
  const Way way{.startup_us = 500 * kMs, .deadline_us = 20 * kPeriod};
  Install install = way.install(rig.plant_time());
  install.protects = true;
  rig.send(install);
  rig.run(550 * kMs);
  ASSERT_TRUE(rig.started.empty());
  rig.restart(kEdge1);
  rig.run(250 * kMs);
  ASSERT_FALSE(rig.started.empty());
  rig.send(way.duty((rig.plant_time() / kPeriod + 1) * kPeriod));
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 70);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

// The slot has 1,500 bytes, and a full frame takes 1,542.
TEST_P(Frames, AFrameIsNeverCut) {
  Install install = Way{.bytes = 1500}.install(rig.plant_time());
  Grant grant = *install.holding.grant;
  grant.hops.front().runs = {{0, 2, 1000}};
  grant.hops[1].runs = {{8, 2, 1500}};
  for (const bool cuts_frames : {false, true}) {
    grant.cuts_frames = cuts_frames;
    install.holding.grant = std::make_shared<Grant>(grant);
    install.holding.id = cuts_frames ? 2 : 1;
    rig.send(install);
    rig.send(Way{}.duty(rig.plant_time()));
    rig.run(500 * kMs);
    EXPECT_EQ(rig.delivery().on_time > 0, cuts_frames);
  }
}

TEST(Restart, AgentsThatStartOneAfterAnotherLoseNoCycle) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(kSecond);
  for (const NodeIndex node : {kSw1, kEdge1, kSw2}) rig.restart(node);
  rig.at(kEdge1).paused = true;
  rig.run(400 * kMs);
  rig.at(kEdge1).paused = false;
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 95);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST(Restart, ASinkThatNeverGetsAFrameCountsThemAllAsLost) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(kSecond);
  rig.at(kEdge1).paused = true;
  rig.restart(kSw2);
  rig.run(2260 * kMs);
  EXPECT_NEAR(rig.delivery().lost, 198, 3);
}

TEST(Restart, ASinkCountsTheWaitForARepair) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(kSecond);
  rig.at(kEdge1).paused = true;
  rig.restart(kSw2);
  rig.run(700 * kMs);
  rig.start({.id = 2, .edge = kEdge2});
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().lost, 70, 5);
}

TEST_P(Frames, AChainThatIsOutShowsItsGapSoFar) {
  rig.admit({});
  rig.run(500 * kMs);
  rig.fault(kSw1, {Fault::Kind::silence, {}, {"l1"}});
  rig.run(5 * kSecond);
  EXPECT_NEAR(rig.delivery().lost, 474, 2);
  EXPECT_EQ(rig.delivery().longest_gap_cycles, rig.delivery().lost);
  rig.fault(kSw1, {Fault::Kind::restore, {}, {"l1"}});
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().longest_gap_cycles, 500, 2);
  EXPECT_NEAR(rig.delivery().on_time, 148, 3);
}

TEST_P(Frames, OverbookedSlotsDropFrames) {
  rig.admit({});
  rig.admit({.id = 2, .generation = 2, .edge = kEdge2, .chain = "d"});
  rig.run(1260 * kMs);
  EXPECT_NEAR(rig.delivery("c").no_grant + rig.delivery("d").no_grant, 100, 2);
}

TEST_P(Frames, ARemovedGrantCarriesNothing) {
  rig.admit({});
  rig.run(100 * kMs);
  // Between a release and its turn on the edge node.
  rig.send(Remove{1, (rig.plant_time() / kPeriod + 3) * kPeriod + 1500});
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().no_grant, 1);
  EXPECT_NEAR(rig.delivery().on_time, 12, 1);
}

TEST_P(Frames, ASkewedClockCausesMisses) {
  rig.admit({});
  rig.fault(kEdge1, {Fault::Kind::skew, {"edge1"}, {}, 2 * kMs});
  rig.run(1260 * kMs);
  EXPECT_EQ(rig.delivery().on_time, 0);
  EXPECT_NEAR(rig.delivery().jitter, 100, 2);
}

TEST_P(Frames, APausedSinkCountsTheCyclesThatItSleptThrough) {
  rig.admit({});
  rig.run(kSecond);
  rig.at(kPlc).paused = true;
  rig.run(3 * kSecond);
  rig.at(kPlc).paused = false;
  rig.run(kSecond);
  const Delivery delivery = rig.delivery();
  EXPECT_NEAR(delivery.cycles(), 498, 2);
  EXPECT_NEAR(delivery.longest_gap_cycles, 276, 3);
  EXPECT_GT(delivery.host_lag, 0);
}

TEST_P(Frames, N1392APausedSinkBlamesItselfThoughItIsAskedBeforeTheFramesHaveCome) {
  rig.admit({});
  rig.run(kSecond);
  rig.at(kPlc).paused = true;
  rig.run(600 * kMs);
  for (const Delivery& row : rig.at(kPlc).agent->tallies(rig.now())) EXPECT_EQ(row.lost, 0);
  rig.at(kPlc).paused = false;
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().lost, 0);
  EXPECT_NEAR(rig.delivery().host_lag, 35, 3);
}

TEST_P(Frames, AHostThatLagsBrieflyLosesNothing) {
  rig.admit({});
  rig.at(kEdge1).paused = true;
  rig.run(200 * kMs);
  rig.at(kEdge1).paused = false;
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 115);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, AGapIsTakenBackWhenTheEndOfTheDutyComesLate) {
  const Micros first = rig.admit({});
  rig.send(Update{1, Phase::draining, first, first + 50 * kPeriod});
  rig.run(5 * kSecond);
  EXPECT_GT(rig.delivery().lost, 400);
  rig.send(EndDuty{"c", 1, first + 53 * kPeriod});
  rig.run(kMs);
  EXPECT_EQ(rig.delivery().on_time, 50);
  EXPECT_EQ(rig.delivery().lost, 3);
  EXPECT_EQ(rig.delivery().longest_gap_cycles, 3);
}

TEST_P(Frames, AGapIsTakenBackWhenATableLacksTheDuty) {
  const Micros first = rig.admit({});
  rig.send(Update{1, Phase::draining, first, first + 50 * kPeriod});
  rig.run(kMs);
  rig.fault(kPlc, {Fault::Kind::cut});
  rig.send(EndDuty{"c", 1, first + 50 * kPeriod});
  rig.send(Remove{1, first + 60 * kPeriod});
  rig.run(5 * kSecond);
  rig.fault(kPlc, {Fault::Kind::restore});
  rig.run(3 * kSecond);
  EXPECT_EQ(rig.delivery().on_time, 50);
  EXPECT_EQ(missed(rig.delivery()), 0);
  EXPECT_TRUE(rig.at(kPlc).agent->grants().empty());
}

TEST_P(Frames, AMoveThatAnOutageInterruptsCountsEachCycleOnce) {
  for (const Micros outage : {3 * kSecond, 50 * kSecond}) {
    for (const bool end_is_known : {true, false}) {
      rig = Rig(GetParam());
      rig.run(50 * kMs);
      const Micros first = rig.admit({});
      const Way next{.id = 2, .generation = 2, .edge = kEdge2, .release_us = 2'000};
      const Micros taken_over = rig.start(next) + kPeriod;
      for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.fault(node, {Fault::Kind::cut});
      retire({}, taken_over);
      rig.send(next.duty(taken_over));
      rig.send(Remove{1, taken_over + kPeriod});
      rig.run(outage);
      if (end_is_known) rig.ended = {{"c", 1, taken_over}};
      for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.fault(node, {Fault::Kind::restore});
      rig.run(2 * kSecond);
      const Micros due = (rig.plant_time() - next.duty(0).duty.deadline_us - first) / kPeriod;
      EXPECT_NEAR(rig.delivery().on_time, due, 1) << outage << " " << end_is_known;
      EXPECT_EQ(missed(rig.delivery()), 0);
    }
  }
}

TEST_P(Frames, GoodCyclesAndMissesAfterTheEndOfADutyAreTakenBackAlike) {
  const Micros first = rig.admit({});
  for (int outage = 0; outage < 3; ++outage) {
    rig.run(kSecond);
    rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
    rig.run((1 + outage) * 100 * kMs);
    rig.fault(kEdge1, {Fault::Kind::restore, {"edge1"}});
  }
  rig.run(3 * kSecond);
  EXPECT_GE(rig.delivery().longest_gap_cycles, 30);
  rig.send(EndDuty{"c", 1, first + 150 * kPeriod});
  rig.run(kMs);
  EXPECT_EQ(rig.delivery().cycles(), 150);
  EXPECT_NEAR(rig.delivery().lost, 11, 2);
  EXPECT_EQ(rig.delivery().longest_gap_cycles, rig.delivery().lost);
}

TEST_P(Frames, RestartedAgentsResumeAndCountOnlyWhatTheyCouldSee) {
  rig.admit({});
  rig.run(kSecond);
  for (const NodeIndex node : {kSw1, kEdge1, kSw2}) rig.restart(node);
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().on_time, 98, 2);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, ChainsRunOnWithoutAnyController) {
  rig.admit({});
  rig.run(kMs);
  rig.answers = [](auto, auto&) { return false; };
  for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.at(node).connected = false;
  rig.run(10 * kSecond);
  EXPECT_NEAR(rig.delivery().on_time, 998, 2);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Frames, CountingGoesOnAfterPlantTimeSteps) {
  rig.admit({});
  for (const Micros step : {3600 * kSecond, -1800 * kSecond}) {
    rig.run(kSecond);
    rig.plant_offset += step;
  }
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 260);
  EXPECT_LT(missed(rig.delivery()), 30);
}

TEST_P(Frames, SlotsThatAStepRepeatsAreFreeAgain) {
  rig.admit({});
  for (int step = 0; step < 10; ++step) {
    rig.run(503 * kMs);
    rig.plant_offset -= 110 * kMs;
  }
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().no_grant, 0);
  EXPECT_GT(rig.delivery().on_time, 470);
}

// Until the move takes over, only the old grant's frames are due. The new one's neither stand in nor count as well.
TEST(Move, WithNoControllerOneWhoseOldPathFailsCountsEachCycleOnce) {
  Rig rig;
  rig.run(50 * kMs);
  const Micros first = rig.admit({});
  const Way next{.id = 2, .generation = 2, .edge = kEdge2, .release_us = 2'000};
  const Micros taken_over = rig.start(next) + 600 * kPeriod;
  for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.fault(node, {Fault::Kind::cut});
  rig.run(2 * kSecond);
  rig.fault(kSw2, {Fault::Kind::silence, {}, {"l2"}});
  rig.run(500 * kMs);
  rig.fault(kSw2, {Fault::Kind::restore, {}, {"l2"}});
  rig.run(taken_over - rig.plant_time());
  rig.ended = {{"c", 1, taken_over}};
  rig.send(rig.ended[0]);
  rig.send(next.duty(taken_over));
  for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.fault(node, {Fault::Kind::restore});
  rig.run(2 * kSecond);
  const Micros due = (rig.plant_time() - next.duty(0).duty.deadline_us - first) / kPeriod;
  EXPECT_NEAR(rig.delivery().cycles(), due, 1);
  EXPECT_NEAR(rig.delivery().lost, 50, 2);
}

TEST(Jitter, MissesFollowTheProfile) {
  // The second hop's slot leaves 874 us for the first link's jitter.
  Rig rig(true, 1, {.exponential_p99_us = 2000});
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(100 * kSecond);
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(missed(delivery), delivery.jitter);
  EXPECT_NEAR(static_cast<double>(delivery.jitter) / delivery.cycles(), std::pow(0.01, 874.0 / 2000), 0.015);
}

TEST(Datagrams, RepeatsAreDroppedAndLossesAreSentAgain) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(50 * kMs);
  int sent = 0;
  rig.copies = [&](const Datagram& datagram) {
    return datagram.to != std::to_string(kEdge1) || ++sent % 37 != 0 ? 2 : 0;
  };
  rig.run(10 * kSecond);
  EXPECT_GT(rig.at(kEdge1).agent->counters().datagrams_missed, 50);
  EXPECT_GT(rig.delivery().on_time, 990);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST(Datagrams, DamageIsSurvived) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  std::mt19937 random(1);
  rig.copies = [&](Datagram& datagram) {
    if (random() % 2 == 0) datagram.bytes[random() % datagram.bytes.size()] = static_cast<char>(random());
    return 1;
  };
  for (GrantId id = 2; id < 100; ++id) {
    rig.send(Way{.id = id, .generation = id, .chain = "d"}.install(rig.plant_time()));
    rig.run(200 * kMs);
    rig.send(Remove{id, rig.plant_time()});
  }
  EXPECT_GT(rig.at(kEdge1).agent->counters().datagrams_refused, 100);
}

TEST(Traffic, ChainsWithoutFramesStillStartAndAreNotCounted) {
  Rig rig(false, 0);
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().cycles(), 0);
  EXPECT_EQ(rig.at(kSw1).agent->counters().released, 0);

  int carried = 0;
  for (int i = 0; i < 10'000; ++i) carried += protocol::carries_frames("chain-" + std::to_string(i), 0.1) ? 1 : 0;
  EXPECT_NEAR(carried, 1000, 100);
}

}  // namespace
}  // namespace hollowmere::agent
