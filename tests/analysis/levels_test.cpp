#include "model/levels.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <map>
#include <random>

#include "support/passive_ring.h"

namespace hollowmere {
namespace {

class PortLevels : public hollowmere::testing::PassiveRing {};

TEST_F(PortLevels, AreRoundedUpOnlyALittle) {
  for (Micros us = 0; us <= kMaxQueueUs; ++us) {
    ASSERT_GE(level_for(us), us);
    ASSERT_LE(level_for(us), us + std::max<Micros>(us / 16, 7));
    ASSERT_EQ(level_for(level_for(us)), level_for(us));
  }
}

TEST_F(PortLevels, DoNotDependOnTheOrderOfTheBookings) {
  std::mt19937 dice(1);
  for (int round = 0; round < 50; ++round) {
    std::vector<GrantPtr> grants(20);
    std::ranges::generate(grants, [&] { return any_segment(dice); });
    const std::vector<Micros> levels = levels_of(with(grants));
    std::ranges::shuffle(grants, dice);
    ASSERT_EQ(levels_of(with(grants)), levels);
  }
}

// A replica that has seen other chains come and go must take what one that has loaded a snapshot takes.
TEST_F(PortLevels, GiveTheSameVerdictWhateverWasBookedBefore) {
  int left_higher = 0;
  for (std::int32_t rate = 1'500; rate < 2'800; rate += 10) {
    std::vector<GrantPtr> grants;
    for (std::uint32_t from = 0; from < 2 * kSwitches; ++from)
      grants.push_back(segment(from % kSwitches, 4, from < kSwitches ? rate : 200));
    Occupancy used = with(grants);
    for (; grants.size() > kSwitches; grants.pop_back()) used.release(*grants.back());
    const GrantPtr last = grants.emplace_back(segment(0, 4, 1));
    used.book(last);
    const Occupancy fresh = with(grants);
    const GrantPtr too_tight = allowing(*last, stay_of(fresh, *last) - 1);
    left_higher += stay_of(used, *last) > stay_of(fresh, *last) ? 1 : 0;
    used.release(*last);
    const GrantPtr exact = allowing(*last, stay_of(fresh, *last));
    ASSERT_TRUE(used.book(exact));
    used.release(*exact);
    ASSERT_FALSE(used.book(too_tight));
  }
  EXPECT_GT(left_higher, 0);
}

// N2760: a leader worked out most of a plant's levels afresh for each plan that had lost a race.
TEST_F(PortLevels, RationedRechecksCostLittleAndStillGiveTheSameVerdict) {
  std::array<std::int64_t, 2> work{};
  for (std::int32_t rate = 1'500; rate < 2'800; rate += 10) {
    std::vector<GrantPtr> grants;
    for (std::uint32_t from = 0; from < 2 * kSwitches; ++from)
      grants.push_back(segment(from % kSwitches, 4, from < kSwitches ? rate : 200));
    const std::vector<GrantPtr> gone(grants.begin() + kSwitches, grants.end());
    std::vector<GrantPtr> left(grants.begin(), grants.begin() + kSwitches);
    const GrantPtr last = left.emplace_back(segment(0, 4, 1));
    const Micros stay_us = stay_of(with(left), *last);
    const GrantPtr too_tight = allowing(*last, stay_us - 1);
    const GrantPtr exact = allowing(*last, stay_us);
    for (const bool rations : {false, true}) {
      Occupancy used = with(grants);
      used.levels().ration_rechecks(rations);
      for (const GrantPtr& grant : gone) used.release(*grant);
      for (int race = 0; race < 20; ++race) {
        ASSERT_FALSE(used.book(too_tight));
        used.release(*too_tight);
      }
      work[rations ? 1 : 0] += used.levels().draws_followed();
      for (const GrantPtr& grant : gone) used.book(grant);
      for (const GrantPtr& grant : gone) used.release(*grant);
      for (int tries = 1; !used.book(exact); ++tries) {
        ASSERT_LT(tries, 1'000);
        used.release(*exact);
      }
    }
  }
  EXPECT_LT(2 * work[1], work[0]);
}

TEST_F(PortLevels, ATrialAgreesWithBookingAndChangesNothing) {
  std::mt19937 dice(3);
  plant = ring(60'000);
  std::map<bool, int> verdicts;
  for (int round = 0; round < 30; ++round) {
    std::vector<GrantPtr> grants;
    for (int step = 0; step < 40; ++step) {
      Occupancy booked = with(grants);
      const GrantPtr grant = any_segment(dice, 300 + dice() % 2'000);
      const std::vector<Micros> before = levels_of(booked);
      const bool seems_to_fit = !booked.levels().obstacle_to(grant->chain, flows_of(*plant, std::array{grant.get()}));
      ASSERT_EQ(levels_of(booked), before);
      ASSERT_EQ(booked.book(grant), seems_to_fit);
      ++verdicts[seems_to_fit];
      if (seems_to_fit) grants.push_back(grant);
    }
  }
  EXPECT_GT(std::min(verdicts[true], verdicts[false]), 100);
}

TEST_F(PortLevels, KeepOutAGrantThatWouldDelayASegmentWhichItNeverMeets) {
  const GrantPtr between = segment(0, 3, 4'000);
  const GrantPtr far = segment(2, 1, 4'000);
  const GrantPtr tight = allowing(*far, stay_of(with({between, far}), *far));
  Occupancy booked = with({between, tight});
  const GrantPtr near = segment(kSwitches - 1, 2, 6'000);
  const std::optional<Obstacle> obstacle =
      booked.levels().obstacle_to(near->chain, flows_of(*plant, std::array{near.get()}));
  EXPECT_EQ(obstacle.value_or(Obstacle{}).chain, tight->chain);
  EXPECT_EQ(obstacle.value_or(Obstacle{}).cause, trunk(0));
  EXPECT_FALSE(booked.book(near));
  EXPECT_THAT(booked.overbooking_of(*near).value_or(""), ::testing::HasSubstr("from server2 to server3"));
  booked.release(*near);
  EXPECT_FALSE(booked.is_overbooked(trunk(0)));
}

TEST_F(PortLevels, AnOverdrawnSegmentClosesOnlyThePortsThatBearOnIt) {
  Occupancy booked(plant);
  ASSERT_FALSE(booked.book(segment(0, 1, 4'000, 1)));
  EXPECT_TRUE(booked.book(segment(3, 1, 4'000)));
}

TEST_F(PortLevels, ASmallMessageWaitsForOneLargeFrameAtMost) {
  const GrantPtr loop = segment(1, 1, 10, kMaxQueueUs, QueueClass::small);
  const std::vector<GrantPtr> pictures{segment(0, 2, 5'000), segment(1, 1, 5'000)};
  const Occupancy beside = with({pictures[0], pictures[1], loop});
  EXPECT_EQ(stay_of(beside, *loop), stay_of(with({loop}), *loop));
  EXPECT_GT(beside.levels().queues().stay_us(trunk(1), QueueClass::large),
            with(pictures).levels().queues().stay_us(trunk(1), QueueClass::large));
}

// A cable that is no faster than the port cannot fill it, in whatever classes its frames come.
TEST_F(PortLevels, TwoClassesThatShareTheirCableFitTheMemoryOfOne) {
  std::vector<GrantPtr> grants{segment(0, 1, 5'000)};
  const std::int64_t alone = with(grants).levels().queues().fill(trunk(0)).memory_bytes;
  for (int loop = 0; loop < 20; ++loop) grants.push_back(segment(0, 1, 10, kMaxQueueUs, QueueClass::small));
  plant = ring(alone);
  Occupancy booked(plant);
  for (const GrantPtr& grant : grants) EXPECT_TRUE(booked.book(grant));
  EXPECT_FALSE(booked.book(segment(5, 2, 10, kMaxQueueUs, QueueClass::small)));
}

// Three of the ring's servers send to many further ones on the first switch.
TEST_F(PortLevels, ASwitchHoldsLessThanTheSumOfItsPortsAndNoReleaseRaisesThat) {
  constexpr std::uint32_t kSinks = 12;
  Layout layout = plant->layout();
  layout.nodes[0].buffer_bytes = 20'000;
  for (std::uint32_t sink = 0; sink < kSinks; ++sink) {
    layout.links.push_back({fmt::format("to{}", sink), 0, 2 * kSwitches + sink, 1'000, 1, kLinkRate});
    layout.nodes.push_back({.id = fmt::format("sink{}", sink), .kind = NodeKind::edge, .lanes = 1});
  }
  for (const std::uint32_t sender : {1, 2}) layout.links[kSwitches + sender].b = 0;
  plant = std::make_shared<const Plant>(layout);
  std::mt19937 dice(1);
  Occupancy booked(plant);
  std::int64_t together = 0;
  for (std::uint32_t more = 0; more < 6 * kSinks; ++more) {
    Grant grant = *segment(dice() % 3, 0, static_cast<std::int32_t>(100 + dice() % 500));
    grant.hops.back().resource = link_resource(2 * kSwitches + more % kSinks, false);
    booked.book(std::make_shared<const Grant>(grant));
    const std::int64_t before =
        std::exchange(together, booked.levels().queues().fill(grant.hops.back().resource).switch_memory_bytes);
    ASSERT_GE(together, before);
  }
  std::int64_t apart = 0;
  for (const Plant::Port& port : plant->ports(0)) apart += booked.levels().queues().fill(port.out).memory_bytes;
  EXPECT_LT(together, apart * 2 / 3);
}

TEST_F(PortLevels, BurstsThatStayTogetherDoNotGrowFromPortToPort) {
  std::vector<GrantPtr> grants;
  for (std::uint32_t from = 0; from < 4; ++from) grants.push_back(segment(from, 5 - from, 2'500));
  const Micros together_us = with(grants).levels().level(trunk(3), QueueClass::large);
  // One that leaves on the way can hold the others up, and then let them go at once.
  grants.push_back(segment(2, 1, 1));
  EXPECT_GT(with(grants).levels().level(trunk(3), QueueClass::large), together_us + together_us / 8);
}

// The rest of an old room is such a segment if none of its rate fits, and it is booked all the same.
TEST_F(PortLevels, ASegmentWithoutARateMovesNoLevel) {
  std::vector<GrantPtr> grants;
  for (std::uint32_t from = 0; from < 4; ++from) grants.push_back(segment(from, 5 - from, 2'500));
  const std::vector<Micros> before = levels_of(with(grants));
  grants.push_back(segment(1, 2, 0));
  EXPECT_EQ(levels_of(with(grants)), before);
}

TEST_F(PortLevels, AListHoldsEachPortToItsOwnTime) {
  Grant listed = *segment(1, 1, 2'000);
  for (Hop& hop : listed.hops) hop.queue_us = hop.resource == trunk(1) ? 100 : 10'000;
  Occupancy booked(plant);
  ASSERT_TRUE(booked.book(std::make_shared<const Grant>(listed)));
  const GrantPtr other = segment(0, 2, 9'000);
  EXPECT_FALSE(booked.book(other));
  EXPECT_THAT(booked.overbooking_of(*other).value_or(""), ::testing::HasSubstr("allows for only 100"));
}

}  // namespace
}  // namespace hollowmere
