// Below feature version 3 a ledger could take grants that prove nothing or do not fit. They are found when the version
// rises, and the usual repairs replace them.

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/analysis/service.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/ways_around.h"

namespace frozen::ledger {
namespace {

// They stay booked only if they all fit.
bool book_if_fit(Occupancy& occupancy, std::vector<GrantPtr> grants) {
  std::ranges::stable_partition(grants, [](const GrantPtr& grant) { return !grant->is_fallback(); });
  bool fits = true;
  for (const GrantPtr& grant : grants) fits &= occupancy.book(grant);
  if (!fits) {
    for (const GrantPtr& grant : grants) occupancy.release(*grant);
  }
  return fits;
}

bool fits_alone(Occupancy& empty, const GrantPtr& grant) {
  const bool fits = empty.book(grant);
  empty.release(*grant);
  return fits;
}

RefusalPtr withdrawal(std::string_view why) {
  return make_refusal(Reason::path_failed, fmt::format("an earlier release gave it a grant that {}", why));
}

// Takes the grants that pass the test from the chain. If it needed them, it is displaced for that reason.
template <class Test>
void take_away(Chain& chain, std::string_view why, Test test) {
  const auto goes = [&](const Holding& holding) { return !chain.is_upcoming(holding) && test(holding); };
  if (std::erase_if(chain.grants, goes) == 0 || chain.over() || chain.is_waiting()) return;
  undergo(chain, LifeEvent::displace, withdrawal(why));
}

// What does not fit cannot stay until its successor runs: a sum that has wrapped hides what others hold, and no chain
// may be revoked for room that an overbooking takes. A timed change keeps its grants until it has others.
void book_what_fits(Occupancy& sound, Occupancy& empty, Chain& chain) {
  if (book_if_fit(sound, frozen::grants_of(chain))) return;
  take_away(chain, "exceeds a link", [&](const Holding& holding) { return !fits_alone(empty, holding.grant); });
  if (book_if_fit(sound, frozen::grants_of(chain))) return;
  take_away(chain, "overbooks its path", [](const Holding& holding) { return holding.grant->is_fallback(); });
  if (book_if_fit(sound, frozen::grants_of(chain))) return;
  std::vector<GrantPtr> present;
  for (Holding& holding : chain.grants) {
    if (chain.is_upcoming(holding)) {
      holding.flaw = Flaw::unfit;
    } else {
      present.push_back(holding.grant);
    }
  }
  if (!book_if_fit(sound, present)) take_away(chain, "overbooks its path", [](const Holding& /*any*/) { return true; });
}

void mark_unproven(const Plant& plant, Chain& chain) {
  std::vector<GrantId> spare;
  for (Holding& holding : chain.grants) {
    if (holding.phase != Phase::draining && analysis::grant_fault(plant, *holding.spec, *holding.grant))
      holding.flaw = Flaw::unfit;
  }
  for (const Holding& holding : chain.grants) {
    const auto does_without = [&](const Holding& other) {
      return other.flaw != Flaw::unfit && other.generation == holding.generation && other.phase == Phase::active &&
             (other.id == holding.twin || other.twin == holding.id) && !other.grant->is_fallback();
    };
    if (holding.flaw == Flaw::unfit && std::ranges::any_of(chain.grants, does_without)) spare.push_back(holding.id);
  }
  // A twin that proves nothing is no protection, and the status must not count it.
  take_away(chain, "proves nothing", [&](const Holding& holding) { return std::ranges::count(spare, holding.id) > 0; });
}

// Each with its chain's id. The grants that carry chains are booked first, so a spare one gives way to those.
std::vector<std::pair<std::string, GrantId>> grants_past_capacity(const Tables& tables) {
  std::vector<std::pair<const Chain*, const Holding*>> all;
  for (const ChainPtr& chain : tables.sorted_chains()) {
    for (const Holding& holding : chain->grants) all.emplace_back(chain.get(), &holding);
  }
  std::ranges::sort(all, {}, [](const auto& one) {
    const auto& [chain, holding] = one;
    return std::tuple(holding->phase == Phase::draining, holding->grant->is_fallback(),
                      holding != &chain->grants.front(), holding->id);
  });
  std::vector<std::pair<std::string, GrantId>> excess;
  Occupancy occupancy(tables.plant);
  for (const auto& [chain, holding] : all) {
    if (!book_if_fit(occupancy, {holding->grant})) excess.emplace_back(chain->id(), holding->id);
  }
  return excess;
}

}  // namespace

void Ledger::mend_grants() {
  // Where two chains hold the same room, the one that came first keeps it.
  std::vector<ChainPtr> chains = tables_.sorted_chains();
  std::erase_if(chains, [](const ChainPtr& chain) { return chain->grants.empty(); });
  std::ranges::sort(chains, {}, [](const ChainPtr& chain) { return chain->grants.front().id; });
  // Slots that two messages share are mended by ledger/overlaps.h.
  Occupancy sound(tables_.plant, true);
  Occupancy empty(tables_.plant, true);
  Ways ways(plant());
  for (const ChainPtr& before : chains) {
    Chain chain = *before;
    take_away(chain, "no agent takes",
              [](const Holding& holding) { return holding.grant->hops.size() > analysis::kMaxHops; });
    book_what_fits(sound, empty, chain);
    mark_unproven(plant(), chain);
    for (const SetPlant::WaysAround& change : ways.changes_for(chain)) mark_ways(chain, change);
    // A protected chain's gap may date from an earlier plant.
    if (!same_status(*before, chain) || chain.spec->protection != Protection::none) publish(before, std::move(chain));
  }
}

// There is no place beside the grants that will not do. So the chain lets go of them, and is placed or revoked like any
// that has lost its path.
void Ledger::give_up_unfit(const ChainPtr& before) {
  const std::optional<Need> need = need_of(tables_, *before);
  if (!need || !need->must_leave) return;
  Chain chain = *before;
  const auto fault = analysis::grant_fault(plant(), *need->best->spec, *need->best->grant);
  take_away(chain, fault ? "will not do: " + *fault : "overbooks its path", [&](const Holding& holding) {
    return holding.flaw == Flaw::unfit && holding.generation == chain.generation;
  });
  publish(before, std::move(chain));
}

void Ledger::withdraw(const std::string& id, const absl::flat_hash_set<GrantId>& grants, std::string_view why) {
  const ChainPtr before = find(id);
  Chain chain = *before;
  const auto goes = [&](const Holding& holding) { return grants.contains(holding.id); };
  std::erase_if(chain.grants,
                [&](const Holding& holding) { return holding.phase == Phase::draining && goes(holding); });
  take_away(chain, why, goes);
  // What is left of them is for a timed change. That keeps its time, and the hindrance makes the leader reserve again.
  if (const auto reserved = std::ranges::find_if(chain.grants, goes); reserved != chain.grants.end()) {
    if (!chain.hindrance) chain.hindrance = part_of(reserved->grant->hops.front().resource);
    std::erase_if(chain.grants, [&](const Holding& holding) { return before->is_upcoming(holding); });
    // By these rules only a revoked chain can wait for its time without grants. The importer sees that it is waiting.
    if (chain.is_waiting()) undergo(chain, LifeEvent::revoke, chain.trouble.value_or(withdrawal(why)));
  }
  publish(before, std::move(chain));
}

void Ledger::finish_mending() {
  for (const ChainPtr& chain : tables_.sorted_chains()) {
    absl::flat_hash_set<GrantId> unsound;
    std::string why = "overbooks its path";
    for (const Holding& holding : chain->grants) {
      // The rise to version 3 marks no grant that is draining.
      const bool is_marked = holding.flaw == Flaw::unfit || holding.overbooks;
      if (!is_marked && holding.phase != Phase::draining) continue;
      const auto fault = analysis::grant_fault(plant(), *holding.spec, *holding.grant);
      if (is_marked || fault) unsound.insert(holding.id);
      if (is_marked && fault) why = "will not do: " + *fault;
    }
    if (!unsound.empty()) withdraw(chain->id(), unsound, why);
  }
  // Nor does it mark every grant that overbooks.
  for (auto excess = grants_past_capacity(tables_); !excess.empty(); excess = grants_past_capacity(tables_)) {
    for (const auto& [id, grant] : excess) withdraw(id, {grant}, "overbooks its path");
  }
}

}  // namespace frozen::ledger
