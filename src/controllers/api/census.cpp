#include "api/census.h"

#include <algorithm>

#include "api/attention.h"
#include "api/parts.h"
#include "model/host_loss.h"

namespace hollowmere::api {

void Censuses::Books::count(const Chain& chain, int sign) {
  counts.by_state[static_cast<std::size_t>(chain.state)] += sign;
  absl::InlinedVector<const Grant*, 8> grants;
  for (const Holding& holding : chain.grants) grants.push_back(holding.grant.get());
  agent_loads.add(*std::get<PlantPtr>(setting), grants, sign);
  if (is_protected_but_on_host(*std::get<PlantPtr>(setting), chain)) {
    counts.protected_but_on_host += sign;
    return;
  }
  // A chain lacks no protection where the plant has no way around, but has none either.
  const bool has_second_path = std::ranges::any_of(chain.grants, [](const Holding& one) { return one.twin != 0; });
  if (chain.spec->protection != Protection::none && !chain.over() && !chain.protection_missing && has_second_path)
    counts.protected_chains += sign;
}

Census Censuses::of(const ledger::Tables& tables) {
  const Setting setting{tables.plant, tables.below_promise, draining_parts(tables)};
  const std::vector<Shortfall> all = shortfalls(tables, {});
  const auto is_of_note = [&](const Chain& chain) {
    return chain.spec->attached || chain.change_id() != 0 || !unconfirmed_of(chain).empty() ||
           std::ranges::any_of(all, [&](const Shortfall& one) { return one.applies(chain); });
  };
  const std::lock_guard lock(mutex_);
  used_us_ = monotonic_now();
  if (books_.setting != setting) books_ = {setting};
  const ChainPtr none;
  books_.seen.resize(std::max(books_.seen.size(), tables.chains.end_position()));
  for (std::size_t place = 0; place < books_.seen.size(); ++place) {
    const ChainPtr& chain = place < tables.chains.end_position() ? tables.chains[place] : none;
    if (chain == books_.seen[place]) continue;
    if (books_.seen[place]) books_.count(*books_.seen[place], -1);
    if (chain) books_.count(*chain, 1);
    books_.seen[place] = chain;
    books_.of_note.erase(place);
    if (chain && is_of_note(*chain)) books_.of_note.insert(place);
  }
  Census census = books_.counts;
  census.now_us = tables.time_us;
  for (const std::size_t place : books_.of_note) census.of_note.push_back(books_.seen[place]);
  const Machines& machines = tables.programs->machines;
  for (const NodeIndex node : books_.agent_loads.nodes()) {
    if (const auto [use, is_new] = census.agent_uses.try_emplace(machines.agent_of(node)); is_new)
      use->second = books_.agent_loads.use_at(node, machines);
  }
  return census;
}

void Censuses::forget(Micros unused_since) {
  const std::lock_guard lock(mutex_);
  if (used_us_ < unused_since) books_ = {};
}

}  // namespace hollowmere::api
