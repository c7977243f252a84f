#include "analysis/suggested.h"

#include <algorithm>

#include "analysis/bounds.h"
#include "analysis/proof.h"
#include "analysis/service.h"
#include "analysis/survival.h"
#include "model/protection.h"
#include "model/pulses.h"
#include "model/routed_way.h"
#include "model/seats.h"

namespace hollowmere::analysis {
namespace {

bool goes_with(const Plant& plant, const Spec& spec, const Grant& grant, const Grant& first) {
  if (grant.release_us != first.release_us || !std::ranges::includes(first.without, grant.without)) return false;
  // The ledger keeps no second copy for `edge` or `zone` protection, so one must not count as that.
  if (!grant.is_fallback())
    return spec.standby ? has_own_edge_nodes(grant, first) : spec.protection == Protection::none || has_twin(spec);
  const auto is_bypassed = [&](PartIndex part) { return uses(plant, first, part) && !uses(plant, grant, part); };
  return spec.protection != Protection::none && common_hops(first, grant) >= grant.kept_at &&
         std::ranges::is_sorted(grant.covers) && std::ranges::adjacent_find(grant.covers) == grant.covers.end() &&
         std::ranges::all_of(grant.covers, is_bypassed);
}

// Takes no word of the grant's for what follows from the spec.
Grant bound_to(const Plant& plant, const Spec& spec, Grant grant) {
  bind_seats(grant, spec, plant);
  bind_segments(grant, spec, plant);
  bind_to_chain(grant, spec);
  grant.books_headers = spec.attached;
  grant.unavoidable.clear();
  if (!wanted_gap_us(spec)) grant.tick_us = 0;
  return grant;
}

// Of the parts that the grants do not survive, those that nothing could. Their paths must be legal.
std::vector<PartIndex> unavoidable_for(const Plant& plant, const Spec& spec, const std::vector<Grant>& grants,
                                       const IsExcused& is_excused) {
  if (spec.protection == Protection::none) return {};
  std::vector<const Grant*> all;
  all.reserve(grants.size());
  for (const Grant& grant : grants) all.push_back(&grant);
  std::vector<PartIndex> parts = exposure_of(plant, spec, all).missing;
  std::erase_if(parts, [&](PartIndex part) {
    return !(is_excused && is_excused(part)) && has_way_around(plant, spec, part, stretches_of(plant, grants.front()));
  });
  return parts;
}

}  // namespace

std::vector<GrantPtr> accept_suggested(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants,
                                       const IsExcused& is_excused) {
  return is_within_bounds(plant, spec, grants) ? copy_grants(plant, spec, grants, {}, is_excused)
                                               : std::vector<GrantPtr>();
}

std::vector<GrantPtr> copy_own_grants(const Plant& plant, const Spec& spec, const Chain& chain,
                                      const absl::flat_hash_set<GrantId>& closed) {
  for (const Revision generation :
       {chain.timed ? chain.next().generation : 0, chain.generation, chain.committed().generation}) {
    std::vector<GrantPtr> own;
    for (const Holding& holding : chain.grants) {
      if (holding.generation != generation || holding.phase == Phase::draining || closed.contains(holding.id)) continue;
      // The ends that a graph lacks may be back before the copy takes over.
      if (!holding.grant->without.empty() || grant_fault(plant, spec, bound_to(plant, spec, *holding.grant))) break;
      own.push_back(holding.grant);
    }
    if (std::vector<GrantPtr> copies = copy_grants(plant, spec, own); !copies.empty()) return copies;
  }
  return {};
}

std::vector<GrantPtr> copy_grants(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants,
                                  std::span<const NodeIndex> may_lack, const IsExcused& is_excused) {
  const std::size_t least = spec.standby ? 2 : 1;
  if (grants.size() < least || grants[least - 1]->is_fallback()) return {};
  std::vector<Grant> bound;
  for (const GrantPtr& grant : grants) {
    const Grant& copy = bound.emplace_back(bound_to(plant, spec, *grant));
    if (copy.cuts_frames || path_fault(plant, spec, copy) || unrouted_stretch(plant, spec, copy)) return {};
    if (bound.size() > 1 && !goes_with(plant, spec, copy, bound.front())) return {};
  }
  const std::vector<PartIndex> unavoidable = unavoidable_for(plant, spec, bound, is_excused);
  std::vector<GrantPtr> copies;
  for (Grant& copy : bound) {
    copy.unavoidable = unavoidable;
    copies.push_back(std::make_shared<const Grant>(std::move(copy)));
  }
  return service_fault(plant, spec, copies, may_lack) ? std::vector<GrantPtr>() : copies;
}

}  // namespace hollowmere::analysis
