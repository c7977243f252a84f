// How a fallback becomes its chain's grant, when a failure is final and there is no free room.

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>

#include "ledger/grants/lifecycle.h"
#include "ledger/grants/roster.h"
#include "ledger/ledger.h"
#include "model/levels.h"
#include "model/timers.h"
#include "model/zones.h"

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
bool has_reserve(const Tables& tables, const Version& version, const Holding& twin, const Holding& fallback) {
  const Trigger trigger = trigger_of(tables, version, twin, fallback);
  const auto is_silent_node = [&](PartIndex part) {
    return !is_link_part(part) && is_silent(tables.health[part].condition);
  };
  return trigger == Trigger::silent_end ||
         (trigger == Trigger::link && !any_part(*tables.plant, *twin.grant, is_silent_node));
}

bool is_for_lost_zone(const Tables& tables, const Holding& fallback) {
  const auto is_lost = [&](NodeIndex node) { return is_silent(tables.health[node_part(node)].condition); };
  return std::ranges::any_of(zones_among(fallback.grant->covers), [&](PartIndex zone) {
    return std::ranges::count_if(tables.plant->nodes_in(zone), is_lost) > 1;
  });
}

const Version& version_with(const Chain& chain, const Holding& holding) {
  const auto all = chain.all_versions();
  return **std::ranges::find_if(
      all, [&](const Version* one) { return std::ranges::count(one->grants, holding.id, &Holding::id) > 0; });
}

// Whether the chain's frames would stop without a fallback of that grant.
bool depends_on(const Tables& tables, const Chain& chain, const Holding& twin) {
  const Version& version = version_with(chain, twin);
  if (!version.has_frames || twin.phase == Phase::draining) return false;
  const Roster roster(tables, version);
  const auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  return (carrier != roster.grants.end() ? *carrier : roster.grants.front()).holding->id == twin.id;
}

// A fallback that is in the way of a promotion.
struct Rival {
  ChainPtr chain;
  const Holding* fallback = nullptr;
  const Holding* twin = nullptr;
  bool carries = false;
  std::optional<Standing> claim;

  // Of equals, the one whose failure is final first has carried for longer, so the agents favour it too.
  [[nodiscard]] bool stays(Standing other) const { return claim > other; }
};

// Those of a grant that has been booked.
std::vector<Rival> rivals_on(const Ledger& ledger, const Occupancy& occupancy, const Grant& grant) {
  const Tables& tables = ledger.tables();
  std::vector<ResourceIndex> crowded;
  std::vector<PartIndex> parts;
  for (const Hop& hop : grant.hops) {
    if (!occupancy.is_overbooked(hop.resource)) continue;
    crowded.push_back(hop.resource);
    parts.push_back(part_of(hop.resource));
  }
  std::vector<Rival> rivals;
  for (const ChainPtr& other : ledger.chains_on(parts)) {
    for (const Holding& holding : other->grants) {
      const auto is_in_the_way = [&](const Hop& hop) {
        return std::ranges::count(crowded, hop.resource) > 0 && occupancy.is_overbooked(*holding.grant, hop);
      };
      if (!holding.grant->is_fallback() || std::ranges::none_of(holding.grant->hops, is_in_the_way)) continue;
      rivals.push_back({.chain = other, .fallback = &holding, .carries = is_carrying(tables, *other, holding)});
      if (!rivals.back().carries) continue;
      // The reserve holds one fallback of each chain for a failure, so only the surest has a claim.
      const Holding& twin = *std::ranges::find(other->grants, holding.twin, &Holding::id);
      if (rank(tables, *other, twin).fallback != &holding) continue;
      rivals.back().twin = &twin;
      rivals.back().claim = {is_for_lost_zone(tables, holding), has_reserve(tables, *other, twin, holding),
                             depends_on(tables, *other, twin), priority_of(*other)};
    }
  }
  return rivals;
}

// Its alarm may be false, or it may be about to get a place of its own. The chain that waits for that has been without
// frames since the later of the two failures, and its two seconds count from then.
bool may_leave(const Tables& tables, const Rival& rival, const Ranked& waiting) {
  const Ranked twin = rank(tables, *rival.chain, *rival.twin);
  const auto since = [&](const Ranked& one) { return tables.health_of(one.worst_part, one.worst_program).since_us; };
  return twin.awaits_verdict() ||
         tables.time_us < std::max(since(twin), since(waiting)) + micros(timers::kRecheckUntil);
}

}  // namespace

// After one failure this always succeeds, since the reserve holds all the fallbacks for any one part. After several, a
// chain that finds the reserve taken for good loses its fallback, and is displaced like any other.
void Ledger::promote(const ChainPtr& before, const Need& need) {
  const GrantPtr grant = as_grant(*need.fallback->grant, *need.best);
  // A chain that only leaves a degraded link or a drained part takes nothing that another's frames depend on.
  const Standing claim{.is_for_lost_zone = need.kind == Need::carried && is_for_lost_zone(tables_, *need.fallback),
                       .has_reserve = has_reserve(tables_, *need.version, *need.best, *need.fallback),
                       .is_needed = need.version->has_frames,
                       .priority = need.kind == Need::carried ? priority_of(*before) : -1};
  const bool booked = book_from_reserve(claim, grant);
  if (!booked) {
    occupancy_.book(grant);
    const std::vector<Rival> rivals = rivals_on(*this, occupancy_, *grant);
    occupancy_.release(*grant);
    const Ranked own = rank(tables_, *before, *need.best);
    const auto is_awaited = [&](const Rival& one) { return one.stays(claim) && may_leave(tables_, one, own); };
    if (std::ranges::any_of(rivals, is_awaited)) return;
  }
  const ChainPtr present = find(before->id());  // it may have lost another fallback of its own
  Draft chain(*present);
  Version& version = *chain.version_of(need.version->generation);
  if (booked) {
    add_grants(chain, version, {grant});
  } else {
    std::erase_if(version.grants, [&](const Holding& holding) { return holding.id == need.fallback->id; });
  }
  publish(present, std::move(chain));
}

// Books the grant, and drops the fallbacks that no longer fit beside it: idle ones first, and then by their claims. One
// with a better claim stays; if that is too much, nothing is booked or dropped.
bool Ledger::book_from_reserve(const Standing& claim, const GrantPtr& grant) {
  if (occupancy_.book(grant)) return true;
  // This "no" costs a chain its fallback or its way back, so it must not rest on levels that are too high.
  occupancy_.levels().ration_rechecks(false);
  occupancy_.release(*grant);
  if (occupancy_.book(grant)) return true;
  std::vector<Rival> rivals = rivals_on(*this, occupancy_, *grant);
  std::erase_if(rivals, [&](const Rival& rival) { return rival.stays(claim); });
  std::ranges::stable_sort(rivals, std::greater(), [&](const Rival& rival) {
    return std::tuple(rival.claim, rival.carries, priority_of(*rival.chain));
  });

  for (const Rival& rival : rivals) occupancy_.release(*rival.fallback->grant);
  const bool fits =
      std::ranges::none_of(grant->hops, [&](const Hop& hop) { return occupancy_.is_overbooked(hop.resource); });
  std::erase_if(rivals, [&](const Rival& rival) { return book_all({rival.fallback->grant}); });
  // They stay booked until their chains are published.
  for (const Rival& rival : rivals) occupancy_.book(rival.fallback->grant);
  if (!fits) {
    occupancy_.release(*grant);
    return false;
  }
  for (const Rival& rival : rivals) {
    const ChainPtr other = find(rival.chain->id());
    Draft without(*other);
    for (Version* version : without.all_versions())
      std::erase_if(version->grants, [&](const Holding& holding) { return holding.id == rival.fallback->id; });
    publish(other, std::move(without));
  }
  return true;
}

}  // namespace hollowmere::ledger
