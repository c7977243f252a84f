// N1519: no atomic changeover is so large that booking it holds up a repair.

#include "admission/weight.h"

#include "bench.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

constexpr std::int32_t kSlowUs = 20'000'000;

class Weight : public ::testing::Test, protected Bench {
 protected:
  Weight() : Bench(layout()) {}
  static Layout layout() {
    Layout layout = small_layout();
    layout.timing.hyperperiod_us = kSlowUs;
    return layout;
  }

  // Of quick chains, each with a fallback for all six nodes. Only their slots matter here, and not whether they fit.
  static ledger::Decide changeover(int chains) {
    const GrantPtr fallback = altered(grant_on(kEdgeB), [](Grant& grant) {
      for (NodeIndex node = 0; node <= kEdgeC; ++node) grant.covers.push_back(node_part(node));
    });
    ledger::Decide decide{.changeover = true, .plant_version = 1};
    for (int index = 0; index < chains; ++index) {
      decide.steps.emplace_back(
          ledger::Put{.spec = share(chain_spec(std::to_string(index))), .grants = {grant_on(kEdgeA), fallback}});
    }
    return decide;
  }

  static ledger::Put slow_put(NodeIndex edge) {
    Spec slow = chain_spec("slow-" + std::to_string(edge));
    slow.period_us = kSlowUs;
    return {.spec = share(slow), .grants = {altered(grant_on(edge), [](Grant& grant) { grant.period_us = kSlowUs; })}};
  }
};

TEST_F(Weight, TheLargestChangeoverPassesWhileAllPeriodsAreShort) {
  EXPECT_EQ(excess_weight_of(ledger, changeover(10'000)), nullptr);
}

TEST_F(Weight, N1519SlowChainsOnItsLinksMakeItTooLarge) {
  for (const NodeIndex edge : {kEdgeA, kEdgeB})
    ASSERT_FALSE(ledger.apply({ledger::Decide{.steps = {slow_put(edge)}, .plant_version = 1}}).again);
  const RefusalPtr refusal = excess_weight_of(ledger, changeover(10'000));
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->reason, Reason::too_large);
  EXPECT_EQ(excess_weight_of(ledger, changeover(50)), nullptr);
}

TEST_F(Weight, N1519SoDoThoseThatItBringsAlong) {
  ledger::Decide decide = changeover(9'000);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) decide.steps.emplace_back(slow_put(edge));
  EXPECT_NE(excess_weight_of(ledger, decide), nullptr);
}

}  // namespace
}  // namespace hollowmere::admission
