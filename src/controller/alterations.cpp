#include "controller/alterations.h"

#include <algorithm>

#include "analysis/proof.h"
#include "model/plant_change.h"

namespace hollowmere::controller {
namespace {

// A spoilt change is proposed for this version, which no plant has. Its answer then comes from the log, which knows its
// key, and not from a ledger that may be behind.
constexpr std::uint64_t kNoPlant = 0;

}  // namespace

bool Alterations::must_wait(RequestId id, const ledger::Ledger& ledger, ledger::SetPlant& change) {
  const ledger::Tables& tables = ledger.tables();
  if (const auto waited = waiting_.extract(id)) {
    change.proven_below = tables.next_grant;
    if (waited.mapped().spoilt) change.plant_version = kNoPlant;
    return false;
  }
  if (change.plant_version != tables.plant_version) return false;
  const auto next = std::make_shared<const Plant>(*change.layout);
  Alteration alteration{next, altered_parts(*tables.plant, *next), change.plant_version, change.proven_below};
  if (alteration.parts.empty()) return false;
  std::ranges::sort(alteration.parts);
  alteration.spoilt = !std::ranges::all_of(ledger.chains_on(alteration.parts),
                                           [&](const ChainPtr& chain) { return alteration.spares(tables, *chain); });
  waiting_.emplace(id, std::move(alteration));
  return true;
}

void Alterations::on_change(const ledger::Tables& tables, const Chain& chain) {
  for (auto& [id, alteration] : waiting_) alteration.spoilt = alteration.spoilt || !alteration.spares(tables, chain);
}

void Alterations::spoil_all() {
  for (auto& [id, alteration] : waiting_) alteration.spoilt = true;
}

bool Alterations::Alteration::spares(const ledger::Tables& tables, const Chain& chain) const {
  if (plant_version != tables.plant_version) return false;
  const Plant& present = *tables.plant;
  const auto is_altered = [&](PartIndex part) { return std::ranges::binary_search(parts, part); };
  const auto is_gone = [&](PartIndex part) { return !next->has_part(part); };
  const auto shrinks = [&](const Hop& hop) { return next->capacity(hop.resource) < present.capacity(hop.resource); };
  return std::ranges::none_of(chain.grants, [&](const Holding& holding) {
    const Grant& grant = *holding.grant;
    if (holding.id < proven_below || !any_part(present, grant, is_altered)) return false;
    return any_part(present, grant, is_gone) || std::ranges::any_of(grant.hops, shrinks) ||
           analysis::proof_fault(*next, *holding.spec, grant);
  });
}

}  // namespace hollowmere::controller
