// The planner's own grants, on generated plants, against the simulator.

#include <gtest/gtest.h>

#include <cmath>

#include "analysis/proof.h"
#include "planner/planner.h"
#include "simulator/bench_plant.h"
#include "workload/generate.h"

namespace hollowmere::simulator {
namespace {

struct Planned {
  PlantPtr plant;
  std::vector<ChainPtr> chains;
  double bounds = 0;  // the sum of the proofs
};

Planned plan(const std::string& topology, bool independent) {
  const workload::Workload made = workload::generate({topology, 1, 12, 40, 0});
  Layout layout = made.plant->layout();
  layout.timing.jitter_independent = independent;
  Planned planned{std::make_shared<Plant>(std::move(layout))};
  planner::Planner planner(planned.plant);
  for (const Event& event : made.scenario) {
    const planner::Plan plan = planner.plan(*event.chain);
    const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
    if (grants == nullptr) continue;
    planner.book(grants->front());
    planned.chains.push_back(chain_of(*event.chain, {*grants->front()}));
    planned.bounds += analysis::miss_bound(*planned.plant, *event.chain, *grants->front());
  }
  return planned;
}

double misses_with_every_chain_on_time(const Planned& planned, const Settings& settings) {
  Delivery all;
  for (const Delivery& chain : simulate(*planned.plant, planned.chains, settings)) {
    EXPECT_GE(1'000 * chain.on_time, 999 * settings.cycles) << chain.id;
    all.add(chain);
  }
  EXPECT_EQ(all.lost + all.no_grant, 0);
  return static_cast<double>(all.jitter);
}

TEST(PlannedChains, AreOnTimeAndMissAsOftenAsTheirProofsSay) {
  const Settings settings{.cycles = 100'000, .threads = 2};
  for (const char* topology : {"tree", "ring", "line"}) {
    const Planned planned = plan(topology, true);
    EXPECT_EQ(planned.chains.size(), 40) << topology;
    const double expected = planned.bounds * static_cast<double>(settings.cycles);
    EXPECT_NEAR(misses_with_every_chain_on_time(planned, settings), expected, 5 * std::sqrt(expected) + 1) << topology;
  }
}

TEST(PlannedChains, PassTheCorrelatedModeIfThePlantDeclaresNoIndependence) {
  const Settings settings{.cycles = 100'000, .threads = 2, .correlated = true};
  const Planned planned = plan("tree", false);
  EXPECT_GT(planned.chains.size(), 20);
  const double bound = planned.bounds * static_cast<double>(settings.cycles);
  EXPECT_LE(misses_with_every_chain_on_time(planned, settings), bound + 5 * std::sqrt(bound) + 1);
}

}  // namespace
}  // namespace hollowmere::simulator
