#include "feed/flood_gauge.h"

#include <gtest/gtest.h>

namespace hollowmere::feed {
namespace {

class Flood : public testing::Test {
 protected:
  void grant(int count, Micros apart_us) {
    for (int i = 0; i < count; ++i) gauge.count_grant(now += apart_us);
  }

  FloodGauge gauge;
  Micros now = kSecond;
};

TEST_F(Flood, NeitherSteadyWorkNorOneChangeoverIsHeldBack) {
  grant(30'000, 300);
  EXPECT_EQ(gauge.hold(500, now), 0);
  grant(900, 0);
  EXPECT_EQ(gauge.hold(500, now), 0);
}

TEST_F(Flood, TheHoldIsBoundedAndEndsSoonAfterTheFlood) {
  grant(100'000, 75);
  EXPECT_EQ(gauge.hold(5'000, now), 60 * kMillisecond);
  EXPECT_LT(gauge.hold(16, now), FloodGauge::kLongHold);
  EXPECT_EQ(gauge.hold(5'000, now + 200 * kMillisecond), 0);
}

}  // namespace
}  // namespace hollowmere::feed
