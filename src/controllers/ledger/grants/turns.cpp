#include "ledger/grants/turns.h"

#include <algorithm>
#include <utility>

#include "ledger/grants/roster.h"

namespace hollowmere::ledger {
namespace {

// The less the better.
using Loss = std::pair<std::size_t, bool>;
constexpr Loss kAllIsLost(SIZE_MAX, true);

Loss loss_of(const Ranked& ranked) {
  return ranked.delivers() ? Loss(ranked.lacks, ranked.grade == Grade::degraded || ranked.grade == Grade::torn)
                           : kAllIsLost;
}

bool runs(const Holding& holding) { return holding.phase == Phase::active && !holding.grant->is_fallback(); }

bool yields_turn(const Tables& tables, const Version& version, const Holding& holding) {
  const auto runs_at = [&](bool own_phase) {
    return [&holding, own_phase](const Holding& other) {
      return runs(other) && other.generation == holding.generation &&
             (other.grant->release_us == holding.grant->release_us) == own_phase;
    };
  };
  const auto least_loss = [&](bool own_phase) {
    Loss least = kAllIsLost;
    for (const Holding& other : version.grants) {
      if (runs_at(own_phase)(other)) least = std::min(least, loss_of(rank(tables, version, other)));
    }
    return least;
  };
  // A phase that is still starting is not judged, unless its path is silent.
  const auto shows_own_loss = [&](const Holding& other) {
    if (other.phase != Phase::installing) return runs_at(true)(other);
    if (other.grant->is_fallback() || other.grant->release_us != holding.grant->release_us) return false;
    const Grade grade = rank(tables, version, other).own_grade;
    return grade >= Grade::suspect && grade != Grade::stranded;
  };
  return std::ranges::any_of(version.grants, runs_at(false)) && std::ranges::any_of(version.grants, shows_own_loss) &&
         least_loss(false) < least_loss(true);
}

}  // namespace

void mark_yielding_grants(const Tables& tables, Version& version) {
  for (Holding& holding : version.grants) {
    if (holding.spec->attached && holding.phase != Phase::draining)
      holding.yields_turn = yields_turn(tables, version, holding);
  }
}

}  // namespace hollowmere::ledger
