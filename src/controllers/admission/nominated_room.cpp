#include "admission/nominated_room.h"

#include <algorithm>

namespace hollowmere::admission {

// The ledger only appends nominations and erases them.
void NominatedRoom::follow(const ledger::Tables& tables) {
  const std::vector<ledger::NominationPtr>& nominations = tables.nominations;
  std::size_t kept = 0;
  std::erase_if(held_, [&](const auto& held) {
    const bool stays = kept < nominations.size() && nominations[kept] == held.first;
    kept += stays ? 1 : 0;
    return !stays;
  });
  for (const ledger::NominationPtr& nomination : std::span(nominations).subspan(kept))
    held_.emplace_back(nomination, pool_.hold_promised(ledger::grants_of({&nomination, 1})));
}

}  // namespace hollowmere::admission
