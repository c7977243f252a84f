#include "dataplane/sinks.h"

#include <gtest/gtest.h>

#include "support/small_plant.h"

namespace hollowmere::dataplane {
namespace {

using namespace hollowmere::testing;

// An agent on the way never hears that a grant has started, and so still holds it as installing.
TEST(AdoptedSink, ItsCyclesAreCountedOnlyFromItsArrival) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  constexpr Micros kArrival = 10 * kSecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.adopt(kPlc, kArrival);
  Holding holding;
  holding.generation = 1;
  holding.grant = grant_on(kEdgeA);
  holding.phase = Phase::installing;
  sinks.expect(holding, 0, kArrival);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, kArrival);
  for (Micros at_us = kArrival; at_us < kArrival + kSecond; at_us += kPeriod)
    sinks.arrive({1, 0}, at_us, protocol::Fate::on_time, at_us);
  const Delivery counted = sinks.tallies(kArrival + kSecond + kPeriod, kNever).at(0);
  EXPECT_EQ(counted.on_time, 100);
  EXPECT_EQ(counted.cycles(), 100);
}

}  // namespace
}  // namespace hollowmere::dataplane
