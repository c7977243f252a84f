#include <gtest/gtest.h>

#include "agent/clocks.h"
#include "base/codec.h"
#include "base/error.h"
#include "model/timers.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

using Names = std::vector<std::string>;
using protocol::LinkState;

constexpr Micros kMs = kMillisecond;

// Whether the whole plant shares one process.
class Detection : public testing::TestWithParam<bool> {
 protected:
  Detection() { rig.run(50 * kMs); }
  Rig rig{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Processes, Detection, testing::Bool());

TEST_P(Detection, NeighboursReportASilentNodeAfterFourIntervalsAndUntilItIsHeard) {
  rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  const Micros failed_at = rig.plant_time();
  rig.run(30 * kMs);
  EXPECT_EQ(rig.silences(), Names{});
  rig.run(30 * kMs);
  EXPECT_EQ(rig.silences(), (Names{"sw1:l1", "sw2:l2"}));
  EXPECT_NEAR(rig.reports(kSw1, LinkState::silent).front().since_us, failed_at, 10 * kMs);
  rig.run(100 * kMs);
  EXPECT_EQ(std::ranges::count(rig.at(kEdge1).links.nodes, kEdge1), 0);
  rig.fault(kEdge1, {Fault::Kind::restore, {"edge1"}});
  rig.run(25 * kMs);
  EXPECT_EQ(rig.silences(), Names{});
}

TEST_P(Detection, BothEndsReportACutLink) {
  rig.fault(kSw1, {Fault::Kind::silence, {}, {"l0", "l3"}});
  rig.run(60 * kMs);
  EXPECT_EQ(rig.silences(), (Names{"cam:l0", "edge2:l3", "sw1:l0", "sw1:l3"}));
}

TEST_P(Detection, AStallOfTheWholeMachineAccusesNoOne) {
  for (const Micros stall : {100 * kMs, 2 * kSecond}) {
    for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) rig.at(node).paused = true;
    rig.run(stall);
    for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) {
      rig.at(node).paused = false;
      rig.run(5 * kMs);
    }
    rig.run(kSecond);
  }
  for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2}) EXPECT_EQ(rig.at(node).agent->counters().silences, 0);
}

TEST_P(Detection, AFaultThatNamesAStrangerChangesNothing) {
  EXPECT_THROW(rig.fault(kSw1, {Fault::Kind::silence, {"sw1", "nobody"}}), InputError);
  rig.run(200 * kMs);
  EXPECT_EQ(rig.silences(), Names{});
}

TEST(Witness, OneThatKeepsStallingStillAccuses) {
  Rig rig;
  rig.run(50 * kMs);
  rig.at(kEdge1).paused = true;
  for (int i = 0; i < 6; ++i) {
    rig.at(kSw1).paused = true;
    rig.run(30 * kMs);
    rig.at(kSw1).paused = false;
    rig.run(kMs);
  }
  EXPECT_EQ(rig.silences(), (Names{"sw1:l1", "sw2:l2"}));
}

TEST(Witness, BothEndsReportALinkThatCarriesOneWayOnly) {
  Rig rig;
  rig.run(50 * kMs);
  const auto usual = std::exchange(
      rig.copies, [&](const Datagram& datagram) { return &rig.at(std::stoi(datagram.to)) == &rig.at(kEdge1) ? 0 : 1; });
  rig.run(120 * kMs);
  EXPECT_EQ(rig.silences(), (Names{"edge1:l1", "edge1:l2", "sw1:l1", "sw2:l2"}));
  rig.copies = usual;
  rig.run(40 * kMs);
  EXPECT_EQ(rig.silences(), Names{});
}

void stall(Rig& rig, NodeIndex node, Micros duration) {
  rig.at(node).paused = true;
  rig.run(duration);
  rig.at(node).paused = false;
  rig.run(100 * kMs);
}

// How long the node's neighbours take to report that it has stopped.
Micros time_to_notice(Rig& rig, NodeIndex node) {
  const Micros stopped = rig.plant_time();
  rig.at(node).paused = true;
  while (rig.silences().empty() && rig.plant_time() < stopped + kSecond) rig.run(kMs);
  const Micros took = rig.plant_time() - stopped;
  stall(rig, node, 300 * kMs);
  return took;
}

TEST(Witness, AccusesAsLongAfterTheLastKeepAliveWhereverItsOwnTicksFall) {
  for (int boots = 0; boots < 20; ++boots) {
    Rig rig;
    for (int boot = 0; boot < boots; ++boot) rig.restart(kEdge1);
    rig.run(50 * kMs);
    const Micros next_tick = rig.at(kEdge1).agent->next_poll();
    while (rig.at(kEdge1).agent->next_poll() == next_tick) rig.run(100);
    EXPECT_NEAR(time_to_notice(rig, kEdge1), 44'500, 1'500);
  }
}

TEST(Witness, OneThatWasLateWithATickAccusesNoSooner) {
  for (int boots = 0; boots < 20; ++boots) {
    Rig rig;
    for (int boot = 0; boot < boots; ++boot) rig.restart(kEdge1);
    rig.run(50 * kMs);
    const Micros next_tick = rig.at(kEdge1).agent->next_poll();
    while (rig.at(kEdge1).agent->next_poll() == next_tick) rig.run(100);
    rig.run(2 * kMs);
    rig.at(kSw1).paused = true;
    rig.run(9 * kMs);
    rig.at(kSw1).paused = false;
    stall(rig, kEdge1, 40 * kMs);  // so its next keep-alive is 31 ms late
    EXPECT_EQ(rig.at(kSw1).agent->counters().silences, 0);
  }
}

TEST(Witness, GivesAnUnsteadyHostMoreTimeWithinABoundUntilItIsSteadyAgain) {
  Rig rig;
  rig.run(50 * kMs);
  for (const Micros duration : {20, 20, 45, 45, 120, 120, 200, 200}) stall(rig, kEdge1, duration * kMs);
  EXPECT_EQ(rig.at(kSw1).agent->counters().silences, 0);
  EXPECT_NEAR(time_to_notice(rig, kEdge1), 405 * kMs, 15 * kMs);
  EXPECT_LT(time_to_notice(rig, kEdge2), 60 * kMs);
  rig.run(20 * kSecond);
  EXPECT_LT(time_to_notice(rig, kEdge1), 60 * kMs);
}

TEST(Witness, SeesNoFlapInStallsThatLoseNoFrame) {
  Rig rig;
  for (int i = 0; i < 5; ++i) {
    rig.run(50 * kMs);
    stall(rig, kEdge1, i < 2 ? 60 * kMs : 240 * kMs);
    EXPECT_TRUE(rig.links_in(kSw1, LinkState::held).empty());
  }
  EXPECT_GE(rig.at(kSw1).agent->counters().silences, 3);
  for (int i = 0; i < 3; ++i) stall(rig, kEdge2, 300 * kMs);
  EXPECT_EQ(rig.links_in(kSw1, LinkState::held), std::vector<LinkIndex>{3});
}

TEST_P(Detection, ALinkFlapsForAWhileAfterItsThirdOutage) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_TRUE(rig.links_in(kEdge1, LinkState::held).empty());
    rig.fault(kSw1, {Fault::Kind::silence, {}, {"l1"}});
    rig.run(70 * kMs);
    rig.fault(kSw1, {Fault::Kind::restore, {}, {"l1"}});
    rig.run(100 * kMs);
  }
  for (const NodeIndex end : {kSw1, kEdge1})
    EXPECT_GE(std::ranges::count(rig.links_in(end, LinkState::held), LinkIndex(1)), 1);
  rig.run(micros(timers::kHoldFor));
  EXPECT_TRUE(rig.links_in(kSw1, LinkState::held).empty());
}

TEST(Witness, CountsEachRestartOfItsNeighbourAsAnOutageHoweverQuick) {
  for (const Micros away : {0 * kMs, 100 * kMs}) {
    Rig rig;
    rig.run(500 * kMs);
    for (int restarts = 0; restarts < 3; ++restarts) {
      EXPECT_TRUE(rig.links_in(kSw1, LinkState::held).empty());
      rig.at(kEdge1).paused = true;
      rig.run(away);
      rig.restart(kEdge1);
      rig.run(900 * kMs);
    }
    EXPECT_EQ(rig.links_in(kSw1, LinkState::held), std::vector<LinkIndex>{1}) << away;
  }
}

TEST(Witness, IsNoSlowerAfterASingleStallOrAfterFaults) {
  Rig rig;
  rig.run(50 * kMs);
  for (const Micros duration : {200, 400, 400, 2000}) stall(rig, kEdge1, duration * kMs);
  EXPECT_LT(time_to_notice(rig, kEdge1), 60 * kMs);
}

TEST(Witness, SaysThatItsHostIsBehindAfterRepeatedStallsAndUntilItHasCaughtUp) {
  Rig rig;
  rig.run(50 * kMs);
  stall(rig, kEdge1, 200 * kMs);
  rig.run(100 * kMs);
  EXPECT_FALSE(rig.at(kEdge1).links.is_behind);
  for (int count = 0; count < 4; ++count) stall(rig, kEdge1, 20 * kMs);
  EXPECT_TRUE(rig.at(kEdge1).links.is_behind);
  EXPECT_FALSE(rig.at(kSw1).links.is_behind);
  rig.run(13 * kSecond);
  EXPECT_FALSE(rig.at(kEdge1).links.is_behind);
}

// The agents run on, while all that the test picks waits, and then comes in order.
void hold_up(Rig& rig, Micros duration, const std::function<bool(const Datagram&)>& is_held) {
  rig.delay = [&, until = rig.now() + duration](const Datagram& datagram) {
    return is_held(datagram) ? until - rig.now() + (duration - (until - rig.now())) / 100 : 0;
  };
  rig.run(duration);
  rig.delay = [](const Datagram&) { return 0; };
  rig.run(300 * kMs);
}

TEST(Witness, SaysThatItsHostIsBehindIfThePacketsOnAllItsLinksAreHeldUpTogether) {
  Rig rig;
  rig.run(50 * kMs);
  const auto is_for_edge1 = [&](const Datagram& datagram) { return datagram.to == Rig::address_of(rig.at(kEdge1)); };
  hold_up(rig, 60 * kMs, is_for_edge1);
  EXPECT_FALSE(rig.at(kEdge1).links.is_behind);
  for (int count = 0; count < 2; ++count) hold_up(rig, 60 * kMs, is_for_edge1);
  EXPECT_TRUE(rig.at(kEdge1).links.is_behind);
  EXPECT_FALSE(rig.at(kSw1).links.is_behind);
}

TEST(Witness, IsNotBehindForNeighboursThatStallTogether) {
  Rig rig;
  rig.run(50 * kMs);
  for (int count = 0; count < 5; ++count) {
    for (const bool is_paused : {true, false}) {
      rig.at(kSw1).paused = rig.at(kSw2).paused = is_paused;
      rig.run(is_paused ? 60 * kMs : 200 * kMs);
    }
  }
  EXPECT_TRUE(rig.at(kSw1).links.is_behind);
  EXPECT_FALSE(rig.at(kEdge1).links.is_behind);
}

// For one of these lengths a tick falls into the burst that ends the hold-up.
TEST(Witness, CallsNoLinkDegradedForKeepAlivesThatWereHeldUpOnce) {
  for (Micros duration = 200 * kMs; duration < 210 * kMs; duration += kMs) {
    Rig rig;
    rig.run(50 * kMs);
    std::size_t degraded = 0;
    rig.at_each_step = [&](Rig::Process& process) {
      degraded += std::ranges::count(process.links.reports, LinkState::degraded, &protocol::LinkReport::state);
    };
    hold_up(rig, duration, [&](const Datagram& datagram) { return datagram.to == Rig::address_of(rig.at(kEdge1)); });
    EXPECT_EQ(degraded, 0) << duration;
    EXPECT_TRUE(rig.silences().empty());
  }
}

// The last keep-alives wait in the socket, so a witness that went by when it read them would be late by its stall.
TEST(Witness, DatesASilenceThatItSleptThroughAsEarlyAsLeavesTheAccusedHalfASecond) {
  Rig rig;
  rig.run(50 * kMs);
  rig.at(kSw1).paused = true;
  rig.run(20 * kMs);
  rig.at(kEdge1).paused = true;
  stall(rig, kSw1, 700 * kMs);
  ASSERT_EQ(rig.reports(kSw1, LinkState::silent).size(), 1);
  const Micros noticed = rig.plant_time() - 55 * kMs;
  EXPECT_NEAR(rig.reports(kSw1, LinkState::silent)[0].since_us + micros(timers::kFailAfter), noticed + 500 * kMs,
              15 * kMs);
}

TEST(Witness, AccusesBeforeAControllerHasTakenItOn) {
  Rig rig;
  rig.run(50 * kMs);
  rig.answers = [](auto, const protocol::Hello& hello) { return hello.nodes[0] != "sw1"; };
  rig.at(kEdge1).paused = true;
  rig.run(60 * kMs);
  EXPECT_EQ(rig.silences(), (Names{"sw1:l1", "sw2:l2"}));
}

TEST(Start, NothingIsSentBeforeTheFirstTableAndANewNeighbourGetsTime) {
  Rig rig;
  rig.answers = [](auto, const protocol::Hello& hello) { return hello.nodes[0] != "edge1"; };
  rig.run(900 * kMs);
  EXPECT_FALSE(rig.at(kEdge1).agent->serving());
  EXPECT_EQ(rig.silences(), Names{});
  EXPECT_EQ(rig.links_in(kSw1, LinkState::starting), std::vector<LinkIndex>{1});
  rig.run(200 * kMs);
  EXPECT_EQ(rig.silences(), (Names{"sw1:l1", "sw2:l2"}));
  EXPECT_TRUE(rig.links_in(kSw1, LinkState::starting).empty());
}

TEST(Start, AfterALongStallItServesOnlyWithTheCurrentTableOrWithoutAnyController) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  for (const bool reachable : {true, false}) {
    rig.at(kEdge1).paused = true;
    rig.at(kEdge1).connected = false;
    rig.send(protocol::Remove{1, rig.plant_time()});
    rig.run(2 * kSecond);
    rig.answers = [=](auto, auto&) { return reachable; };
    rig.at(kEdge1).paused = false;
    rig.run(100);
    EXPECT_FALSE(rig.at(kEdge1).agent->serving());
    rig.run(kMs);
    EXPECT_EQ(rig.at(kEdge1).agent->serving(), reachable);
    EXPECT_TRUE(rig.at(kEdge1).agent->grants().empty());
    rig.run(500 * kMs);
    EXPECT_TRUE(rig.at(kEdge1).agent->serving());
  }
}

TEST(Session, ReadsNoMoreFromAConnectionOnWhichAFrameMakesNoSense) {
  Rig rig(true);
  rig.run(50 * kMs);
  const protocol::Table broken{.at_us = kNever};
  Rig::Process& process = rig.at(kSw1);
  for (const std::string& frame : {std::string("\xff\xff"), encode(protocol::ToAgent(broken))}) {
    const std::uint64_t tables = process.agent->counters().tables;
    const std::uint32_t before = process.controller;
    process.frames.emplace_back(before, frame);
    rig.run(20 * kMs);
    EXPECT_NE(process.controller, before);
    EXPECT_EQ(process.agent->counters().tables, tables + 1);
  }
}

// The agent of the first edge node restarts. Its only news of the time takes so long, and then it is cut off.
void restart_with_slow_welcome(Rig& rig, Micros delay_us) {
  Rig::Process& process = rig.at(kEdge1);
  rig.run(50 * kMs);
  rig.restart(kEdge1);
  while (!process.connected) rig.run(1);
  process.paused = true;
  rig.run(delay_us);
  process.paused = false;
  rig.answers = [&](std::uint32_t, const protocol::Hello& hello) { return &hello != &process.hello; };
}

Micros lead_of_edge1(Rig& rig) {
  const std::vector<LinkMeasurement> links = rig.at(kSw1).agent->links(rig.now());
  return std::ranges::find(links, "l1", &LinkMeasurement::first)->second.offset_us;
}

TEST(PlantTime, AClockFromASlowAnswerIsCorrectedByTheNeighbours) {
  for (const Micros delay_us : {6 * kMs, 60 * kMs, 150 * kMs}) {
    Rig rig;
    restart_with_slow_welcome(rig, delay_us);
    rig.run(100 * kMs);
    EXPECT_NEAR(lead_of_edge1(rig), 0, 500) << delay_us;
    EXPECT_EQ(rig.links_in(kSw1, LinkState::silent).size(), 0);
  }
}

TEST(PlantTime, ButNotByOneWhoseClockIsAheadOfAllThatTheAnswerAllows) {
  Rig rig;
  restart_with_slow_welcome(rig, 6 * kMs);
  rig.fault(kSw2, {Fault::Kind::cut});
  rig.step_clock(kSw2, 30 * kMs);
  rig.run(100 * kMs);
  EXPECT_NEAR(lead_of_edge1(rig), 0, 500);
}

TEST(PlantTime, NoNeighbourMovesAClockThatHasHadAQuickAnswer) {
  PlantClock clock;
  clock.correct({1'000, 501'050}, 1'100);
  clock.correct({2'000, 699'950}, 200'000);
  clock.note_stamp(707'000, 200'000);
  EXPECT_FALSE(clock.is_behind_neighbours());
}

TEST(PlantTime, IgnoresSlowAnswersAndRunsBackwardsOnlyInAStep) {
  PlantClock clock;
  EXPECT_FALSE(clock.correct({1'000, 501'000}, 1'000));
  EXPECT_FALSE(clock.correct({2'000, 503'000}, 90'000));
  EXPECT_EQ(clock.at(90'000), 590'000);

  EXPECT_FALSE(clock.correct({90'000, 585'000}, 90'000));
  EXPECT_EQ(clock.at(94'000), 590'000);
  EXPECT_EQ(clock.at(96'000), 591'000);

  EXPECT_TRUE(clock.correct({96'000, 5}, 96'000));
  EXPECT_EQ(clock.at(96'000), 5);
}

TEST(PlantTime, IsNotSetBackByAControllerThatMayBeSoFarBehind) {
  PlantClock clock;
  EXPECT_FALSE(clock.correct({0, 502'000}, 0));
  EXPECT_FALSE(clock.correct({kSecond, kSecond + 500'000, 2'000}, kSecond));
  EXPECT_EQ(clock.at(kSecond), kSecond + 502'000);
  EXPECT_FALSE(clock.correct({2 * kSecond, 2 * kSecond + 500'000, 1'900}, 2 * kSecond));
  EXPECT_EQ(clock.at(2 * kSecond), 2 * kSecond + 501'900);
  EXPECT_TRUE(clock.correct({9 * kSecond, 3 * kSecond, 2'000}, 9 * kSecond));
  EXPECT_EQ(clock.at(9 * kSecond), 3 * kSecond);
}

}  // namespace
}  // namespace hollowmere::agent
