// U37: two ways of asking the same question get the same answer.

#include "admission/other_plant.h"
#include "plant_scenes.h"
#include "repair/sweep.h"
#include "repair/what_if.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ::testing::IsEmpty;

Transplant planned_on(const Bench& bench, const Layout& layout) {
  job_pool::Progress progress;
  return transplant(bench.ledger.tables(), {std::make_shared<const Plant>(layout)}, progress);
}

TEST(Forecasts, OfAllPartsAndOfOneDeviceAgreeAfterAFailure) {
  Bench bench(with_more_devices());
  ASSERT_FALSE(bench.put(bench.spec(kGraphOfTwoSinks)));
  bench.judge(node_part(kEdgeC + 1), Condition::failed);
  job_pool::Progress progress;
  repair::Sweep sweep(bench.ledger.tables(), progress);
  sweep.work();
  const std::vector<repair::SingleFailure> all = std::move(sweep).finish();
  EXPECT_EQ(std::ranges::count_if(all, &repair::SingleFailure::at_an_end), 4);
  for (const repair::SingleFailure& swept : all) {
    const repair::Forecast alone = repair::what_if(bench.ledger.tables(), {swept.part}, false);
    EXPECT_EQ(swept.reduced.size(), alone.reduced.size()) << bench.ledger.plant().part_id(swept.part);
    EXPECT_EQ(swept.lost.size() + swept.unavoidable.size(), alone.lost.size());
  }
}

TEST(Forecasts, AChainThatGainsAWayAroundKeepsItsGrantsInAPlanAsInADryRun) {
  Bench bench;
  Spec spec = chain_spec("c");
  spec.protection = Protection::full;
  ASSERT_FALSE(bench.put(spec));
  Layout layout = small_layout();
  layout.links.push_back({"slow", kCamera, kSwitch, 1'000, 1, 125'000, 50'000});
  ASSERT_TRUE(bench.checked(layout).edit);
  EXPECT_EQ(planned_on(bench, layout).kept, 1U);
}

TEST(Forecasts, TimedChangesKeepTheirGrantsOnTheSamePlant) {
  Bench bench;
  for (const char* id : {"a", "b"}) ASSERT_FALSE(bench.put(chain_spec(id)));
  ASSERT_FALSE(bench.put(chain_spec("a", 7'000), 60 * kSecond));
  ASSERT_FALSE(bench.put(chain_spec("c", 2'000), 90 * kSecond));
  const Transplant plan = planned_on(bench, small_layout());
  EXPECT_THAT(plan.moved, IsEmpty());
  EXPECT_EQ(plan.kept, 3U);
}

}  // namespace
}  // namespace hollowmere::admission
