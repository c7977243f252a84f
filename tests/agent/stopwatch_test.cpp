#include "agent/stopwatch.h"

#include <gtest/gtest.h>

namespace hollowmere::agent {
namespace {

TEST(Stopwatch, ReportsNothingUntilItHasASampleAndThenEveryFewSeconds) {
  Stopwatch stopwatch;
  EXPECT_FALSE(stopwatch.take_report(kSecond));
  for (const Micros now : {1'000'000, 1'000'001, 1'099'999, 1'100'000}) stopwatch.add({1}, 50, now);
  const protocol::Measurement link = stopwatch.take_report(2 * kSecond).value().all.at(0);
  EXPECT_EQ(link.recent.samples(), 4);
  EXPECT_EQ(link.recent.densest, 3);
  EXPECT_FALSE(stopwatch.take_report(3 * kSecond));
  EXPECT_TRUE(stopwatch.take_report(4 * kSecond));
}

TEST(Stopwatch, OldSamplesStayOnlyInTheTotalsOfLinksAndNodes) {
  Stopwatch stopwatch;
  stopwatch.add({1}, 50, 0);
  stopwatch.add({3, "chain", 0, "find"}, 900, 0);
  EXPECT_EQ(stopwatch.take_report(301 * kSecond).value().all.at(1).recent.longest_us, 900);
  const protocol::Timings later = stopwatch.take_report(602 * kSecond).value();
  ASSERT_EQ(later.all.size(), 1U);
  EXPECT_EQ(later.all[0].recent.samples(), 0);
  EXPECT_EQ(later.all[0].total.samples(), 1);
}

}  // namespace
}  // namespace hollowmere::agent
