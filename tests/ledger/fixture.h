#pragma once

#include <gtest/gtest.h>

#include "ledger/grants/lifecycle.h"
#include "ledger/ledger.h"
#include "support/obedient_agents.h"
#include "support/small_plant.h"

namespace hollowmere::ledger {

using namespace hollowmere::testing;

// A ledger whose every revision is checked, as a watcher would: no gap, and nothing overbooked.
class LedgerTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kKept = 4;

  static Put put_on(const std::string& id, NodeIndex edge, std::int32_t slots = 6) {
    return {.spec = share(chain_spec(id, slots * 1'000)), .grants = {grant_on(edge, slots)}};
  }
  static Command request(Step step) { return {Decide{.steps = {std::move(step)}, .plant_version = 1}}; }

  Outcome apply(const Command& command) {
    Outcome outcome = ledger.apply(command);
    watch();
    return outcome;
  }

  void pass(Micros time) {
    ledger.advance(ledger.tables().time_us + time);
    watch();
  }

  // The chain's agents do all that is asked of them.
  void start(const std::string& id) {
    obey(
        ledger, id, 500, [&](const Command& command) { apply(command); }, [&](Micros time) { pass(time); });
  }

  void run(const std::string& id, NodeIndex edge) {
    ASSERT_EQ(apply(request(put_on(id, edge))).statuses.size(), 1U);
    start(id);
  }

  void judge(NodeIndex edge, Condition condition, Micros since_us = 0) {
    apply({SetHealth{{{link_part(link_to(edge)), condition, since_us}}}});
  }

  Outcome repair(const std::string& id, Repair::Item item) {
    item.id = id;
    const std::optional<Need> own = need(id);
    const Version& version = own ? *own->version : *ledger.find(id);
    std::tie(item.generation, item.spec_revision) = std::tie(version.generation, version.spec_revision);
    return apply({Repair{{std::move(item)}, 1, ledger.tables().reliefs}});
  }

  State state(const std::string& id) { return ledger.find(id)->state; }
  std::optional<Need> need(const std::string& id) { return need_of(ledger.tables(), *ledger.find(id)); }

  using Grants = std::vector<std::pair<NodeIndex, Phase>>;
  Grants grants(const std::string& id) {
    Grants found;
    for (const Holding& holding : ledger.find(id)->grants) found.emplace_back(edge_of(holding), holding.phase);
    return found;
  }

  Ledger ledger{genesis(small_plant(), 1, true), kKept};
  std::vector<ChainPtr> events;

 private:
  void watch() {
    for (const auto& [before, after] : ledger.take_changes()) {
      events.push_back(after);
      EXPECT_EQ(after->revision, events.size());
      for (const Holding& holding : before ? before->grants : std::vector<Holding>()) watched_.release(*holding.grant);
      for (const Holding& holding : after->grants) EXPECT_TRUE(watched_.book(holding.grant));
    }
  }

  Occupancy watched_{small_plant()};
};

}  // namespace hollowmere::ledger
