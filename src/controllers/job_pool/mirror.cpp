#include "job_pool/mirror.h"

#include <absl/container/inlined_vector.h>
#include <algorithm>

#include "base/prefetch.h"

#include "model/chain_diff.h"

namespace hollowmere::job_pool {
namespace {

// Moving the ports' levels once for so many grants is quicker than moving them for each. For fewer it is slower.
constexpr std::size_t kBulk = 2'000;

void prefetch_for(const planner::Planner& planner, std::span<const Update* const> wave) {
  absl::InlinedVector<const Grant*, kWave> grants;
  for (const Update* update : wave) grants.push_back(update->grant.get());
  prefetch_hops(grants);
  planner.prefetch(grants);
}

void follow_all(planner::Planner& planner, const std::vector<Update>& updates) {
  std::vector<const Update*> all;
  all.reserve(updates.size());
  for (const Update& update : updates) all.push_back(&update);
  follow(planner, all);
}

}  // namespace

void add_updates(std::span<const ledger::StatusChange> changes, std::vector<Update>& updates) {
  for (const auto& [before, after] : changes) {
    for_each_only_in(before, after, [&](const Holding& holding) { updates.push_back({holding.grant, false}); });
    if (before && before->old_room != after->old_room) {
      for (const GrantPtr& rest : rest_of_old_room(before.get())) updates.push_back({rest, false});
      for (const GrantPtr& rest : rest_of_old_room(after.get())) updates.push_back({rest, true});
    }
    for_each_only_in(after, before, [&](const Holding& holding) { updates.push_back({holding.grant, true}); });
  }
}

void follow(planner::Planner& planner, std::span<const Update* const> updates) {
  const bool in_bulk = updates.size() >= kBulk;
  in_waves(updates, [&](std::span<const Update* const> wave) {
    prefetch_for(planner, wave);
    for (const Update* update : wave) {
      if (!update->books) {
        planner.release(*update->grant);
      } else {
        // While any port of this copy is overbooked, a check would search most of the plant for what feeds that.
        planner.book_unchecked(update->grant);
        if (!in_bulk) planner.settle();
      }
    }
  });
  planner.settle();
}

void follow(planner::Planner& planner, std::span<const ledger::StatusChange> changes) {
  std::vector<Update> updates;
  add_updates(changes, updates);
  follow_all(planner, updates);
}

void follow_health(planner::Planner& planner, const ledger::Tables& tables) {
  planner.set_attached(tables.programs);
  planner.set_closed_ways(tables.closed_ways());
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (!tables.health[part].takes_grants()) planner.set_open(part, false);
  }
}

planner::Planner planner_for(const ledger::Tables& tables) {
  planner::Planner planner(tables.plant);
  std::vector<Update> updates;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Holding& holding : chain->grants) updates.push_back({holding.grant, true});
    for (const GrantPtr& rest : rest_of_old_room(chain.get())) updates.push_back({rest, true});
  });
  follow_health(planner, tables);
  follow_all(planner, updates);
  return planner;
}

}  // namespace hollowmere::job_pool
