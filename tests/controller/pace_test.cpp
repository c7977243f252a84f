#include "controller/pace.h"

#include <gtest/gtest.h>

namespace hollowmere::controller {
namespace {

// A flood of 6,000 revisions in each tenth of a second, for three seconds.
struct Flood {
  Flood(Revision their_pace, bool has_agents) {
    for (Micros now = kSecond; now < 4 * kSecond; now += 100 * kMillisecond) {
      if (now >= pace.wait_until()) own += 6'000;
      theirs = std::min(own, theirs + their_pace);
      pace.hear(own, theirs, has_agents, now);
      most_behind = std::max(most_behind, own - theirs);
    }
  }

  Pace pace;
  Revision own = 0;
  Revision theirs = 0;
  Revision most_behind = 0;
};

TEST(Pace, ASlowerControllerWithAgentsIsKeptCloseAndNeverIdle) {
  const Flood flood(2'000, true);
  EXPECT_LE(flood.most_behind, 12'000);
  EXPECT_EQ(flood.theirs, 30 * 2'000);
}

TEST(Pace, NobodyWaitsForOneThatKeepsUpOrIsStuckOrHasNoAgents) {
  for (const Flood& flood : {Flood(6'000, true), Flood(100, true), Flood(2'000, false)})
    EXPECT_EQ(flood.own, 30 * 6'000);
}

TEST(Pace, RequestsGetATurnEachSecondHoweverFarBehindItIs) {
  constexpr Micros kCensusEvery = 100 * kMillisecond;
  Pace pace;
  Micros last_turn = kSecond;
  Micros held = 0;
  for (Micros now = kSecond; now < 21 * kSecond; now += kMillisecond) {
    if (now % kCensusEvery == 0) pace.hear(200'000, now / kCensusEvery * 600, true, now);
    if (now >= pace.wait_until()) last_turn = now;
    held += now < pace.wait_until() ? kMillisecond : 0;
    ASSERT_LE(now - last_turn, kSecond);
  }
  EXPECT_GT(held, 17 * kSecond);
}

TEST(Pace, NorForLongForOneThatFallsSilent) { EXPECT_LT(Flood(1'000, true).pace.wait_until(), 4'300 * kMillisecond); }

}  // namespace
}  // namespace hollowmere::controller
