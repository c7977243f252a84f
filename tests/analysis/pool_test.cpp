#include "analysis/pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace hollowmere::analysis {
namespace {

// Each camera fires at just its gap, at a random phase. The first of two rounds only fills the seats.
double simulated_share_beyond_rate(const Pool& pool, const Trigger& trigger) {
  constexpr int kPlants = 2'000;
  std::mt19937_64 random(pool.cameras);
  std::vector<Micros> phases(pool.cameras);
  double beyond = 0;
  for (int plant = 0; plant < kPlants; ++plant) {
    for (Micros& phase_us : phases) phase_us = static_cast<Micros>(random() % pool.min_gap_us);
    std::ranges::sort(phases);
    std::vector<Micros> paid_until(pool.seats);
    for (std::int32_t frame = 0; frame < 2 * pool.cameras; ++frame) {
      const Micros at_us = phases[frame % pool.cameras] + frame / pool.cameras * pool.min_gap_us;
      Micros& paid_us = paid_until[frame % pool.seats];
      if (at_us >= paid_us - (trigger.burst - 1) * trigger.min_gap_us) {
        paid_us = std::max(paid_us, at_us) + trigger.min_gap_us;
      } else if (frame >= pool.cameras) {
        ++beyond;
      }
    }
  }
  return beyond / kPlants / pool.cameras;
}

TEST(PoolBound, LiesAboveTheSimulatedShareAndWithinSightOfIt) {
  for (const auto& [cameras, seats, burst] :
       {std::tuple(10, 1, 2), {60, 1, 8}, {140, 2, 4}, {300, 4, 3}, {500, 8, 1}}) {
    SCOPED_TRACE(cameras);
    const Pool pool{kSecond, cameras, static_cast<std::int16_t>(seats), 1};
    const Trigger trigger{10 * kMillisecond, burst};
    const double share = simulated_share_beyond_rate(pool, trigger);
    EXPECT_GT(beyond_rate_bound(pool, trigger), share);
    EXPECT_LT(beyond_rate_bound(pool, trigger), 100 * share);
  }
}

TEST(PoolBound, IsNoneBeyondTheSeatsRateAndZeroIfAllCamerasFitInABurst) {
  EXPECT_EQ(beyond_rate_bound({kSecond, 201, 2, 1}, {10 * kMillisecond, 100}), 1);
  EXPECT_EQ(beyond_rate_bound({kSecond, 200, 2, 1}, {10 * kMillisecond, 100}), 0);
}

}  // namespace
}  // namespace hollowmere::analysis
