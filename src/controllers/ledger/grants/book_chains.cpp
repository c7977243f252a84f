#include "ledger/grants/book_chains.h"

#include "model/levels.h"

namespace hollowmere::ledger {

bool book_chains(std::span<const ChainPtr> chains, const Plant& plant, Occupancy& occupancy) {
  bool fits = true;
  Levels& levels = occupancy.levels();
  levels.put_off_settling(true);
  for (const ChainPtr& chain : chains) {
    for (const Holding& holding : chain->grants) fits &= occupancy.book(holding.grant);
  }
  levels.put_off_settling(false);
  levels.settle();
  for (ResourceIndex port = 0; plant.has_segments() && port < plant.resource_bound(); ++port)
    fits &= !plant.has_part(part_of(port)) || !plant.is_paced(port) || !levels.is_overbooked(port);
  return fits;
}

}  // namespace hollowmere::ledger
