#include "repair/escape_budget.h"

#include <gtest/gtest.h>

namespace hollowmere::repair {
namespace {

// N2761: where every way turned out degraded, one chain had 444 revisions in 30 s.
TEST(EscapeBudgetTest, AChainThatKeepsMovingWaitsLongerEachTimeAndHoldsUpNoOther) {
  EscapeBudget budget(1'000);
  const HostTime start = host_time(3'600 * kSecond);
  int moves = 0;
  for (HostTime now = start; now < start + std::chrono::hours(1); now += std::chrono::milliseconds(100)) {
    if (now < budget.allowed_at("restless")) continue;
    budget.spend("restless", now);
    ++moves;
    ASSERT_LE(budget.allowed_at("other"), now);
  }
  EXPECT_EQ(moves, 6 + 4 + 13);
  const HostTime later = start + std::chrono::minutes(70);
  budget.spend("restless", later);
  EXPECT_LE(budget.allowed_at("restless"), later);
}

}  // namespace
}  // namespace hollowmere::repair
