#include <set>

#include "repair/what_if.h"
#include "works.h"

namespace hollowmere::repair {
namespace {

TEST(FullWorks, WhatIfForetellsTheRevocationsWhateverTheThreadsAndTheOrderOfReports) {
  const Works works(2'000);
  for (const char* kind : {"-edge3", "-sw0"}) {
    // The first area in which that costs a chain.
    std::string id;
    std::set<std::string> foretold;
    for (const std::string area : {"a1", "a0", "a2"}) {
      if (!foretold.empty()) break;
      id = area + kind;
      for (const Forecast::Loss& loss : what_if(works.tables(), {node_part(works.node(id))}, false).lost)
        foretold.insert(loss.chain->id());
    }
    EXPECT_FALSE(foretold.empty()) << id;
    for (const std::uint32_t threads : {1, 4}) {
      Ledger ledger(works.copy());
      Leader leader(ledger, threads);
      for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
        works.silence(leader, works.node(id), condition, threads > 1);
        leader.mend();
        for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
          for (const Holding& holding : chain->grants) leader.apply({Started{chain->id(), holding.id, 0}});
        }
      }
      std::set<std::string> revoked;
      for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
        EXPECT_NE(chain->state, State::displaced);
        if (chain->state != State::revoked) continue;
        revoked.insert(chain->id());
        // Many are revoked at once, so their numbers come afterwards.
        EXPECT_NE(chain->trouble.value()->message.find("there is no other place: "), std::string::npos);
      }
      EXPECT_EQ(revoked, foretold) << id << " on " << threads << " threads";
    }
  }
}

TEST(RoomyWorks, OnlyARequestThatCompetesWithDisplacedChainsWaits) {
  const Works works(450);
  Ledger ledger(works.copy());
  SetHealth area;
  for (int edge = 0; edge < 35; ++edge)
    area.verdicts.push_back({node_part(works.node("a0-edge" + std::to_string(edge))), Condition::suspect});
  ledger.apply({area});
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const auto ask_like_one_in = [&](const std::string& zone) {
    const std::vector<ChainPtr> chains = ledger.tables().sorted_chains();
    Spec spec = *(*std::ranges::find_if(chains, [&](const ChainPtr& chain) {
                   return ledger.plant().nodes()[chain->spec->source].id.starts_with(zone);
                 }))->spec;
    spec.id = "new-in-" + zone;
    return ledger.apply({lab::plan_put(ledger, planner, share(spec))});
  };
  EXPECT_TRUE(ask_like_one_in("a0").waits);
  EXPECT_EQ(ask_like_one_in("a2").statuses.size(), 1U);
}

}  // namespace
}  // namespace hollowmere::repair
