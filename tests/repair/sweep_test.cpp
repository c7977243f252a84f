#include "repair/sweep.h"

#include <gtest/gtest.h>
#include <map>
#include <set>
#include <thread>

#include "analysis/survival.h"
#include "repair/connectivity.h"
#include "repair/rehearsal.h"
#include "repair/what_if.h"
#include "workload/generate.h"
#include "workload/plan_put.h"

namespace hollowmere::repair {
namespace {

using Ids = std::set<std::string>;

Ids ids_of(const std::vector<ChainPtr>& chains) {
  Ids ids;
  for (const ChainPtr& chain : chains) ids.insert(chain->id());
  return ids;
}

// An overfull plant with some protection, standbys and programs to load.
ledger::Tables full_plant(const std::string& topology) {
  const workload::Workload made =
      workload::generate({.topology = topology, .edge_nodes = 12, .chains = 150, .seconds = 0});
  job_pool::Progress progress;
  Rehearsal rehearsal(ledger::genesis(made.plant, 1, true), progress);
  for (std::size_t index = 0; index < made.scenario.size(); ++index) {
    Spec spec = *made.scenario[index].chain;
    if (index % 5 == 0) spec.protection = index % 2 == 0 ? Protection::full : Protection::edge;
    spec.standby = index % 15 == 1;
    spec.stages.front().startup_us = index % 7 == 0 ? kSecond : 0;
    rehearsal.apply({lab::plan_put(rehearsal.ledger(), rehearsal.planner(), std::make_shared<const Spec>(spec))});
  }
  return scratch_copy(rehearsal.ledger().tables(), true);
}

std::map<PartIndex, SingleFailure> sweep_of(const ledger::Tables& tables, std::size_t threads) {
  job_pool::Progress progress;
  Sweep sweep(tables, progress);
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread([&] { sweep.work(); });
  workers.clear();
  EXPECT_EQ(progress.done, progress.total);
  std::map<PartIndex, SingleFailure> by_part;
  for (const SingleFailure& failure : std::move(sweep).finish()) by_part[failure.part] = failure;
  return by_part;
}

// So taking a failure back leaves no trace, and the short cuts for devices and for twin parts are sound.
TEST(Sweep, LeavesHalfOfTheCoresFreeAndTakesFewerThreadsForALargePlant) {
  const auto threads = [](int edge_nodes, std::size_t cores) {
    const PlantPtr plant = workload::generate({.edge_nodes = edge_nodes, .chains = 1, .seconds = 0}).plant;
    return most_sweep_threads(ledger::genesis(plant, 1, true), cores);
  };
  EXPECT_EQ(threads(12, 1), 1);
  EXPECT_EQ(threads(12, 8), 4);
  EXPECT_EQ(threads(12, 64), 16);
  EXPECT_LE(threads(10'000, 64), 4);
}

TEST(Sweep, SaysOfEachPartWhatAFreshRehearsalDoes) {
  for (const char* topology : {"tree", "ring", "line"}) {
    const ledger::Tables tables = full_plant(topology);
    const Plant& plant = *tables.plant;
    std::array sweeps{sweep_of(tables, 1), sweep_of(tables, 3)};
    std::size_t avoidable_losses = 0;
    for (PartIndex part = 0; part < plant.part_bound(); ++part) {
      if (!plant.has_part(part)) continue;
      SCOPED_TRACE(std::string(topology) + " " + plant.part_id(part));
      const Forecast forecast = what_if(tables, {part}, false);
      Ids lost, unavoidable;
      for (const Forecast::Loss& loss : forecast.lost) {
        (loss.unavoidable ? unavoidable : lost).insert(loss.chain->id());
        EXPECT_TRUE(loss.unavoidable || analysis::has_way_around(plant, *loss.chain->spec, part));
      }
      avoidable_losses += lost.size();
      for (auto& sweep : sweeps) {
        EXPECT_EQ(sweep.contains(part), !forecast.lost.empty() || !forecast.replaced.empty());
        if (!sweep.contains(part)) continue;
        EXPECT_EQ(ids_of(sweep[part].lost), lost);
        EXPECT_EQ(ids_of(sweep[part].unavoidable), unavoidable);
        EXPECT_EQ(ids_of(sweep[part].replaced), ids_of(forecast.replaced));
        EXPECT_EQ(ids_of(sweep[part].covered), ids_of(forecast.covered));
        EXPECT_EQ(sweep[part].gap_us, forecast.longest_gap_us());
      }
    }
    EXPECT_GT(avoidable_losses, 0U);
  }
}

TEST(Connectivity, SaysTheSameFromNearbyAsFromTheWholePlant) {
  const workload::Workload made = workload::generate({.topology = "ring", .chains = 300, .seconds = 0});
  const auto tables = std::make_shared<ledger::Tables>(ledger::genesis(made.plant, 1, true));
  for (std::size_t part = 0; part < made.plant->part_bound(); part += 23) tables->set_health(part, {Condition::failed});
  // One that has been asked often has no allowance left for looking nearby.
  const Connectivity surveyed(tables);
  for (const hollowmere::Event& event : made.scenario) std::ignore = surveyed.why_cut_off(*event.chain);
  std::size_t cut_off = 0;
  for (const hollowmere::Event& event : made.scenario) {
    const std::optional<std::string> why = Connectivity(tables).why_cut_off(*event.chain);
    EXPECT_EQ(why, surveyed.why_cut_off(*event.chain));
    cut_off += why ? 1 : 0;
  }
  EXPECT_GT(cut_off, 0U);
  EXPECT_LT(cut_off, made.scenario.size());
}

TEST(Sweep, StopsWhenNobodyWantsItsResult) {
  const ledger::Tables tables = full_plant("tree");
  job_pool::Progress progress;
  Sweep sweep(tables, progress);
  progress.abandoned = true;
  sweep.work();
  EXPECT_GT(progress.total, 0U);
  EXPECT_EQ(progress.done, 0U);
}

}  // namespace
}  // namespace hollowmere::repair
