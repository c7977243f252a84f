#include "agent/streaks.h"

#include <gtest/gtest.h>

namespace hollowmere::agent {
namespace {

TEST(ReportedStreaks, N2680AChanceFailureMakesNoGoodStreakNewAgain) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  Streaks streaks;
  Micros now = kSecond;
  // Returns how many good streaks are reported afterwards.
  const auto good_after = [&](auto kind, Micros time) {
    for (const Micros end = now + time; now < end; now += kPeriod) {
      carrier::TurnEnd turn;
      std::tie(turn.kind, turn.chain, turn.release_us, turn.period_us) = std::tuple(kind, 1, now, kPeriod);
      streaks.add(turn, now);
    }
    return std::ranges::count(streaks.reports(now), true, &Streak::is_good);
  };
  EXPECT_EQ(good_after(carrier::TurnEnd::good, kSecond), 1);
  EXPECT_EQ(good_after(carrier::TurnEnd::bad, kPeriod), 0);
  EXPECT_EQ(good_after(carrier::TurnEnd::good, kPeriod), 1) << "it may still be another node's witness";
  EXPECT_EQ(good_after(carrier::TurnEnd::good, 2 * kSecond), 0);
  EXPECT_EQ(good_after(carrier::TurnEnd::bad, 5 * kPeriod), 0);
  EXPECT_EQ(good_after(carrier::TurnEnd::good, kPeriod), 0);
  EXPECT_EQ(good_after(carrier::TurnEnd::bad, kSecond), 0);
  EXPECT_EQ(good_after(carrier::TurnEnd::good, kSecond), 1);
}

}  // namespace
}  // namespace hollowmere::agent
