#include "repair/protect_again.h"

#include <algorithm>
#include <iterator>

#include "analysis/suggested.h"
#include "model/protection.h"
#include "repair/trial.h"

namespace hollowmere::repair {
namespace {

using Grants = std::vector<GrantPtr>;

Exposure exposure_with(const Plant& plant, const Spec& spec, const Grants& kept, const Grants& added) {
  std::vector<const Grant*> all;
  for (const Grants* grants : {&kept, &added}) std::ranges::transform(*grants, std::back_inserter(all), &GrantPtr::get);
  return exposure_of(plant, spec, all);
}

// Copies of the grants for this chain, if all their room is free.
Grants if_free(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Grants& grants) {
  const auto is_closed = [&](PartIndex part) {
    return !tables.plant->has_part(part) || !tables.health[part].takes_grants();
  };
  for (const GrantPtr& grant : grants) {
    if (any_part(*tables.plant, *grant, is_closed) || !tables.programs->can_run(*grant)) return {};
  }
  Grants copies = analysis::copy_grants(*tables.plant, *chain.spec, grants);
  Trial trial(planner);
  if (!std::ranges::all_of(copies, [&](const GrantPtr& grant) { return trial.book(grant); })) return {};
  return copies;
}

// The search is a heuristic, and a chain's own slots can lead it astray. So two sure signs of room are tried as well:
// the grants that last protected the chain, and those that a new chain like it would get.
Grants by_example(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain) {
  // A graph would not leave its grant for one that lacks more.
  if (Grants former = if_free(tables, planner, chain, chain.former_grants);
      !former.empty() && former.front()->without.size() <= chain.without.size())
    return former;
  Spec stranger = *chain.spec;
  stranger.id += '\n';
  const planner::Plan plan = planner.plan(stranger, {.explain = false});
  const auto* grants = std::get_if<Grants>(&plan);
  return grants != nullptr ? if_free(tables, planner, chain, *grants) : Grants();
}

}  // namespace

planner::Plan protect_again(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                            const ledger::Need& need, bool explain, GrantId& twin) {
  const Spec& spec = *chain.spec;
  const Grants sound = ledger::sound_grants(tables, chain);
  Grants kept = sound;
  for (const Holding& holding : chain.grants) {
    if (gives_up(tables, chain, need, holding, false)) std::erase(kept, holding.grant);
  }
  planner::Plan beside = planner.plan(spec, {.protects = kept, .explain = explain});
  const auto* added = std::get_if<Grants>(&beside);
  if (added != nullptr && added->empty()) added = nullptr;
  const Exposure left = added != nullptr ? exposure_with(*tables.plant, spec, kept, *added) : Exposure{};
  if (added == nullptr || !left.missing.empty()) {
    planner::Plan moved = planner.plan(
        spec, {.release_us = need.best->grant->release_us, .may_lack = need.best->grant->without, .explain = explain});
    if (std::holds_alternative<Grants>(moved)) return moved;
    if (Grants grants = by_example(tables, planner, chain); !grants.empty()) return grants;
    // Fallbacks that are too slow are better than none.
    if (added == nullptr || left.exposed.size() >= exposure_with(*tables.plant, spec, sound, {}).exposed.size())
      return moved;
  }
  twin = need.best->id;
  return beside;
}

}  // namespace hollowmere::repair
