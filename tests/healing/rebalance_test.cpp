#include "healing/rebalance.h"

#include <gtest/gtest.h>

#include <random>

#include "analysis/proof.h"
#include "job_pool/mirror.h"
#include "support/small_plant.h"

namespace hollowmere::healing {
namespace {

using namespace hollowmere::testing;

// It is planned as if it were alone, so it leaves holes, or collides and is refused.
void run_in_phase(ledger::Ledger& ledger, const Spec& spec, std::int32_t release_us) {
  const auto grants = std::get<0>(planner::Planner(ledger.tables().plant).plan(spec, {.release_us = release_us}));
  ledger.apply({ledger::Decide{.steps = {ledger::Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  if (const ChainPtr chain = ledger.find(spec.id)) ledger.apply({ledger::Started{spec.id, chain->grants.front().id}});
}

// The first sink takes the second stage, so the grant lists the jobs in the other order.
TEST(Rebalance, KeepsEachStageOfAGraphOnItsOwnNode) {
  std::mt19937 random(1);
  const auto milliseconds = [&](std::int32_t bound) { return static_cast<std::int32_t>(random() % bound) * 1'000; };
  std::size_t moved = 0;
  for (int round = 0; round < 500; ++round) {
    ledger::Ledger ledger(ledger::genesis(small_plant(), 1, true));
    for (const NodeIndex edge : {kEdgeA, kEdgeB}) {
      Spec line = chain_spec(std::to_string(edge), 1'000 + milliseconds(4));
      line.release_us = milliseconds(10);
      line.stages[0].on = {edge};
      run_in_phase(ledger, line, *line.release_us);
    }
    Spec graph = chain_spec("graph");
    graph.stages.clear();
    for (const NodeIndex edge : {kEdgeA, kEdgeB})
      graph.stages.push_back({.wcet_us = 1'000 + milliseconds(2), .on = {edge}, .from = {sent_by(kCamera)}});
    graph.other_sinks = {{kCamera, made_by(0)}};
    run_in_phase(ledger, graph, milliseconds(10));

    planner::Planner planner = job_pool::planner_for(ledger.tables());
    job_pool::Progress progress;
    for (const ledger::Move& move : plan_rebalance(planner, ledger.tables(), progress)) {
      EXPECT_EQ(analysis::proof_fault(ledger.plant(), *ledger.find(move.id)->spec, *move.grants.front()), std::nullopt);
      moved += move.id == graph.id ? 1 : 0;
    }
  }
  EXPECT_GT(moved, 0U);
}

}  // namespace
}  // namespace hollowmere::healing
