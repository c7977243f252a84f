#include "admission/untangling.h"

#include "admission/booking.h"
#include "ledger/moves.h"
#include "ledger/overlaps.h"

namespace hollowmere::admission {

Itinerary plan_untangling(planner::Planner& planner, const ledger::Tables& tables) {
  constexpr std::size_t kMostMoves = 256;
  const std::vector<ChainPtr> chains = tables.sorted_chains();
  Occupancy apart(tables.plant);
  for (const ChainPtr& chain : chains) {
    for (const Holding& holding : chain->grants) apart.book(holding.grant);
  }
  std::vector<Itinerary::Leg> legs;
  for (const ChainPtr& chain : chains) {
    if (legs.size() == kMostMoves) break;
    if (chain->grants.size() < 2 || !ledger::is_movable(tables, *chain)) continue;
    if (Chain marked = *chain; !ledger::mark_overlaps(apart, marked)) continue;
    Grants grants = try_plan(planner, *chain->spec);
    if (grants.empty() || !book_all(planner, grants)) continue;
    legs.push_back(
        {chain->id(), chain->spec_revision, grants_of(*chain), std::move(grants), Purpose::rebalance, legs.size()});
  }
  for (const Itinerary::Leg& leg : legs) release_all(planner, leg.to);
  return {std::move(legs), tables.plant_version};
}

}  // namespace hollowmere::admission
