#include "converter/frozen/ledger/overlaps.h"

#include <algorithm>

namespace frozen::ledger {
namespace {

std::int64_t total_on(ResourceIndex resource, const std::vector<Hop>& hops) {
  std::int64_t total = 0;
  for (const Hop& hop : hops) {
    for (const Run& run : hop.runs) total += hop.resource == resource ? std::int64_t{run.count} * run.amount : 0;
  }
  return total;
}

}  // namespace

// The best grant is in front, and stays. What is draining, or is for an earlier spec, ends by itself.
bool mark_overlaps(const Occupancy& occupancy, Chain& chain) {
  bool has_marked = false;
  std::vector<const Grant*> earlier;
  for (Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining) continue;
    const Grant& grant = *holding.grant;
    // Two fallbacks carry together only if one part starts both.
    std::vector<const Grant*> before = earlier;
    std::erase_if(before, [&](const Grant* other) {
      return other->is_fallback() && std::ranges::find_first_of(other->covers, grant.covers) == other->covers.end();
    });
    const std::vector<Hop> needed = occupancy.sharing().budget_beyond(grant, before);
    const std::vector<Hop> booked = Sharing::blind().budget_beyond(grant, before);
    holding.overbooks = std::ranges::any_of(needed, [&](const Hop& hop) {
      return total_on(hop.resource, needed) > total_on(hop.resource, booked) && occupancy.is_overbooked(hop.resource);
    });
    has_marked |= holding.overbooks;
    earlier.push_back(&grant);
  }
  return has_marked;
}

}  // namespace frozen::ledger
