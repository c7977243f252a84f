#pragma once

#include <algorithm>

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

}  // namespace hollowmere
