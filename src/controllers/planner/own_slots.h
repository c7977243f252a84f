#pragma once

// A chain is never in its own way. A new grant in the phase of one that the chain has booked may name the same slots.

#include <optional>
#include <vector>

#include "planner/grant_search.h"

namespace hollowmere::planner {

// For as long as it lives, the chain's grants that could share slots with a new one are not booked.
class OwnSlotsFreed {
 public:
  // Without a phase, those of every phase.
  OwnSlotsFreed(Bookings& bookings, const Spec& spec, std::optional<std::int32_t> release_us);
  ~OwnSlotsFreed();
  OwnSlotsFreed(const OwnSlotsFreed&) = delete;
  OwnSlotsFreed& operator=(const OwnSlotsFreed&) = delete;

 private:
  Bookings& bookings_;
  std::vector<GrantPtr> freed_;
};

// GrantSearch::find, which also uses the slots of the chain's own grants.
SearchResult find_beside_own(GrantSearch& search, const Spec& spec, SearchFilter filter);

// Whether counting shows that so many copies of its jobs cannot fit, even in the slots that the chain holds already.
bool lacks_lanes_beside_others(GrantSearch& search, const Spec& spec, int copies);

}  // namespace hollowmere::planner
