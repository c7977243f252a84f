// How a fallback becomes its chain's grant, when a failure is final and there is no free room.

#include <algorithm>
#include <functional>
#include <tuple>

#include "ledger/ledger.h"
#include "ledger/lifecycle.h"
#include "ledger/roster.h"

namespace hollowmere::ledger {
namespace {

GrantPtr as_grant(const Grant& fallback, const Holding& twin) {
  Grant grant = fallback;
  grant.covers.clear();
  grant.kept_at = 0;
  grant.unavoidable.clear();
  std::ranges::set_difference(twin.grant->unavoidable, twin.avoidable, std::back_inserter(grant.unavoidable));
  return std::make_shared<const Grant>(std::move(grant));
}

// A fallback may also carry around a failure that it does not cover, but no reserve was kept for that. A dead node's
// links are silent too.
bool has_reserve(const Tables& tables, const Holding& twin, const Holding& fallback) {
  const Trigger trigger = trigger_of(tables, twin, fallback);
  const auto is_silent_node = [&](PartIndex part) {
    return !is_link_part(part) && is_silent(tables.health[part].condition);
  };
  return !tables.has_rules_of(kRelease030) || trigger == Trigger::silent_end ||
         (trigger == Trigger::link && !any_part(*tables.plant, *twin.grant, is_silent_node));
}

}  // namespace

// After one failure this always succeeds, since the reserve holds all the fallbacks for any one part. After several, a
// chain that finds the reserve taken loses its fallback, and is displaced like any other.
void Ledger::promote(const ChainPtr& before, const Need& need) {
  const GrantPtr grant = as_grant(*need.fallback->grant, *need.best);
  const bool booked =
      book_from_reserve({has_reserve(tables_, *need.best, *need.fallback), before->spec->priority}, grant);
  const ChainPtr present = find(before->id());  // it may have lost another fallback of its own
  Chain chain = *present;
  if (booked) {
    add_grants(chain, {grant});
    assign(chain.grants.back(), chain, need);
  } else {
    std::erase_if(chain.grants, [&](const Holding& holding) { return holding.id == need.fallback->id; });
  }
  publish(present, std::move(chain));
}

// Books the grant, and drops the fallbacks that no longer fit beside it: idle ones first, and then by priority. One
// that carries a chain with as good a claim stays; if that is too much, nothing is booked or dropped. A claim is
// whether the reserve was kept for it, and then its priority.
bool Ledger::book_from_reserve(std::pair<bool, int> claim, const GrantPtr& grant) {
  if (occupancy_.book(grant)) return true;
  std::vector<ResourceIndex> crowded;
  std::vector<PartIndex> parts;
  for (const Hop& hop : grant->hops) {
    if (!occupancy_.is_overbooked(hop.resource)) continue;
    crowded.push_back(hop.resource);
    parts.push_back(part_of(hop.resource));
  }
  struct Rival {
    ChainPtr chain;
    const Holding* fallback;
    bool is_surest;
    bool carries;
  };
  std::vector<Rival> rivals;
  for (const ChainPtr& other : chains_on(parts)) {
    for (const Holding& holding : other->grants) {
      const auto is_in_the_way = [&](const Hop& hop) {
        return std::ranges::count(crowded, hop.resource) > 0 && occupancy_.is_overbooked(*holding.grant, hop);
      };
      if (!holding.grant->is_fallback() || std::ranges::none_of(holding.grant->hops, is_in_the_way)) continue;
      const bool carries = is_carrying(tables_, *other, holding);
      // The reserve holds one fallback of each chain for a failure, so only the surest has a right to stay.
      const auto twin = std::ranges::find(other->grants, holding.twin, &Holding::id);
      const bool is_surest = carries && rank(tables_, *other, *twin).fallback == &holding;
      if (!is_surest || decltype(claim)(has_reserve(tables_, *twin, holding), other->spec->priority) < claim)
        rivals.push_back({other, &holding, is_surest, carries});
    }
  }
  std::ranges::stable_sort(rivals, std::greater(), [](const Rival& rival) {
    return std::tuple(rival.is_surest, rival.carries, rival.chain->spec->priority);
  });

  for (const Rival& rival : rivals) occupancy_.release(*rival.fallback->grant);
  const bool fits = std::ranges::none_of(crowded, [&](ResourceIndex each) { return occupancy_.is_overbooked(each); });
  std::erase_if(rivals, [&](const Rival& rival) { return book_all({rival.fallback->grant}); });
  // They stay booked until their chains are published.
  for (const Rival& rival : rivals) occupancy_.book(rival.fallback->grant);
  if (!fits) {
    occupancy_.release(*grant);
    return false;
  }
  for (const Rival& rival : rivals) {
    const ChainPtr other = find(rival.chain->id());
    Chain without = *other;
    std::erase_if(without.grants, [&](const Holding& holding) { return holding.id == rival.fallback->id; });
    publish(other, std::move(without));
  }
  return true;
}

}  // namespace hollowmere::ledger
