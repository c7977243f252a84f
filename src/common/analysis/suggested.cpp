#include "analysis/suggested.h"

#include <algorithm>
#include <iterator>

#include "analysis/proof.h"
#include "analysis/survival.h"
#include "model/protection.h"
#include "model/seats.h"

namespace hollowmere::analysis {
namespace {

bool shares_an_edge_node(const Grant& grant, const Grant& twin) {
  return std::ranges::any_of(grant.hops, [&](const Hop& hop) {
    return !is_link_resource(hop.resource) && std::ranges::count(twin.hops, hop.resource, &Hop::resource) > 0;
  });
}

bool goes_with(const Plant& plant, const Spec& spec, const Grant& grant, const Grant& first) {
  if (grant.release_us != first.release_us || !std::ranges::includes(first.without, grant.without)) return false;
  // The ledger keeps no second copy for `edge` protection, so one must not count as that.
  if (!grant.is_fallback())
    return spec.standby ? !shares_an_edge_node(grant, first) : spec.protection != Protection::edge;
  const auto is_bypassed = [&](PartIndex part) { return uses(plant, first, part) && !uses(plant, grant, part); };
  return spec.protection != Protection::none && common_hops(first, grant) >= grant.kept_at &&
         std::ranges::is_sorted(grant.covers) && std::ranges::adjacent_find(grant.covers) == grant.covers.end() &&
         std::ranges::all_of(grant.covers, is_bypassed);
}

// Each part that they do not survive must be one that nothing could.
std::vector<GrantPtr> if_protected(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants) {
  std::vector<const Grant*> all;
  std::ranges::transform(grants, std::back_inserter(all), &GrantPtr::get);
  const std::vector<PartIndex> missing = exposure_of(plant, spec, all).missing;
  if (std::ranges::any_of(missing, [&](PartIndex part) { return has_way_around(plant, spec, part); })) return {};
  std::vector<GrantPtr> marked;
  for (const GrantPtr& grant : grants) {
    Grant copy = *grant;
    copy.unavoidable = missing;
    marked.push_back(std::make_shared<const Grant>(std::move(copy)));
  }
  return marked;
}

// Null unless the grant proves the spec.
GrantPtr copy_for(const Plant& plant, const Spec& spec, Grant grant) {
  bind_seats(grant, spec, plant);
  if (proof_fault(plant, spec, grant)) return nullptr;
  bind_to_chain(grant, spec);
  grant.unavoidable.clear();  // accept_suggested works it out for this spec
  return std::make_shared<const Grant>(std::move(grant));
}

}  // namespace

std::vector<GrantPtr> accept_suggested(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants) {
  const std::size_t least = spec.standby ? 2 : 1;
  if (grants.size() < least || grants[least - 1]->is_fallback()) return {};
  for (const GrantPtr& grant : grants) {
    if (grant->cuts_frames || proof_fault(plant, spec, *grant)) return {};
    if (grant != grants.front() && !goes_with(plant, spec, *grant, *grants.front())) return {};
  }
  return spec.protection == Protection::none ? grants : if_protected(plant, spec, grants);
}

std::vector<GrantPtr> copy_own_grants(const Plant& plant, const Spec& spec, const Chain& chain,
                                      const absl::flat_hash_set<GrantId>& closed) {
  for (const Revision generation : {chain.timed ? chain.next().generation : 0, chain.generation}) {
    std::vector<GrantPtr> copies;
    for (const Holding& holding : chain.grants) {
      if (holding.generation != generation || holding.phase == Phase::draining || closed.contains(holding.id)) continue;
      // The ends that a graph lacks may be back before the copy takes over.
      GrantPtr copy = holding.grant->without.empty() ? copy_for(plant, spec, *holding.grant) : nullptr;
      if (!copy) break;
      copies.push_back(std::move(copy));
    }
    if (std::vector<GrantPtr> grants = accept_suggested(plant, spec, copies); !grants.empty()) return grants;
  }
  return {};
}

std::vector<GrantPtr> copy_grants(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants) {
  std::vector<GrantPtr> copies;
  for (const GrantPtr& grant : grants) {
    copies.push_back(copy_for(plant, spec, *grant));
    if (!copies.back()) return {};
  }
  return accept_suggested(plant, spec, copies);
}

}  // namespace hollowmere::analysis
