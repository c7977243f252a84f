#include "server/applier_watch.h"

#include <gtest/gtest.h>

namespace hollowmere::server {
namespace {

void compute_for(Micros duration) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec / 1'000;
  };
  for (const Micros until = used() + duration; used() < until;) continue;
}

TEST(ApplierWatch, AThreadRunsWhileItComputesWithinAnEntryButNotWhileItWaitsOrComputesElsewhere) {
  ApplierWatch watch;
  Micros now = 0;
  const auto has_run_after = [&](Micros computed_us) {
    compute_for(computed_us);
    return watch.has_run(now += 100 * kMillisecond);
  };
  watch.end_round();
  EXPECT_TRUE(has_run_after(0));
  for (int look = 0; look < 2; ++look) EXPECT_FALSE(has_run_after(30 * kMillisecond));
  watch.set_applying(true);
  has_run_after(0);
  for (int look = 0; look < 2; ++look) EXPECT_TRUE(has_run_after(30 * kMillisecond));
  EXPECT_FALSE(has_run_after(0));
  watch.set_applying(false);
  EXPECT_FALSE(has_run_after(30 * kMillisecond));
}

}  // namespace
}  // namespace hollowmere::server
