#include "agent/lost_time.h"

#include <gtest/gtest.h>

namespace hollowmere::agent {
namespace {

constexpr Micros kOneTick = micros(timers::kTick);

TEST(LostTimes, AStallOfACalmHostIsNewsAndIsForgottenAgain) {
  LostTime lost;
  EXPECT_FALSE(lost.add(12 * kMillisecond, kOneTick));
  EXPECT_TRUE(lost.add(16 * kMillisecond, kOneTick));
  EXPECT_FALSE(lost.add(20 * kMillisecond, kOneTick));
  EXPECT_EQ(lost.surprise_us(), 20 * kMillisecond);
  for (Micros passed = 0; passed < kSecond; passed += kOneTick) EXPECT_FALSE(lost.add(0, kOneTick));
  EXPECT_EQ(lost.surprise_us(), 0);
  EXPECT_FALSE(LostTime().add(kSecond, kOneTick));
}

TEST(LostTimes, AHostThatIsBehindSurprisesNobody) {
  LostTime lost;
  int news = 0;
  for (int tick = 0; tick < 2'000; ++tick) news += lost.add(tick % 50 == 0 ? 50 * kMillisecond : 0, kOneTick) ? 1 : 0;
  EXPECT_TRUE(lost.is_behind());
  EXPECT_EQ(lost.surprise_us(), 0);
  EXPECT_EQ(news, 2);
}

}  // namespace
}  // namespace hollowmere::agent
