#include "ledger/grants/book_chains.h"

#include <algorithm>

#include "model/levels.h"

namespace hollowmere::ledger {

Unsettled::Unsettled(Occupancy& occupancy) : levels_(occupancy.levels()) { levels_.put_off_settling(true); }

Unsettled::~Unsettled() { levels_.put_off_settling(false); }

void Unsettled::settle() {
  levels_.put_off_settling(false);
  levels_.settle();
}

bool overbooks_a_port(const Occupancy& occupancy, const Grant& grant) {
  return std::ranges::any_of(
      grant.hops, [&](const Hop& hop) { return hop.is_paced() && occupancy.levels().is_overbooked(hop.resource); });
}

bool book_chains(std::span<const ChainPtr> chains, const Plant& plant, Occupancy& occupancy) {
  bool fits = true;
  Unsettled unsettled(occupancy);
  for (const ChainPtr& chain : chains) {
    for (const Holding& holding : chain->grants) fits &= occupancy.book(holding.grant);
  }
  unsettled.settle();
  for (ResourceIndex port = 0; plant.has_segments() && port < plant.resource_bound(); ++port)
    fits &= !plant.has_part(part_of(port)) || !plant.is_paced(port) || !occupancy.levels().is_overbooked(port);
  return fits;
}

}  // namespace hollowmere::ledger
