#include "healing/shuffle.h"

#include "../admission/bench.h"
#include "repair/protect_again.h"

namespace hollowmere::healing {
namespace {

using namespace hollowmere::testing;

// The node of its fallback is claimed for another chain, and the third is too far away to take over in time.
TEST(Shuffle, N623AChainIsOfferedNoPlaceThatLeavesItUnprotected) {
  std::size_t searches = 0;
  for (std::int32_t deadline_us = 20'000; deadline_us <= 80'000; deadline_us += 5'000) {
    Layout layout = small_layout();
    layout.links[link_to(kEdgeC)].delay_us = 10'000;
    admission::Bench bench(layout);
    Spec spec = chain_spec("c");
    spec.protection = Protection::edge;
    spec.survival_us = 10'000;
    spec.deadline_us = deadline_us;
    if (bench.put(spec)) continue;

    planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
    Shuffle shuffle(planner, bench.ledger.tables());
    const Shuffle::Mover& mover = shuffle.mover_of("c");
    ASSERT_EQ(mover.place.size(), 2U);
    const NodeIndex claimed = edge_of(bench.ledger.find("c")->grants.at(1));
    planner.book(grant_on(claimed, 10));
    const Shuffle::Grants place =
        shuffle.search(mover, spec, {mover.place.front()}, [](const Shuffle::Grants& /*found*/) { return true; });
    EXPECT_TRUE(place.empty() || repair::is_protected_by(bench.ledger.plant(), spec, place)) << deadline_us;
    ++searches;
  }
  EXPECT_GT(searches, 0U);
}

}  // namespace
}  // namespace hollowmere::healing
