#include "planning/mirror.h"

#include <algorithm>

#include "model/chain_diff.h"

namespace hollowmere::planning {

void add_updates(std::span<const ledger::Change> changes, std::vector<Update>& updates) {
  for (const auto& [before, after] : changes) {
    for_each_only_in(before, after, [&](const Holding& holding) { updates.push_back({holding.grant, false}); });
    for_each_only_in(after, before, [&](const Holding& holding) { updates.push_back({holding.grant, true}); });
  }
}

void follow(planner::Planner& planner, const Update& update) {
  if (update.books) {
    planner.book(update.grant);
  } else {
    planner.release(*update.grant);
  }
}

void follow(planner::Planner& planner, std::span<const ledger::Change> changes) {
  std::vector<Update> updates;
  add_updates(changes, updates);
  for (const Update& update : updates) follow(planner, update);
}

planner::Planner planner_for(const ledger::Tables& tables, planner::Strategy strategy) {
  planner::Planner planner(tables.plant, strategy);
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Holding& holding : chain->grants) follow(planner, {holding.grant, true});
  });
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (!tables.health[part].takes_grants()) planner.set_open(part, false);
  }
  return planner;
}

}  // namespace hollowmere::planning
