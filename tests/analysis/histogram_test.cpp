#include "analysis/histogram.h"

#include <gtest/gtest.h>
#include <cmath>
#include <random>

namespace hollowmere::analysis {
namespace {

const Jitter kExponential{.exponential_p99_us = 1'000};

// Five minutes of blocks. All the samples of a block share one draw, as they do in a stall of the host.
Histogram stalls(std::uint64_t seed, double p99_us, std::int64_t in_block) {
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> draw(std::log(100) / p99_us);
  Histogram histogram;
  for (int block = 0; block < 3'000; ++block) {
    const auto us = static_cast<Micros>(draw(random));
    for (std::int64_t count = 1; count <= in_block; ++count) histogram.add(us, count);
  }
  return histogram;
}

TEST(Histogram, NeverUnderstatesATimeAndOverstatesItByASixteenthAtMost) {
  for (Micros us = 0; us < 4'000'000'000; us += 1 + us / 37) {
    Histogram histogram;
    histogram.add(us);
    histogram.add(kNever);
    ASSERT_TRUE(histogram.is_valid());
    const Micros stated = histogram.series().bins.front().us;
    ASSERT_GE(stated, us);
    ASSERT_LE(stated, us + us / 16);
    ASSERT_EQ(histogram.above(us), 1);
  }
}

TEST(Histogram, GivesTheTimesThatAShareOfTheSamplesPassed) {
  Histogram low;
  Histogram all;
  for (int i = 0; i < 990; ++i) low.add(10);
  for (int i = 0; i < 10; ++i) all.add(1'000 + i);
  all.add(low);
  EXPECT_EQ(all.samples(), 1'000);
  EXPECT_EQ(all.passed_by(0.01), 10);
  EXPECT_EQ(all.passed_by(0.001), 1'009);
  EXPECT_NEAR(passed_by(kExponential, 0.01).value(), 1'000, 1);
  EXPECT_EQ(passed_by(Jitter{.table = {{50, 0.1}}}, 0.01), std::nullopt);
}

TEST(Histogram, RefusesBinsThatMakeNoSense) {
  EXPECT_FALSE((Histogram{{{5, 1}, {5, 1}}, 5, 1}.is_valid()));
  EXPECT_FALSE((Histogram{{{5, -1}}, 5, 1}.is_valid()));
  EXPECT_FALSE((Histogram{{{60'000, 1}}, 5, 1}.is_valid()));
  EXPECT_FALSE((Histogram{{{5, 1}}, 5, 0}.is_valid()));
}

TEST(Breach, NoneIsFoundInATrueProfileEvenIfSamplesComeInBursts) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Histogram measured = stalls(seed, 1'000, 40);
    EXPECT_FALSE(find_breach(measured, kExponential, 0)) << seed;
  }
  Histogram as_if_independent = stalls(0, 1'000, 400);
  as_if_independent.densest = 1;
  EXPECT_TRUE(find_breach(as_if_independent, kExponential, 0));
}

TEST(Breach, JitterThatIsHalfAsLongAgainIsFound) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) EXPECT_TRUE(find_breach(stalls(seed, 1'500, 10), kExponential, 0));
}

TEST(Breach, OneSampleBreaksAHardBound) {
  Histogram run_times;
  for (int i = 0; i < 1'000; ++i) run_times.add(1'500);
  EXPECT_FALSE(find_breach(run_times, Jitter{}, 1'500));
  run_times.add(1'501);
  EXPECT_EQ(find_breach(run_times, Jitter{}, 1'500).value().count, 1);
  EXPECT_FALSE(find_breach(run_times, kExponential, 1'500));
}

TEST(Breach, AProfileThatWasFittedHoldsForLaterSamples) {
  const Jitter fitted{.table = bound_tail(std::vector{stalls(1, 1'000, 1).series()}, 0.95)};
  EXPECT_FALSE(find_breach(stalls(2, 1'000, 1), fitted, 0));
  EXPECT_TRUE(find_breach(stalls(2, 3'000, 1), fitted, 0));
}

TEST(Overruns, ANodesJitterExcusesALongRunNowAndThenButNotTheUsualOne) {
  const Jitter loose{.table = {{5'000, 0}}};
  Histogram measured;
  for (int run = 0; run < 100; ++run) measured.add(run % 5 == 0 ? 6'500 : 4'000, 1);
  EXPECT_FALSE(find_overrun(measured, loose, 5'000));
  for (int run = 0; run < 100; ++run) measured.add(6'500, 1);
  EXPECT_TRUE(find_overrun(measured, loose, 5'000));
}

}  // namespace
}  // namespace hollowmere::analysis
