#pragma once

#include <algorithm>
#include <span>

#include "model/chain.h"

namespace hollowmere {

// Calls `visit` for each grant of `chain` that `other` lacks. Either may be null.
template <class Visit>
void for_each_only_in(const ChainPtr& chain, const ChainPtr& other, Visit visit) {
  if (!chain) return;
  for (const Holding& holding : chain->grants) {
    if (!other || std::ranges::find(other->grants, holding.id, &Holding::id) == other->grants.end()) visit(holding);
  }
}

// What is booked for the chain beside its grants. It may be null.
inline std::span<const GrantPtr> rest_of_old_room(const Chain* chain) {
  return chain != nullptr && chain->old_room ? (*chain->old_room)->rest : std::span<const GrantPtr>();
}

}  // namespace hollowmere
