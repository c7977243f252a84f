#include "base/slew.h"

#include <gtest/gtest.h>

namespace hollowmere {
namespace {

class Slew : public testing::Test {
 protected:
  Slew() { meter.note(monotonic_us, raw_us); }

  Micros run(Micros span, Micros ppm) {
    Micros excess_us = 0;
    for (; span > 0; span -= 100 * kMillisecond)
      excess_us = meter.note(monotonic_us += 100 * kMillisecond + ppm / 10, raw_us += 100 * kMillisecond);
    return excess_us;
  }

  SlewMeter meter;
  Micros monotonic_us = 50 * kSecond;
  Micros raw_us = 49 * kSecond;
};

TEST_F(Slew, ThatKeepsACrystalTrueIsFollowed) {
  EXPECT_EQ(run(3'600 * kSecond, 200), 0);
  EXPECT_EQ(run(3'600 * kSecond, -200), 0);
}

TEST_F(Slew, N1592AtChronysLimitIsFollowedOnlyWithinTheHours) {
  EXPECT_NEAR(run(15 * kSecond, -83'330), -1'245'000, 1'000);
  EXPECT_NEAR(meter.unslewed(11'000), 12'000, 10);
  EXPECT_NEAR(run(10 * kSecond, 0), -1'242'000, 1'000);
  EXPECT_EQ(run(2 * 3'600 * kSecond, 0), 0);
}

TEST_F(Slew, IsNotSeenInAJump) {
  monotonic_us += 5 * kSecond;
  EXPECT_EQ(run(kSecond, 0), 0);
}

}  // namespace
}  // namespace hollowmere
