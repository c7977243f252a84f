// An earlier release may have stored grants that overbook the plant by today's count, or that prove nothing. Such a
// ledger loads as it is, so that all controllers agree on it. The leader's first entry takes those grants away, and
// their chains are repaired as usual. It also names the states that release 0.5.0 knew only by their positions.

#include <absl/container/btree_map.h>
#include <algorithm>

#include "analysis/service.h"
#include "ledger/grants/state_naming.h"
#include "ledger/ledger.h"
#include "model/graph.h"
#include "model/routed_way.h"

namespace hollowmere::ledger {
namespace {

// Why each has to go.
using UnsoundGrants = absl::btree_map<GrantId, std::string>;

// A graph may have lost a device that it runs without. That does not make its grant any worse.
std::optional<std::string> fault_of(const Plant& plant, const Holding& holding) {
  const auto is_there = [&](NodeIndex end) { return plant.has_part(node_part(end)); };
  if (!std::ranges::all_of(ends_of(*holding.spec), is_there)) return std::nullopt;
  return analysis::grant_fault(plant, *holding.spec, *holding.grant);
}

// By the ids of their chains. Where grants do not fit together, those that carry frames stay, and of those the older.
absl::btree_map<std::string, UnsoundGrants> find_unsound_grants(const Tables& tables) {
  std::vector<std::pair<const Version*, const Holding*>> all;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Version* version : chain->all_versions()) {
      for (const Holding& holding : version->grants) all.emplace_back(version, &holding);
    }
  });
  std::ranges::sort(all, {}, [](const auto& one) {
    const auto& [version, holding] = one;
    return std::tuple(holding->phase == Phase::draining, holding->grant->is_fallback(), !version->has_frames,
                      holding != &version->grants.front(), holding->id);
  });
  absl::btree_map<std::string, UnsoundGrants> unsound;
  Occupancy sound(tables.plant);
  for (const auto& [version, holding] : all) {
    if (const auto fault = fault_of(*tables.plant, *holding)) {
      unsound[version->id()][holding->id] = "its stored grant has no proof (" + *fault + ")";
    } else if (!sound.book(holding->grant)) {
      const std::string how = sound.overbooking_of(*holding->grant).value_or("a slot's sum is too large");
      unsound[version->id()][holding->id] = "its stored grant overbooks the plant (" + how + ")";
      sound.release(*holding->grant);
    }
  }
  return unsound;
}

void take_away(const Tables& tables, Draft& chain, GrantId grant, const std::string& why) {
  const Draft::Held held = chain.find_grant(grant);
  if (held.holding == nullptr) return;
  Version& version = *held.version;
  const auto is_a_path = [](const Holding& one) { return one.phase != Phase::draining && !one.grant->is_fallback(); };
  // Settling forgets this again if another grant carries the version.
  if (is_a_path(*held.holding) && !version.trouble) {
    version.trouble = make_refusal(Reason::path_failed, why);
    version.displacement = {.cause = part_of(held.holding->grant->hops.front().resource), .since_us = tables.time_us};
  }
  std::erase_if(version.grants, [&](const Holding& holding) { return holding.id == grant; });
}

// Such a grant books other links than its host's route takes. It still carries frames, so it only gets a flaw, with
// which its chain moves if there is room and otherwise stays. False if the chain has none.
bool mark_unrouted_grants(const Plant& plant, Draft& chain) {
  bool has_any = false;
  for (Version* version : chain.all_versions()) {
    for (Holding& holding : version->grants) {
      if (holding.phase == Phase::draining || holding.grant->is_fallback() ||
          !unrouted_stretch(plant, *holding.spec, *holding.grant))
        continue;
      holding.flaw = Flaw::unproven;
      has_any = true;
    }
  }
  return has_any;
}

}  // namespace

void Ledger::take_unsound_grants() {
  if (!std::exchange(may_be_unsound_, false)) return;
  for (const auto& [id, grants] : find_unsound_grants(tables_)) {
    const ChainPtr before = find(id);
    Draft chain(*before);
    for (const auto& [grant, why] : grants) take_away(tables_, chain, grant, why);
    publish(before, std::move(chain));
  }
  for (const ChainPtr& listed : tables_.sorted_chains()) {
    const ChainPtr before = find(listed->id());
    // Settling names the states. It also ends the wait for a source that a change of the plant left without an agent.
    const bool must_settle = has_misnamed_spec(*before) || !before->unconfirmed.empty();
    if (!must_settle && std::ranges::none_of(before->grants, &Grant::attached, &Holding::grant)) continue;
    Draft chain(*before);
    if (mark_unrouted_grants(plant(), chain) || must_settle) publish(before, std::move(chain));
  }
  advance_changes();
}

}  // namespace hollowmere::ledger
