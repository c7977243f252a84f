#include "agent/switching.h"

#include <algorithm>

namespace hollowmere::agent {
namespace {

using protocol::PlaceIndex;

Walk walk_of(const GrantTable::Entry& entry) { return walk(*entry.holding.spec, *entry.holding.grant); }

// Nobody can tell a dead link from a dead node beyond it. A fallback that avoids that node serves in both cases.
// Returns whether that settles it.
bool add_switches(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed, PlaceIndex place,
                  Switching& out) {
  const auto switch_for = [&](PartIndex part, bool avoids_far_node, bool has_reserve) {
    bool found = false;
    for (const GrantTable::Entry* fallback : grants.fallbacks_of(entry.holding.id)) {
      const Grant& grant = *fallback->holding.grant;
      if (!std::ranges::binary_search(grant.covers, part)) continue;
      const auto keepings = protocol::keepings_of(fallback->path, grant, entry.path, *entry.holding.grant);
      const auto is_here = [&](const protocol::Keeping& one) { return one.needs_notice && one.twin_place == place; };
      if (std::ranges::none_of(keepings, is_here)) continue;
      out.switches.push_back({fallback->holding.id, entry.holding.id, avoids_far_node, has_reserve});
      // One that is still loading may be the successor of one that is ready further upstream.
      // And a graph's may be kept at further places.
      found |= fallback->holding.phase != Phase::installing && keepings.size() == 1;
    }
    return found;
  };
  if (switch_for(node_part(entry.path[failed + 1]), true, true)) return true;
  if (switch_for(part_of(entry.hops()[failed].resource), false, true)) return false;
  // The way around an edge node also avoids the link out of it. No reserve is kept for that, so it comes last.
  const Walk hops = walk_of(entry);
  const PlaceIndex near = place_before(entry, failed);
  if (!hops[failed].after().empty() && hops[near - 1].is_job()) switch_for(node_part(entry.path[near]), false, false);
  return false;
}

void add_place(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed, PlaceIndex place,
               Switching& out) {
  if (add_switches(grants, entry, failed, place, out) || place == 0 || place > entry.hops().size()) return;
  const WalkedHop crossed = walk_of(entry)[place - 1];
  for (const PlaceIndex before : protocol::places_before(entry.path, *entry.holding.grant, crossed))
    crossed.is_job() ? add_place(grants, entry, failed, before, out)
                     : out.upstream.push_back({crossed.resource, before});
}

}  // namespace

bool Switch::apply(const GrantTable& grants, dataplane::Dataplane& dataplane, protocol::Defect defect,
                   const dataplane::Moment& now) const {
  const GrantTable::Entry* entry = grants.find(fallback);
  if (entry == nullptr || entry->holding.twin != twin) return false;
  defect.from_us = std::max(defect.from_us, entry->at_us);
  defect.confirmed &= has_reserve;
  dataplane.switch_over(fallback, defect, avoids_far_node, now);
  return true;
}

Switching switching_at(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed, PlaceIndex place) {
  Switching switching;
  add_place(grants, entry, failed, place, switching);
  return switching;
}

PlaceIndex place_before(const GrantTable::Entry& entry, HopIndex link) {
  return protocol::places_before(entry.path, *entry.holding.grant, walk_of(entry)[link]).front();
}

}  // namespace hollowmere::agent
