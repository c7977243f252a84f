// Switching to fallbacks. No controller takes part: the rig's never react to a report.

#include "model/protection.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "fallbacks.h"
#include "support/known.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;

constexpr Micros kMs = kMillisecond;

std::uint64_t missed(const Delivery& delivery) { return delivery.cycles() - delivery.on_time; }

class Fallbacks : public testing::TestWithParam<bool> {
 protected:
  Fallbacks() { rig.run(50 * kMs); }

  void protect(const Way& way, const Install& fallback) {
    rig.admit(way);
    rig.send(fallback);
    rig.run(100 * kMs);
    // It is reported a deadline later.
    if (rig.started.back().grant != fallback.holding.id) rig.run(kPeriod);
    ASSERT_EQ(rig.started.back().grant, fallback.holding.id);
  }
  void silence(const std::string& node, Micros duration) {
    rig.fault(kEdge1, {Fault::Kind::silence, {node}});
    rig.run(duration);
    rig.fault(kEdge1, {Fault::Kind::restore, {node}});
    rig.run(500 * kMs);
  }
  std::uint64_t switched() { return rig.at(kSw1).agent->counters().frames_switched; }

  Rig rig{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Processes, Fallbacks, testing::Bool());

TEST_P(Fallbacks, AFallbackCarriesOnlyWhileItsPartIsSilent) {
  const Way way = protected_way(1, "c");
  protect(way, fallback_for(way, 4));
  rig.run(kSecond);
  EXPECT_EQ(switched(), 0);
  silence("edge1", kSecond);
  const std::uint64_t frames = switched();
  EXPECT_NEAR(frames, 104, 3);
  rig.run(kSecond);
  EXPECT_EQ(switched(), frames);
  EXPECT_GT(rig.delivery().on_time, 340);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, OneCarriesOnAfterAnEditHasGivenUpProtection) {
  Way way = protected_way(1, "c");
  protect(way, fallback_for(way, 4));
  way.protection = Protection::none;
  Install edit = way.install(0);
  Grant grant = *edit.holding.grant;
  grant.unavoidable = {node_part(kSw1)};
  edit.holding.grant = std::make_shared<Grant>(grant);
  rig.send(edit);
  rig.run(100 * kMs);
  silence("edge1", kSecond);
  EXPECT_NEAR(switched(), 104, 3);
}

TEST_P(Fallbacks, OneIsReportedReadyOnlyWhenNoFrameIsLeftThatItCouldNotCarry) {
  const Way way = protected_way(1, "c");
  rig.admit(way);
  rig.run(kSecond);
  Install fallback = fallback_for(way, 4);
  fallback.protects = true;
  rig.send(fallback);
  rig.run(way.deadline_us - kPeriod);
  EXPECT_EQ(rig.started.back().grant, way.id);
  rig.run(3 * kPeriod);
  EXPECT_EQ(rig.started.back().grant, way.id + 100);
}

TEST_P(Fallbacks, NorIsANewGrantOfAProtectedChain) {
  Way way = protected_way(1, "c");
  rig.admit(way);
  rig.run(kSecond);
  way.id = 2;
  way.edge = kEdge2;
  Install install = way.install(rig.plant_time());
  install.protects = true;
  rig.send(install);
  rig.run(way.deadline_us - kPeriod);
  EXPECT_EQ(rig.started.back().grant, 1U);
  rig.run(3 * kPeriod);
  EXPECT_EQ(rig.started.back().grant, 2U);
}

TEST_P(Fallbacks, OneCarriesThoughOnlyTheSecondCopyOfItsGrantHasAnswered) {
  const Way way = protected_way(1, "c");
  Way unanswered = way;
  unanswered.startup_us = 10 * kSecond;
  rig.send(unanswered.install(rig.plant_time()));
  Install copy = way.install(rig.plant_time());
  copy.holding.twin = std::exchange(copy.holding.id, 2);
  rig.send(copy);
  rig.send(fallback_for(way, 4));
  rig.run(100 * kMs);
  ASSERT_EQ(rig.started.size(), 2);
  rig.send(way.duty(rig.started.back().first_release_us));
  silence("edge1", kSecond);
  EXPECT_NEAR(switched(), 104, 3);
  EXPECT_GT(rig.delivery().on_time, 140);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, OneThatIsInstalledWhileItsPartIsSilentCarriesAtOnce) {
  const Way way = protected_way(1, "c");
  rig.admit(way);
  rig.fault(kEdge1, {.links = {"l2"}});
  rig.run(200 * kMs);
  rig.send(fallback_for(way, 4, 0, link_part(2)));
  rig.run(500 * kMs);
  EXPECT_NEAR(switched(), 48, 4);
}

// Runs the rig, and counts those that its agents send.
std::size_t notices_in(Rig& rig, Micros duration) {
  std::size_t notices = 0;
  rig.after_poll = [&](Rig::Process&, const Output& output) {
    for (const Datagram& datagram : output.datagrams) {
      Decoder decoder(datagram.bytes);
      for (decoder.get<Header>(); !decoder.done();) {
        const auto record = decoder.get<Record>();
        notices += std::holds_alternative<LinkNotice>(record) || std::holds_alternative<DefectNotice>(record) ? 1 : 0;
      }
    }
  };
  rig.run(duration);
  rig.after_poll = [](auto&, auto&) {};
  return notices;
}

TEST(LinkNotices, OneAtEachTickServesAllTheGrantsThatCrossASilentLink) {
  Rig rig;
  rig.run(200 * kMs);
  for (GrantId id = 1; id <= 5'000; ++id) rig.send(protected_way(id, std::to_string(id)).install(0));
  rig.run(100 * kMs);
  rig.at(kSw2).paused = true;
  EXPECT_NEAR(notices_in(rig, 200 * kMs), 19, 1);
}

TEST(LongRounds, KeepAlivesLeaveFirstAndNoFrameIsLeftOut) {
  Rig rig;
  rig.run(200 * kMs);
  constexpr std::uint64_t kChains = 6'000;
  for (GrantId id = 1; id <= kChains; ++id) {
    Install install = Way{.id = id, .generation = id, .chain = std::to_string(id)}.install(rig.plant_time());
    install.holding.phase = Phase::active;
    rig.send(install);
  }
  rig.run(100 * kMs);
  const Agent& source = *rig.at(kSw1).agent;
  const std::uint64_t at_first = source.counters().released;
  std::uint64_t released = at_first;
  std::uint64_t most = 0;
  rig.after_poll = [&](Rig::Process&, const Output&) {
    most = std::max(most, source.counters().released - std::exchange(released, source.counters().released));
  };
  rig.run(200 * kMs);
  EXPECT_LT(most, kChains / 3);
  EXPECT_NEAR(released - at_first, 20 * kChains, kChains);
  EXPECT_EQ(rig.silences(), std::vector<std::string>());
}

TEST(LongRounds, AnAgentThatInstallsGrantsForLongIsNotMissed) {
  Rig rig;
  rig.run(200 * kMs);
  std::string frame;
  for (GrantId id = 1; id <= 200; ++id)
    Encoder(frame).put(ToAgent(Way{.id = id, .chain = std::to_string(id)}.install(0)));
  Rig::Process& busy = rig.at(kSw1);
  busy.paused = true;
  busy.agent->on_controller(busy.controller, frame, rig.now(), [&] {
    rig.run(kMs);
    for (const Datagram& datagram : busy.agent->poll_frames(rig.now()))
      rig.at(std::stoi(datagram.to)).datagrams.emplace_back(Rig::address_of(busy), rig.now(), datagram.bytes);
  });
  busy.paused = false;
  rig.run(200 * kMs);
  EXPECT_EQ(busy.agent->grants().size(), 200);
  for (const NodeIndex node : {kSw1, kEdge1, kEdge2}) EXPECT_EQ(rig.at(node).agent->counters().silences, 0);
}

TEST(LinkNotices, ANeighbourThatRestartsAtOnceCostsNoMoreThanOneThatStaysAway) {
  for (Micros away_us = 5 * kMs; away_us < 50 * kMs; away_us += 3 * kMs) {
    Rig rig;
    rig.run(50 * kMs);
    const Way way = protected_way(1, "c");
    rig.admit(way);
    rig.send(fallback_for(way, 2));
    rig.run(100 * kMs);
    rig.at(kEdge1).paused = true;
    rig.run(away_us);
    // Its contact is another, and the old one again only because the rig has no more.
    Slice slice = rig.slice_for(rig.at(kSw1));
    const std::string old = encode(ToAgent(slice));
    for (Slice::Port& port : slice.ports) port.far_address += port.index == 1 ? " again" : "";
    rig.at(kSw1).frames.emplace_back(rig.at(kSw1).controller, encode(ToAgent(slice)) + old);
    rig.restart(kEdge1);
    rig.run(kSecond);
    EXPECT_GT(rig.delivery().on_time, 80);
    EXPECT_EQ(missed(rig.delivery()), 0) << away_us;
  }
}

TEST(LinkNotices, ANetworkThatKeepsHoldingDatagramsUpEitherWaySetsOffNoFallback) {
  for (const NodeIndex slow_to : {kSw1, kEdge1}) {
    Rig rig;
    rig.run(50 * kMs);
    const Way way = protected_way(1, "c");
    rig.admit(way);
    rig.send(fallback_for(way, 2));
    rig.run(100 * kMs);
    rig.delay = [&](const Datagram& datagram) {
      const Micros phase = rig.now() % (73 * kMs);
      return std::stoi(datagram.to) == static_cast<int>(slow_to) && phase < 25 * kMs ? 25 * kMs - phase : 0;
    };
    rig.run(kSecond);
    const std::uint64_t at_first = rig.at(kSw1).agent->counters().frames_switched;
    EXPECT_GT(at_first, 0) << slow_to;
    rig.run(2 * kSecond);
    EXPECT_EQ(rig.at(kSw1).agent->counters().frames_switched, at_first) << slow_to;
    rig.at(kEdge1).paused = true;
    rig.run(kSecond);
    EXPECT_LE(missed(rig.delivery()), 2) << slow_to;
  }
}

TEST(LinkNotices, AHostThatKeepsStallingSetsOffNoFallbackButItsDeathCostsNoMoreForThat) {
  Rig rig;
  rig.run(50 * kMs);
  const Way way = protected_way(1, "c");
  rig.admit(way);
  rig.send(fallback_for(way, 2));
  rig.run(100 * kMs);
  const auto switched_in_stalls = [&] {
    const std::uint64_t before = rig.at(kSw1).agent->counters().frames_switched;
    for (int stall = 0; stall < 5; ++stall) {
      rig.at(kEdge1).paused = true;
      rig.run(30 * kMs);
      rig.at(kEdge1).paused = false;
      rig.run(43 * kMs);
    }
    return rig.at(kSw1).agent->counters().frames_switched - before;
  };
  EXPECT_GT(switched_in_stalls(), 0);
  EXPECT_EQ(switched_in_stalls(), 0);
  rig.at(kEdge1).paused = true;
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 150);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST(LinkNotices, ThoseThatWereHeldUpDoNotCircleOnARing) {
  Rig rig;
  rig.run(200 * kMs);
  Way way = protected_way(1, "c");
  way.laps = 2;
  rig.send(way.install(0));
  rig.run(100 * kMs);
  rig.fault(kSw2, {.links = {"l5"}});
  rig.run(100 * kMs);
  const std::size_t usual = notices_in(rig, 200 * kMs);
  std::size_t sent = 0;
  rig.delay = [&](const Datagram&) { return ++sent % 3 == 0 ? 400 * kMs : 0; };
  rig.run(300 * kMs);
  rig.delay = [](const Datagram&) { return 0; };
  rig.run(kSecond);
  EXPECT_GT(usual, 0);
  EXPECT_LE(notices_in(rig, 200 * kMs), usual + 10);
}

class OneWay : public Fallbacks {};
INSTANTIATE_TEST_SUITE_P(Processes, OneWay, testing::Values(false));

TEST_P(OneWay, ALinkThatLosesOnlyTheWayOfTheFramesCostsNoMoreThanTheStatedGap) {
  for (std::int32_t late = 0; late < 5; ++late) {
    const Way way = protected_way(1, "c");
    const Install fallback = fallback_for(way, late, 0, link_part(1));
    const Micros stated = gap_us(rig.plant(), *way.install(0).holding.grant, *fallback.holding.grant, link_part(1));
    for (int boots = 0; boots < 20; ++boots) {
      rig = Rig();
      for (int boot = 0; boot < boots; ++boot) rig.restart(boot % 2 == 0 ? kEdge1 : kSw1);
      rig.run(50 * kMs + boots * 700);
      protect(way, fallback);
      bool is_from_sw1 = false;
      rig.after_poll = [&](Rig::Process& process, const Output&) { is_from_sw1 = &process == &rig.at(kSw1); };
      rig.copies = [&](Datagram& sent) { return is_from_sw1 && sent.to == Rig::address_of(rig.at(kEdge1)) ? 0 : 1; };
      rig.run(700 * kMs);
      EXPECT_GT(switched(), 50);
      EXPECT_LE(missed(rig.delivery()) * kPeriod, stated) << late << " " << boots;
    }
  }
}

TEST_P(OneWay, ANodeThatWasOnlyLateItselfDoesNotSwitch) {
  const Way way = protected_way(1, "c");
  protect(way, fallback_for(way, 0));
  rig.at(kSw1).paused = true;
  rig.run(30 * kMs);
  rig.at(kSw1).paused = false;
  rig.run(500 * kMs);
  EXPECT_EQ(switched(), 0);
}

TEST_P(Fallbacks, NoGapIsLongerThanStatedAndAFrameWhoseTurnHasPassedIsLost) {
  for (const auto& [part, fault] :
       {std::pair(node_part(kEdge1), Fault{.nodes = {"edge1"}}), std::pair(link_part(1), Fault{.links = {"l1"}}),
        std::pair(link_part(2), Fault{.links = {"l2"}})}) {
    for (std::int32_t late = 0; late < 5; ++late) {
      std::uint64_t longest = 0;
      const Way way = protected_way(1, "c");
      const Install fallback = fallback_for(way, late, 0, part);
      const Micros stated = gap_us(rig.plant(), *way.install(0).holding.grant, *fallback.holding.grant, part);
      for (int boots = 0; boots < 20; ++boots) {
        rig = Rig(GetParam());
        for (int boot = 0; boot < boots; ++boot) rig.restart(boot % 2 == 0 ? kEdge1 : kSw1);
        rig.run(50 * kMs + boots * 700);
        protect(way, fallback);
        rig.fault(kEdge1, fault);
        rig.run(700 * kMs);
        longest = std::max(longest, missed(rig.delivery()));
      }
      EXPECT_LE(longest * kPeriod, stated) << part << " " << late;
      // A frame has cleared the part 3 ms after its turn, and the keeping node knows 15 ms after the last keep-alive.
      // The time for which simulated frames wait for ticks costs nothing.
      EXPECT_EQ(longest, std::max(0, 2 - late)) << part << " " << late;
    }
  }
}

TEST_P(Fallbacks, OneForAnEdgeNodeAlsoCarriesWhenTheLinkOutOfItIsCut) {
  const Way way = protected_way(1, "c");
  protect(way, fallback_for(way, 5));
  rig.fault(kSw2, {Fault::Kind::silence, {}, {"l2"}});
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 90);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, AFallbackNeverTakesAGrantsSlot) {
  const Way way = protected_way(1, "c", 125, 9);
  protect(way, fallback_for(way, 4));
  rig.admit({.id = 2, .generation = 2, .edge = kEdge2, .chain = "d", .priority = 0});
  silence("edge1", kSecond);
  EXPECT_EQ(missed(rig.delivery("d")), 0);
  EXPECT_NEAR(missed(rig.delivery("c")), 100, 3);
}

TEST_P(Fallbacks, WhereTheReserveIsTooSmallTheHigherPriorityGetsIt) {
  for (const bool first_is_higher : {true, false}) {
    rig = Rig(GetParam());
    rig.run(50 * kMs);
    const Way one = protected_way(1, "c", 0, first_is_higher ? 9 : 1);
    const Way other = protected_way(2, "d", 125);
    protect(one, fallback_for(one, 4));
    protect(other, fallback_for(other, 4));
    silence("edge1", kSecond);
    EXPECT_EQ(missed(rig.delivery(first_is_higher ? "c" : "d")), 0);
    EXPECT_NEAR(missed(rig.delivery(first_is_higher ? "d" : "c")), 100, 3);
  }
}

TEST_P(Fallbacks, AlsoIfItsFallbackIsAroundALinkAndTheOtherAroundANodeElsewhere) {
  Way high = protected_way(1, "c", 0, 9);
  high.sink = kSw2;
  Way low = protected_way(2, "d", 250, 0);
  low.edge = kEdge2;
  protect(high, fallback_for(high, 4, 0, link_part(2)));
  protect(low, fallback_for(low, 4, 0, node_part(kPlc)));
  rig.fault(kSw2, {.links = {"l2", "l5"}});
  rig.run(1'300 * kMs);
  EXPECT_GT(switched(), 220);
  EXPECT_EQ(missed(rig.delivery("c")), 0);
}

// One dead node would explain both silences, and its reserve holds only the fallback that covers it.
TEST_P(Fallbacks, ButNotAroundALinkIntoTheNodeThatTheOtherCovers) {
  for (const auto& [link, node] : {std::pair(2, kSw2), std::pair(1, kEdge1)}) {
    rig = Rig(GetParam());
    rig.run(50 * kMs);
    const Way high = protected_way(1, "c", 0, 9);
    const Way low = protected_way(2, "d", 125, 0);
    protect(high, fallback_for(high, 4, 0, link_part(link)));
    protect(low, fallback_for(low, 4, 0, node_part(node)));
    rig.fault(kEdge1, {.links = {"l" + std::to_string(link)}});
    rig.run(kSecond);
    EXPECT_GT(switched(), 180) << link;
    EXPECT_LE(missed(rig.delivery("d")), 1) << link;
  }
}

// A graph's fallback for a node and that for a link into it both start when the node dies.
TEST_P(Fallbacks, TwoOfOneChainNeedTheReserveOnceForTheSameMessage) {
  const Way way = protected_way(1, "c");
  protect(way, fallback_for(way, 4));
  Install useless = fallback_for(way, 4);
  Grant too_late = *useless.holding.grant;
  too_late.hops.back().runs.front().first += 20 * 80;
  useless.holding.grant = std::make_shared<Grant>(too_late);
  ++useless.holding.id;
  rig.send(useless);
  rig.run(100 * kMs);
  silence("edge1", kSecond);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, ALineAndAGraphOfOneChainTakeNoMoreOfTheReserveThanOneOfThem) {
  Way way = protected_way(1, "c");
  way.bytes = 800;
  Install fallback = fallback_for(way, 4);
  Grant narrow = *fallback.holding.grant;
  narrow.hops[1].runs.front().amount = 1'000;
  fallback.holding.grant = std::make_shared<Grant>(narrow);
  protect(way, fallback);
  for (const GrantId id : {2, 3}) {
    Install other = Way{.id = id, .generation = id, .edge = kEdge2, .chain = "d", .bytes = 100}.install(0);
    Spec spec = *other.holding.spec;
    std::tie(spec.source, spec.sink, spec.stages) = std::tuple(kSw1, kEdge2, std::vector<Stage>());
    Grant grant = *other.holding.grant;
    grant.hops = {grant.hops[1]};
    grant.hops.front().runs.front().amount = 500;
    if (id == 3) grant.wiring = {{sent_by(kSw1)}};
    other.holding.spec = std::make_shared<Spec>(spec);
    other.holding.grant = std::make_shared<Grant>(grant);
    other.path = {kSw1, kEdge2};
    rig.send(other);
  }
  rig.run(100 * kMs);
  silence("edge1", kSecond);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, ATimedChangeOnAFallbackLosesNothing) {
  const Way old_way = protected_way(1, "c");
  const Way new_way = protected_way(2, "c");
  protect(old_way, fallback_for(old_way, 4));
  const Micros at_us = (rig.plant_time() + kSecond) / kPeriod * kPeriod;
  Install ending = rig.grants.at(old_way.id);
  ending.holding.until_us = at_us;
  rig.send(ending);
  for (Install upcoming : {new_way.install(0), fallback_for(new_way, 4)}) {
    upcoming.holding.from_us = at_us;
    rig.send(upcoming);
  }
  rig.send(EndDuty{"c", old_way.generation, at_us});
  rig.send(new_way.duty(at_us));
  rig.run(500 * kMs);
  silence("edge1", kSecond);
  EXPECT_GT(rig.delivery().on_time, 180);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST_P(Fallbacks, OneThatIsNotReadyDoesNotStandInTheWayOfOneUpstream) {
  Way way = protected_way(1, "c");
  rig.admit(way);
  // The ready one keeps its frames at the camera, and the other at the first switch.
  Install ready = fallback_for(way, 4);
  Grant from_source = *ready.holding.grant;
  from_source.kept_at = 0;
  from_source.hops[0].runs.front().first += 4 * 80 + 2;
  ready.holding.grant = std::make_shared<Grant>(from_source);
  ready.holding.phase = Phase::active;
  rig.send(ready);
  way.startup_us = 10 * kSecond;
  way.program = "slow";
  Install loading = fallback_for(way, 5, 125);
  ++loading.holding.id;
  rig.send(loading);
  rig.run(100 * kMs);
  silence("edge1", kSecond);
  EXPECT_EQ(missed(rig.delivery()), 0);
}

TEST(FalseSwitch, CostsNoCycleEvenToAChainThatNeedsTheSameReserve) {
  Rig rig;
  rig.run(50 * kMs);
  const Way needy = protected_way(1, "c", 0, 1);
  const Way mistaken = protected_way(2, "d", 125, 9);
  for (const Way& way : {needy, mistaken}) rig.admit(way);
  // The first has really lost its link, and late keep-alives switch the second now and then.
  rig.send(fallback_for(needy, 4, 0, link_part(2)));
  rig.send(fallback_for(mistaken, 4, 0, link_part(1)));
  rig.run(100 * kMs);
  rig.fault(kSw2, {Fault::Kind::silence, {}, {"l2"}});
  rig.run(300 * kMs);
  std::uint64_t switched = 0;
  for (int stall = 0; stall < 10; ++stall) {
    const std::uint64_t before = rig.at(kSw1).agent->counters().frames_switched;
    rig.at(kEdge1).paused = true;
    rig.run(20 * kMs);
    rig.at(kEdge1).paused = false;
    rig.run(80 * kMs);
    switched += rig.at(kSw1).agent->counters().frames_switched - before;
    rig.run(60 * kSecond);  // until the stall is forgotten
  }
  EXPECT_GT(switched, 103);
  rig.run(500 * kMs);
  EXPECT_EQ(missed(rig.delivery("c")), 0);
}

// Both fallbacks want the same slots. For a failure of that node, the ledger has kept them for the one around it.
TEST(FailingProgram, TheReserveIsForTheWayAroundItsNodeAndNotAroundItsLink) {
  Works works;
  const Way low = attached(protected_way(1, "c", 0, 1));
  const Way high = attached(protected_way(2, "d", 125, 9));
  for (const Way& way : {low, high}) works.admit(way);
  works.start(fallback_for(low, 4));
  works.start(fallback_for(high, 4, 0, link_part(1)));
  works.rig.run(100 * kMs);
  works.carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == "edge1" ? attachment::Cause::failed : attachment::Cause::none};
  };
  works.rig.run(kSecond);
  EXPECT_EQ(works.counted_misses("c"), 0);
}

TEST(FailingProgram, ItsFallbackGoesOnWhileTheRepeatsOfTheNewsAreHeldUp) {
  Works works;
  const Way way = attached(protected_way(1, "c"));
  works.admit(way);
  works.start(fallback_for(way, 0));
  works.carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == "edge1" ? attachment::Cause::failed : attachment::Cause::none};
  };
  works.rig.run(kSecond);
  const std::uint64_t gap = works.counted_misses();
  works.rig.delay = [](const Datagram& datagram) { return std::stoi(datagram.to) == int{kSw1} ? 50 * kMs : 0; };
  works.rig.run(kSecond);
  EXPECT_EQ(works.counted_misses(), gap);
}

class Reserve : public Fallbacks {
 protected:
  Micros gap_of(const Way& way, const Install& fallback) {
    const Grant& grant = *fallback.holding.grant;
    return gap_us(rig.plant(), *way.install(0).holding.grant, grant, grant.covers.front());
  }
  Micros lost_us(const std::string& chain) { return static_cast<Micros>(missed(rig.delivery(chain))) * kPeriod; }
};
INSTANTIATE_TEST_SUITE_P(Processes, Reserve, testing::Values(false));

// Bugs that are still open. The check that a promise asks for is expected to fail.
class OpenBugs : public Reserve {};
INSTANTIATE_TEST_SUITE_P(Processes, OpenBugs, testing::Values(false));

TEST_P(OpenBugs, K18AnAgentThatIsBusyAsItsLinkDiesKeepsTheStatedGap) {
  const Way way = protected_way(1, "c");
  const Install fallback = fallback_for(way, 4, 0, link_part(2));
  protect(way, fallback);
  const auto be_busy = [&] {
    for (int stall = 0; stall < 30; ++stall) {
      rig.at(kEdge1).paused = true;
      rig.run(80 * kMs);
      rig.at(kEdge1).paused = false;
      rig.run(2 * kMs);
    }
  };
  be_busy();
  ASSERT_EQ(lost_us("c"), 0);
  rig.fault(kSw2, {.links = {"l2"}});
  be_busy();
  rig.run(kSecond);
  ASSERT_GT(switched(), 90);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_us("c"), gap_of(way, fallback)), "gap_of");
}

// While a link is not heard, nobody can tell it from a second failure.
TEST_P(Reserve, AFalseSwitchLeavesItToARealFailureAsSoonAsItsLinkIsHeard) {
  const Way needy = protected_way(1, "c");
  const Way mistaken = protected_way(2, "d", 125);
  const Install fallback = fallback_for(needy, 4, 0, link_part(2));
  const auto lost_with = [&](bool has_rival, PartIndex covers, Micros held_us, Micros failure_after_us) {
    rig = Rig();
    rig.run(50 * kMs);
    protect(needy, fallback);
    protect(mistaken, fallback_for(mistaken, 4, has_rival ? 0 : 2'000, covers));
    rig.delay = [this, until_us = rig.now() + held_us](const Datagram& datagram) {
      return std::stoi(datagram.to) == static_cast<int>(kSw1) ? std::max<Micros>(0, until_us - rig.now()) : 0;
    };
    rig.run(failure_after_us);
    rig.fault(kSw2, {.links = {"l2"}});
    rig.run(kSecond);
    return lost_us("c");
  };
  for (const Micros after_us : {0 * kMs, 10 * kMs, 20 * kMs, 30 * kMs, 100 * kMs}) {
    for (const Micros held_us : {25 * kMs, 40 * kMs, 60 * kMs, 90 * kMs}) {
      const Micros both_silent_us = ceil_div(std::max<Micros>(0, held_us - after_us), kPeriod) * kPeriod;
      for (const PartIndex covers : {link_part(1), node_part(kEdge1)}) {
        const Micros alone_us = lost_with(false, covers, held_us, after_us);
        EXPECT_LE(lost_with(true, covers, held_us, after_us), alone_us + both_silent_us) << after_us << " " << held_us;
      }
    }
  }
}

// A link under priority 9 fails together with a cable elsewhere, under priority 0. Their fallbacks want one slot.
class TwoFailures : public Reserve {
 protected:
  std::uint64_t missed_by_the_higher(bool has_rival, std::vector<PartIndex> rival_covers, Micros apart_us = 0,
                                     std::int32_t late = 4) {
    rig = Rig();
    rig.run(50 * kMs);
    Way high = protected_way(1, "c", 0, 9);
    high.sink = kSw2;
    Way low = protected_way(2, "d", 250, 0);
    low.edge = kEdge2;
    protect(high, fallback_for(high, late, 0, link_part(2)));
    Install rival = fallback_for(low, late, has_rival ? 0 : 2'000);
    Grant grant = *rival.holding.grant;
    grant.covers = std::move(rival_covers);
    rival.holding.grant = std::make_shared<Grant>(grant);
    protect(low, rival);
    rig.fault(kSw2, {.links = {"l5"}});
    rig.run(apart_us);
    rig.fault(kSw2, {.links = {"l2"}});
    rig.run(1'300 * kMs);
    EXPECT_GT(switched(), 220);
    return missed(rig.delivery("c"));
  }
};
INSTANTIATE_TEST_SUITE_P(Processes, TwoFailures, testing::Values(false));

TEST_P(TwoFailures, TheHigherPriorityHasTheReserveBeforeTheyAreConfirmed) {
  ASSERT_EQ(missed_by_the_higher(false, {node_part(kPlc)}), 0);
  const std::uint64_t lost = missed_by_the_higher(true, {node_part(kPlc)});
  EXPECT_EQ(lost, 0);
}

TEST_P(TwoFailures, AndKeepsItIfItPassesALiveNodeThatTheRivalCovers) {
  ASSERT_EQ(missed_by_the_higher(false, {node_part(kSw2), node_part(kPlc)}), 0);
  const std::uint64_t lost = missed_by_the_higher(true, {node_part(kSw2), node_part(kPlc)});
  EXPECT_EQ(lost, 0);
}

TEST_P(TwoFailures, AndGetsItAtOnceIfItsOwnFailureIsTheSecond) {
  const std::uint64_t alone = missed_by_the_higher(false, {node_part(kPlc)}, 200 * kMs, 1);
  const std::uint64_t lost = missed_by_the_higher(true, {node_part(kPlc)}, 200 * kMs, 1);
  EXPECT_LE(lost, alone + 5);
  expected_failure("K40", lost == alone);
}

TEST_P(Reserve, ASimulatedFallbackLeavesItToARealOneOfAHigherPriority) {
  rig = Rig();
  Carriers carriers(rig);
  rig.run(50 * kMs);
  const Way real = attached(protected_way(1, "c", 0, 9));
  const Way simulated = protected_way(2, "d", 125, 1);
  for (const Way& way : {real, simulated}) rig.admit(way);
  rig.send(fallback_for(simulated, 4));
  rig.send(fallback_for(real, 4));
  rig.run(300 * kMs);
  silence("edge1", kSecond);
  ASSERT_LE(missed(rig.delivery("c")), 3);
  EXPECT_GT(missed(rig.delivery("d")), 90);
}

// Both fallbacks have a job of two milliseconds on a node with one lane. That of the fallback around the link begins
// before the other's frame has left for the node.
TEST_P(Reserve, IsKeptForAFallbackWhoseFirstFrameHasYetToCome) {
  const auto with_job = [](Install fallback, std::int32_t later) {
    Grant grant = *fallback.holding.grant;
    grant.hops[2].runs.front().count = 16;
    grant.hops[2].runs.front().first += later;
    grant.hops[1].runs.front().first = grant.hops[2].runs.front().first - 8;
    for (const std::size_t hop : {3, 4}) grant.hops[hop].runs.front().first += 16 + later;
    Spec spec = *fallback.holding.spec;
    spec.stages[0].wcet_us = 2 * kMs;
    fallback.holding.grant = std::make_shared<Grant>(grant);
    fallback.holding.spec = std::make_shared<Spec>(spec);
    return fallback;
  };
  const auto missed_with = [&](bool has_rival, std::int32_t late, Micros failure_after_us) {
    rig = Rig(false, 1, {}, 1);
    Carriers carriers(rig);
    rig.run(50 * kMs);
    const Way covered = attached(protected_way(1, "c", 0, 0));
    const Way rival = attached(protected_way(2, "d", 125, 9));
    for (const Way& way : {covered, rival}) rig.admit(way);
    rig.send(with_job(fallback_for(covered, late), 13));
    if (has_rival) rig.send(with_job(fallback_for(rival, late, 0, link_part(1)), 0));
    rig.run(300 * kMs + failure_after_us);
    silence("edge1", 300 * kMs);
    EXPECT_GT(rig.delivery("c").on_time, 70);
    return missed(rig.delivery("c"));
  };
  for (const std::int32_t late : {0, 1, 2, 4}) {
    for (const Micros after_us : {0 * kMs, 3 * kMs, 7 * kMs})
      EXPECT_EQ(missed_with(true, late, after_us), missed_with(false, late, after_us)) << late << " " << after_us;
  }
}

}  // namespace
}  // namespace hollowmere::agent
