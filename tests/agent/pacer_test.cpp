#include "wire/pacer.h"

#include <gtest/gtest.h>

#include <vector>

#include "agent/marking.h"
#include "dispatch/pacer_claims.h"
#include "model/timers.h"
#include "simulator/physics.h"
#include "support/known.h"

namespace hollowmere::carrier {
namespace {

struct Burst {
  Micros at = 0;
  std::int64_t bytes = 0;
};

// A sender that always has more. `stall` gives the time that it loses at each of the three points of a round.
std::vector<Burst> bursts_of(const SegmentPace& pace, int count, const auto& stall) {
  Pacer pacer;
  std::vector<Burst> bursts;
  for (Micros now = kSecond; std::ssize(bursts) < count; now = pacer.wake_at(pace, now) + stall()) {
    const std::int64_t bytes = pacer.packets_allowed(pace, now) * pace.full_packet;
    pacer.charge(pace, bytes, now);
    bursts.push_back({now += stall(), bytes});
    pacer.settle(pace, bytes, now += stall());
  }
  return bursts;
}

TEST(Pacer, NoScheduleOfTheSenderMakesItExceedAPacketAndItsWindow) {
  std::uint64_t draws = 0;
  const auto stall = [&] {
    return static_cast<Micros>(simulator::mix(++draws) % 8 == 0 ? simulator::mix(~draws) % 3'000 : 0);
  };
  for (const std::int64_t rate : {7, 900, 15'000, 150'000}) {
    for (const Micros window_us : {0, 250, 1'000}) {
      const SegmentPace pace{rate, 125, window_us, 1'542};
      const std::vector<Burst> bursts = bursts_of(pace, 300, stall);
      for (auto first = bursts.begin(); first != bursts.end(); ++first) {
        std::int64_t bytes = 0;
        for (auto last = first; last != bursts.end(); ++last)
          ASSERT_LE(bytes += last->bytes, pace.full_packet + rate * (last->at - first->at + window_us) / pace.slot_us);
      }
    }
  }
}

TEST(Pacer, WaitsAsLongAfterAShortPacketAsAfterAFullOne) {
  const SegmentPace pace{100, 125, 0, 1'500};
  Pacer pacer;
  pacer.charge(pace, 1'500 + 84, kSecond);
  EXPECT_EQ(pacer.earliest(pace, kSecond), kSecond + Micros{2} * 15 * 125);
}

TEST(Pacer, LosesNoTimeAndWakesAtMostTwiceInAWindowIfItIsLessThanHalfAWindowLate) {
  for (const std::int64_t rate : {7, 900, 15'000, 150'000}) {
    const SegmentPace pace{rate, 125, 250, 1'542};
    const std::vector<Burst> bursts = bursts_of(pace, 1'000, [] { return 30; });
    std::int64_t bytes = 0;
    for (const Burst& burst : bursts) bytes += burst.bytes;
    const Micros taken_us = bursts.back().at - bursts.front().at;
    EXPECT_LE(taken_us, pace.micros_for(bytes - pace.full_packet)) << rate;
    EXPECT_GE(taken_us, 995 * pace.window_us / 2) << rate;
  }
}

class Marks : public testing::Test {
 protected:
  static constexpr ResourceIndex kWay = 4;

  // Returns for how much of that time the way's frames were marked.
  Micros run(Micros duration, bool is_silent, bool is_served, bool is_stalled = false) {
    const std::vector<agent::Marking::Silence> silences(is_silent ? 1 : 0, {kWay, now_});
    Micros marked_us = 0;
    for (const Micros end = now_ + duration; now_ < end; now_ += kMillisecond) {
      if (!is_stalled && marking_.is_due(now_)) order_ = marking_.renew(silences, is_served, now_);
      if (now_ < order_.until && (order_.ways.empty() || now_ < order_.ways[0].until)) marked_us += kMillisecond;
    }
    return marked_us;
  }

 private:
  Micros now_ = kSecond;
  agent::Marking marking_;
  MayMark order_;
};

TEST_F(Marks, GoOnWithNoControllerAndThroughShortSilences) {
  EXPECT_EQ(run(10 * kSecond, false, false), 10 * kSecond);
  EXPECT_EQ(run(kSecond / 2, true, false), kSecond / 2);
  EXPECT_EQ(run(kSecond, false, false), kSecond);
}

TEST_F(Marks, EndBeforeTheSenderCanHaveFailedAndComeBackOnlyWithAController) {
  for (const bool is_stalled : {false, true}) {
    EXPECT_EQ(run(kSecond, false, true), kSecond);
    EXPECT_LT(run(micros(timers::kFailAfter), true, false, is_stalled), micros(timers::kFailAfter) - 100'000);
    EXPECT_EQ(run(kSecond, false, false), 0);
  }
}

TEST_F(Marks, U17ComeBackAfterASilenceThoughNoControllerWorks) {
  run(kSecond, false, true);
  run(kSecond, true, false);
  expected_failure("U17", run(kSecond, false, false) > 0);
}

// The successor only names the frame that the first grant sends.
TEST(Pacers, ASuccessorOnTheFirstWayGivesItsPacerBackToTheFirstGrant) {
  PacerClaims pacers;
  dataplane::Port port{.way = protocol::WayView{.a = 0, .b = 1}};
  Flow flow{.places = {{}, {}}, .legs = {{.port = &port}}, .deadline_us = 1'000, .path = {0, 1}};
  flow.holding.grant = std::make_shared<const Grant>(Grant{.hops = {Hop{}}});
  flow.legs[0].is_paced = true;
  flow.siblings = std::make_shared<dataplane::Siblings>();
  const auto frame_on = [&](GrantId grant, ResourceIndex way) {
    port.out = way;
    return protocol::Frame{.grant = grant};
  };
  pacers.claim(flow, frame_on(1, 10), {});
  pacers.claim(flow, frame_on(2, 20), {});
  EXPECT_TRUE(pacers.is_taken_from(flow, frame_on(1, 10)));
  pacers.claim(flow, frame_on(3, 10), {});
  EXPECT_FALSE(pacers.is_taken_from(flow, frame_on(1, 10)));
  EXPECT_TRUE(pacers.is_taken_from(flow, frame_on(2, 20)));
  EXPECT_FALSE(pacers.is_taken_from(flow, frame_on(3, 10)));
}

}  // namespace
}  // namespace hollowmere::carrier
