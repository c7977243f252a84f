// Attached chains whose messages, programs or hosts are late.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "works.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;
using attachment::Cause;
using attachment::Role;
using testing::ElementsAre;
using testing::Pair;

constexpr Micros kMs = kMillisecond;
constexpr Micros kSlot = 125;

// The link into the edge node is late. The stage has a second chance 0.5 ms after its first.
TEST(RealJitter, ALateMessageTakesTheNextChanceOrIsDroppedAndCounted) {
  Works works;
  keep_booked_times(works.rig);
  works.admit(attached(), changed(attached().install(0), [](Grant& grant, Spec&) {
                grant.hops[2].runs.push_back({20, 1, 1});
              }));
  for (const auto& [delay_us, slot] : {std::pair(900, 16), {1'200, 20}, {1'600, 0}}) {
    works.rig.run(kPeriod - works.rig.plant_time() % kPeriod);
    works.carriers.calls.clear();
    works.carriers.delays = [delay_us = delay_us](const auto& sent) {
      return std::vector<Micros>{sent.to == "2" ? delay_us : 0};
    };
    works.rig.run(10 * kPeriod);
    std::vector<Micros> slots;
    for (const auto& call : works.carriers.calls) {
      if (call.program.role == Role::stage) slots.push_back((call.at_us - call.instance_us) / kSlot);
    }
    EXPECT_EQ(slots, std::vector<Micros>(slot == 0 ? 0 : 10, slot));
    const auto delays = works.carriers.reported.delays;
    const auto last =
        std::find_if(delays.rbegin(), delays.rend(), [](auto& one) { return one.link == link_resource(1, false); });
    EXPECT_EQ(last->jitter_us, delay_us - kSlot + 1);  // with the skew
  }
  works.carriers.delays = [](const auto&) { return std::vector<Micros>{0}; };
  works.rig.run(400 * kMs);
  EXPECT_THAT(works.misses(), ElementsAre(Pair(Cause::late, 10)));
  EXPECT_EQ(works.rig.delivery().jitter, 10);
}

TEST(RealJitter, WhatTheSinkHasHeardAsLostIsNotCountedAsJitterWhenItComesAfterAll) {
  Works works;
  works.admit(attached());
  works.rig.run(10 * kPeriod - works.rig.plant_time() % kPeriod);
  works.carriers.delays = [](const auto& sent) { return std::vector<Micros>{sent.to == "2" ? 60 * kMs : 0}; };
  works.rig.run(5 * kPeriod);
  works.carriers.delays = [](const auto&) { return std::vector<Micros>{0}; };
  works.rig.run(400 * kMs);
  EXPECT_THAT(works.misses(), ElementsAre(Pair(Cause::lost, 5)));
  EXPECT_EQ(works.rig.delivery().jitter, 0);
  EXPECT_EQ(works.rig.delivery().host_lag, 5);
}

TEST(RealJitter, ASourceMayBeAsLateAsTheFirstHopsLastChanceBeforeItFallsBehind) {
  for (const Micros late_us : {400, 700, 9'000}) {
    Works works;
    works.admit(attached(), changed(attached().install(0), [](Grant& grant, Spec&) {
                  grant.hops[0].runs.push_back({4, 1, 1'500});
                }));
    works.carriers.answer = [&](const Carriers::Called& call) {
      return Carriers::Answer{call.program.role == Role::source ? call.instance_us + late_us - call.at_us : 0};
    };
    works.rig.run(50 * kPeriod);
    EXPECT_NEAR(works.misses()[Cause::overran], late_us < 9'000 ? 0 : 48, late_us < 9'000 ? 0 : 2);
    EXPECT_NEAR(works.carriers.reported.saved.size(), late_us == 700 ? 48 : 0, late_us == 700 ? 2 : 0);
  }
}

TEST(RealJitter, AStalledHostSendsNothingOutOfItsTimeAndIsBlamedForIt) {
  Works works;
  works.admit(attached());
  works.rig.run(100 * kMs);
  works.carriers.is_stalled = [](NodeIndex node) { return node == kSw1; };
  works.rig.run(10 * kPeriod);
  works.carriers.is_stalled = [](NodeIndex) { return false; };
  works.rig.run(500 * kMs);
  works.misses();
  EXPECT_NEAR(works.rig.delivery().host_lag, 10, 1);
  EXPECT_EQ(works.counted_misses(), works.rig.delivery().host_lag);
  for (const Carriers::Sent& sent : works.carriers.sent) {
    EXPECT_TRUE(sent.payload_bytes == 0 || sent.at_us - sent.head.label.frame.release_us < 4 * kMs);
  }
}

// The message comes at 1 ms, the stage's slot is at 2 ms, and the next link's at 3 ms.
TEST(RealJitter, AHostThatSleepsThroughASlotKeepsItsBookingUntilTheNextHopsLastChanceAndItsFrameUntilTheDeadline) {
  for (const Micros wakes_us : {2'600, 3'200, 9'500}) {
    Works works;
    works.admit(attached());
    works.carriers.is_stalled = [&](NodeIndex node) {
      return node == kEdge1 && works.rig.plant_time() % kPeriod < wakes_us;
    };
    works.rig.run(kSecond);
    EXPECT_EQ(works.misses().empty(), wakes_us < 9'000);
    EXPECT_EQ(works.carriers.reported.saved.empty(), wakes_us != 3'200);
    EXPECT_EQ(works.rig.delivery().host_lag > 60, wakes_us > 9'000);
    EXPECT_EQ(works.rig.delivery().jitter, 0);
  }
}

TEST(RealJitter, TheProfilesAreAddedOnlyOnRequest) {
  const Jitter sometimes_too_long{.table = {{0, 0.25}, {5'000, 0}}};
  for (const bool injects : {false, true}) {
    Works works(false, {.injects_jitter = injects}, sometimes_too_long);
    works.admit(attached());
    works.rig.run(4 * kSecond);
    EXPECT_NEAR(works.carriers.reported.saved.size(), injects ? 100 : 0, injects ? 30 : 0);
  }
}

// 4 MB take 2,797 slots of these links. The second link has two chances of half that, with a pause between.
// The stage's only slot is at 2 ms, and the next link's right after it. The host calls it a little late.
TEST(RealJitter, AHostThatIsALittleLateExcusesOnlyAProgramThatKeepsToItsTime) {
  for (const Micros needs_us : {900, 1'500, 500'000}) {
    Works works;
    works.admit(attached(), changed(attached().install(0), [](Grant& grant, Spec& spec) {
                  spec.stages[0].wcet_us = 8 * kSlot;
                  grant.hops[2].runs[0].count = 8;
                }));
    works.carriers.is_stalled = [&](NodeIndex node) {
      return node == kEdge1 && works.rig.plant_time() % kPeriod < 2'200;
    };
    works.carriers.answer = [&](const Carriers::Called& call) {
      return Carriers::Answer{call.program.role == Role::stage ? needs_us : 0};
    };
    works.rig.run(100 * kPeriod);
    EXPECT_NEAR(works.misses()[Cause::overran], needs_us < kPeriod ? 0 : 98, needs_us < kPeriod ? 0 : 2);
    EXPECT_EQ(works.rig.at(kEdge1).links.programs.at(0).ailment, needs_us < 1'000 ? Ailment::none : Ailment::fails);
  }
}

}  // namespace
}  // namespace hollowmere::agent
