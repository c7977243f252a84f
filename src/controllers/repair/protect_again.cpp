#include "repair/protect_again.h"

#include <algorithm>
#include <functional>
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

bool is_same_way(const Grant& one, const Grant& other) {
  return one.release_us == other.release_us && std::ranges::equal(one.hops, other.hops);
}

// A promoted fallback can hold the very room that the chain's fallbacks need. Then the chain first goes back to its
// former grant alone, and gets its fallbacks when the room is free.
Grants way_back(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const GrantPtr& present) {
  Grants former = [&] {
    Trial without_present(planner);
    without_present.release(present);
    return if_free(tables, planner, chain, chain.former_grants);
  }();
  if (former.empty() || former.front()->without.size() > chain.without.size() ||
      is_same_way(*former.front(), *present) || !Trial(planner).book(former.front()))
    return {};
  return {former.front()};
}

// The standby that the chain last had beside this grant, if its room is free.
Grants former_standby(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Grant& twin) {
  if (chain.former_grants.empty()) return {};
  Grants pair = if_free(tables, planner, chain, chain.former_grants);
  std::erase_if(pair, std::mem_fn(&Grant::is_fallback));
  const bool had_twin = std::erase_if(pair, [&](const GrantPtr& grant) { return is_same_way(*grant, twin); }) == 1;
  return had_twin && pair.size() == 1 ? pair : Grants();
}

// What protects the chain in full beside the booked grants, if anything does.
Grants protection_beside(const Plant& plant, planner::Planner& planner, const Spec& spec, const Grants& kept) {
  const planner::Plan plan = planner.plan(spec, {.protects = kept, .explain = false});
  const auto* added = std::get_if<Grants>(&plan);
  return added != nullptr && exposure_with(plant, spec, kept, *added).missing.empty() ? *added : Grants();
}

// A chain moves for its protection only once it has two grants. So it borrows one of a new pair, which shares a way
// with its present grant, provided that the move is the next step and has room.
Grants step_to_new_pair(const Plant& plant, planner::Planner& planner, const Spec& spec, Grants kept) {
  const GrantPtr twin = kept.front();
  const planner::PlanOptions move{.release_us = twin->release_us, .explain = false};
  const planner::Plan plan = planner.plan(spec, move);
  const auto* pair = std::get_if<Grants>(&plan);
  if (pair == nullptr) return {};
  const auto step = std::ranges::find_if(*pair, [&](const GrantPtr& grant) {
    return !grant->is_fallback() && grant->release_us == twin->release_us &&
           std::ranges::none_of(grant->hops, [&](const Hop& hop) {
             return !is_link_resource(hop.resource) && uses(plant, *twin, part_of(hop.resource));
           });
  });
  Trial trial(planner);
  if (step == pair->end() || !trial.book(*step)) return {};
  kept.push_back(*step);
  const bool would_stay =
      exposure_with(plant, spec, kept, {}).missing.empty() || !protection_beside(plant, planner, spec, kept).empty();
  return !would_stay && std::holds_alternative<Grants>(planner.plan(spec, move)) ? Grants{*step} : Grants();
}

// A repair can leave a grant across the only way to the other nodes that have its programs. No room that comes free
// brings a standby then, so the chain's protection must not wait for one.
Grants without_standby(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                       const GrantPtr& twin) {
  if (!chain.protection_missing || !chain.spec->attached) return {};
  const Grants sound = ledger::sound_grants(tables, chain);
  if (sound.empty() || sound.front() != twin || std::ranges::count_if(sound, std::not_fn(&Grant::is_fallback)) > 1 ||
      exposure_with(*tables.plant, *chain.spec, sound, {}).missing.empty())
    return {};
  const Grants fallbacks = protection_beside(*tables.plant, planner, *chain.spec, sound);
  return !fallbacks.empty() ? fallbacks : step_to_new_pair(*tables.plant, planner, *chain.spec, sound);
}

}  // namespace

planner::Plan standby_again(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                            const GrantPtr& twin, bool explain) {
  planner::Plan plan = planner.plan(*chain.spec, {.twin = twin, .explain = explain});
  if (std::holds_alternative<Grants>(plan)) return plan;
  if (Grants grants = former_standby(tables, planner, chain, *twin); !grants.empty()) return grants;
  if (Grants grants = without_standby(tables, planner, chain, twin); !grants.empty()) return grants;
  return plan;
}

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
    // With one grant alone, it has no protection to lose on the way.
    if (sound.size() == 1) {
      if (Grants grants = way_back(tables, planner, chain, need.best->grant); !grants.empty()) return grants;
    }
    // Fallbacks that are too slow are better than none.
    if (added == nullptr || left.exposed.size() >= exposure_with(*tables.plant, spec, sound, {}).exposed.size())
      return moved;
  }
  twin = need.best->id;
  return beside;
}

}  // namespace hollowmere::repair
