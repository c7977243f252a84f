#include "converter/frozen/ledger/turns.h"

#include <algorithm>
#include <utility>

#include "converter/frozen/ledger/roster.h"

namespace frozen::ledger {
namespace {

// The less the better.
using Loss = std::pair<std::size_t, bool>;
constexpr Loss kAllIsLost(SIZE_MAX, true);

Loss loss_of(const Ranked& ranked) {
  return ranked.delivers() ? Loss(ranked.lacks, ranked.grade == Grade::degraded || ranked.grade == Grade::torn)
                           : kAllIsLost;
}

bool runs(const Holding& holding) { return holding.phase == Phase::active && !holding.grant->is_fallback(); }

bool yields_turn(const Tables& tables, const Chain& chain, const Holding& holding) {
  const auto runs_at = [&](bool own_phase) {
    return [&holding, own_phase](const Holding& other) {
      return runs(other) && other.generation == holding.generation &&
             (other.grant->release_us == holding.grant->release_us) == own_phase;
    };
  };
  const auto least_loss = [&](bool own_phase) {
    Loss least = kAllIsLost;
    for (const Holding& other : chain.grants) {
      if (runs_at(own_phase)(other)) least = std::min(least, loss_of(rank(tables, chain, other)));
    }
    return least;
  };
  return std::ranges::any_of(chain.grants, runs_at(false)) && std::ranges::any_of(chain.grants, runs_at(true)) &&
         least_loss(false) < least_loss(true);
}

}  // namespace

void mark_yielding_grants(const Tables& tables, Chain& chain) {
  if (!tables.has_rules_of(kRelease040)) return;
  for (Holding& holding : chain.grants) {
    if (holding.spec->attached && holding.phase != Phase::draining)
      holding.yields_turn = yields_turn(tables, chain, holding);
  }
}

}  // namespace frozen::ledger
