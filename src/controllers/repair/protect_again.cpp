#include "repair/protect_again.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "analysis/suggested.h"
#include "ledger/failures/home.h"
#include "ledger/failures/ways_around.h"
#include "ledger/grants/roster.h"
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

// Copies of grants that the chain once had. Empty unless their parts are open and they still prove its spec,
// also without the fallbacks that the ledger would let go.
Grants proven_again(const ledger::Tables& tables, const Version& version, const Grants& grants) {
  const auto is_closed = [&](PartIndex part) {
    return !tables.plant->has_part(part) || !tables.health[part].takes_grants();
  };
  const bool keeps_phase = planner::keeps_its_phase(*version.spec) && !version.grants.empty();
  for (const GrantPtr& grant : grants) {
    if (keeps_phase && grant->release_us != version.grants.front().grant->release_us) return {};
    if (any_part(*tables.plant, *grant, is_closed) ||
        ledger::takes_a_closed_way(tables, {ledger::Need::protection}, *grant, false) ||
        !tables.programs->can_run(*grant))
      return {};
  }
  if (grants.empty()) return {};
  return analysis::copy_grants(*tables.plant, *version.spec, ledger::lasting(grants), grants.front()->without);
}

Grants if_free(planner::Planner& planner, const Grants& grants) {
  Trial trial(planner);
  return std::ranges::all_of(grants, [&](const GrantPtr& grant) { return trial.book(grant); }) ? grants : Grants();
}

Grants if_free(const ledger::Tables& tables, planner::Planner& planner, const Version& version, const Grants& grants) {
  return if_free(planner, proven_again(tables, version, grants));
}

// The grants that a new chain with the same spec would get.
Grants as_a_new_chain(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                      std::optional<std::int32_t> release_us = {}) {
  Spec stranger = *version.spec;
  stranger.id += '\n';
  if (!stranger.release_us) stranger.release_us = release_us;
  const planner::Plan plan = planner.plan(stranger, {.explain = false});
  const auto* grants = std::get_if<Grants>(&plan);
  return grants != nullptr ? if_free(tables, planner, version, *grants) : Grants();
}

// A graph would not leave its best grant for such a place, even while it has yet to run on that grant.
bool lacks_more(const Version& version, const Grants& place) {
  std::size_t least = version.without.size();
  if (!version.grants.empty() && version.grants.front().phase == Phase::installing)
    least = std::min(least, version.grants.front().grant->without.size());
  return place.front()->without.size() > least;
}

// The search is a heuristic, and a chain's own slots can lead it astray. So two sure signs of room are tried as well:
// the grants that last protected the chain, and those that a new chain like it would get.
Grants by_example(const ledger::Tables& tables, planner::Planner& planner, const Version& version) {
  if (Grants former = if_free(tables, planner, version, version.former_grants);
      !former.empty() && !lacks_more(version, former))
    return former;
  return as_a_new_chain(tables, planner, version);
}

bool is_same_way(const Grant& one, const Grant& other) {
  return one.release_us == other.release_us && std::ranges::equal(one.hops, other.hops);
}

// A chain that moves as a whole leaves its fallbacks too. Across passive switches, those can close a port to it by the
// short queue that they were promised there.
void leave(Trial& trial, const Version& version, const GrantPtr& present) {
  for (const Holding& own : version.grants) {
    if (own.grant->is_fallback() && trial.planner().is_booked(*own.grant)) trial.release(own.grant);
  }
  trial.release(present);
}

// A grant that is free beside the present one, and leaves the room of `target` free too.
Grants step_aside(planner::Planner& planner, const Version& version, const GrantPtr& present, const GrantPtr& target) {
  Trial trial(planner);
  trial.book(target);
  const planner::Plan plan =
      planner.plan(*version.spec,
                   {.release_us = present->release_us, .alone = true, .may_lack = present->without, .explain = false});
  const auto* aside = std::get_if<Grants>(&plan);
  if (aside == nullptr) return {};
  leave(trial, version, present);
  const bool leaves_room = trial.book(aside->front());
  trial.undo_to(0);
  return leaves_room ? if_free(planner, *aside) : Grants();
}

// A chain's own grant, such as a promoted fallback, can hold the very room that its protection needs. The chain then
// gets there in up to three moves, none of which loses a cycle: to any grant that is out of the way, to the grant that
// it is to have, and to that with its fallbacks. This is the next of those.
Grants next_step(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                 const GrantPtr& present) {
  // What the last move has left behind would steer the search to another target each time.
  const auto is_leaving = [](const Holding& holding) { return holding.superseded || holding.phase == Phase::draining; };
  if (std::ranges::any_of(version.grants, is_leaving)) return {};
  const auto step_to = [&](auto find_target) {
    Trial without_present(planner);
    leave(without_present, version, present);
    Grants target = find_target();
    without_present.undo_to(0);
    if (target.empty() || lacks_more(version, target) ||
        !exposure_with(*tables.plant, *version.spec, target, {}).missing.empty())
      return Grants();
    if (!if_free(planner, target).empty()) return target;
    if (is_same_way(*target.front(), *present)) return Grants();
    Grants alone = if_free(planner, {target.front()});
    return alone.empty() ? step_aside(planner, version, present, target.front()) : alone;
  };
  const Grants step = step_to([&] { return if_free(tables, planner, version, version.former_grants); });
  return step.empty() ? step_to([&] { return as_a_new_chain(tables, planner, version); }) : step;
}

// The standby that the chain last had beside this grant, if its room is free.
Grants former_standby(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                      const Grant& twin) {
  if (version.former_grants.empty()) return {};
  Grants pair = if_free(tables, planner, version, version.former_grants);
  std::erase_if(pair, std::mem_fn(&Grant::is_fallback));
  const bool had_twin = std::erase_if(pair, [&](const GrantPtr& grant) { return is_same_way(*grant, twin); }) == 1;
  return had_twin && pair.size() == 1 ? pair : Grants();
}

// Those of the fallbacks that last protected this grant whose room is free.
Grants former_fallbacks(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                        const Grant& twin) {
  Grants former = proven_again(tables, version, version.former_grants);
  if (former.empty() || !is_same_way(*former.front(), twin)) return {};
  std::erase_if(former, [&](const GrantPtr& one) { return !one->is_fallback() || !Trial(planner).book(one); });
  return if_free(planner, former);
}

planner::Plan standby_again(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                            const GrantPtr& twin, bool explain) {
  planner::Plan plan = planner.plan(*version.spec, {.twin = twin, .explain = explain});
  if (std::holds_alternative<Grants>(plan)) return plan;
  Grants former = former_standby(tables, planner, version, *twin);
  return former.empty() ? std::move(plan) : std::move(former);
}

bool is_pair_apart(const Plant& plant, const Spec& spec, const planner::Plan& plan) {
  const auto* pair = std::get_if<Grants>(&plan);
  ledger::Ways ways(plant);
  return pair != nullptr && std::none_of(pair->begin() + 1, pair->end(), [&](const GrantPtr& grant) {
           return !grant->is_fallback() && ways.are_too_close(spec, *grant, *pair->front());
         });
}

// The first grant may be in the way of any standby, so after a change of the plant the two are planned together.
// Nothing if the standby beside it will do.
std::optional<planner::Plan> pair_apart(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                                        const Grant& first, const Grant& standby, bool explain) {
  const ledger::Roster roster(tables, version);
  if (roster.kept < 2 || roster.grants[1].grade != ledger::Grade::outdated ||
      roster.grants[1].holding->flaw != Flaw::too_close ||
      !ledger::Ways(*tables.plant).are_too_close(*version.spec, standby, first))
    return std::nullopt;
  planner::Plan plan =
      planner.plan(*version.spec, {.release_us = first.release_us, .may_lack = first.without, .explain = explain});
  if (is_pair_apart(*tables.plant, *version.spec, plan)) return plan;
  const bool is_refused = std::holds_alternative<Refusal>(plan);
  if (!is_refused && tables.closed_parts == 0) return std::nullopt;
  planner::Planner empty(tables.plant);
  if (!can_be_apart(empty, *tables.plant, *version.spec)) return std::nullopt;
  // The old standby keeps its mark, so the status says what it lacks until the way can be taken.
  if (is_refused) return plan;
  return Refusal{.reason = Reason::path_unhealthy, .message = "no way that is open keeps it apart from its standby"};
}

}  // namespace

bool is_protected_by(const Plant& plant, const Spec& spec, const Grants& place) {
  return exposure_with(plant, spec, ledger::lasting(place), {}).missing.empty();
}

bool can_be_apart(planner::Planner& empty, const Plant& plant, const Spec& spec) {
  return is_pair_apart(plant, spec, empty.plan(spec, {.explain = false}));
}

Grants beside_other_versions(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                             const Version& version) {
  for (const Version* other : chain.all_versions()) {
    const Grants own = other == &version || other->over() ? Grants() : ledger::sound_grants(tables, *other);
    if (own.empty()) continue;
    if (Grants copies = if_free(tables, planner, version, own); !copies.empty() && copies.front()->without.empty())
      return copies;
    const bool keeps_phase =
        planner::keeps_its_phase(*version.spec) && own.front()->period_us == version.spec->period_us;
    return as_a_new_chain(tables, planner, version,
                          keeps_phase ? std::optional(own.front()->release_us) : std::nullopt);
  }
  return {};
}

Grants proven_home(const ledger::Tables& tables, const Version& version) {
  if (version.home.empty() || lacks_more(version, version.home)) return {};
  // It may have been hurt while its standby was being replaced. Of the two, the ledger would keep only the first.
  Grants home;
  std::size_t copies = 0;
  for (const GrantPtr& grant : version.home) {
    if (grant->is_fallback() || ++copies <= 2) home.push_back(grant);
  }
  home = proven_again(tables, version, home);
  // It may have left for a way around that the plant has gained.
  if (version.spec->standby && !home.empty() && !is_pair_apart(*tables.plant, *version.spec, home)) {
    const Grants present = ledger::sound_grants(tables, version);
    if (std::ranges::count(present, false, &Grant::is_fallback) > 1 &&
        is_pair_apart(*tables.plant, *version.spec, present))
      return {};
  }
  return home;
}

Grants free_home(const ledger::Tables& tables, planner::Planner& planner, const Version& version) {
  if (ledger::is_same_place(version.home, ledger::place_of(version))) return {};
  return if_free(planner, proven_home(tables, version));
}

planner::Plan protect_again(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                            const ledger::Need& need, bool explain, GrantId& twin) {
  const Spec& spec = *version.spec;
  const Grants sound = ledger::sound_grants(tables, version);
  Grants kept = sound;
  for (const Holding& holding : version.grants) {
    if (gives_up(tables, need, holding, false)) std::erase(kept, holding.grant);
  }
  if (need.lacks_standby) {
    planner::Plan standby = standby_again(tables, planner, version, need.best->grant, explain);
    if (const auto* beside = std::get_if<Grants>(&standby)) {
      if (auto pair = pair_apart(tables, planner, version, *need.best->grant, *beside->front(), explain)) return *pair;
      twin = need.best->id;
      return standby;
    }
  }
  planner::Plan beside =
      spec.protection == Protection::none ? Grants() : planner.plan(spec, {.protects = kept, .explain = explain});
  const auto* added = std::get_if<Grants>(&beside);
  // If the ledger does not count the fallbacks that it has, more of the same would be added without end.
  const auto is_held = [&](const GrantPtr& grant) {
    return std::ranges::any_of(version.grants, [&](const Holding& own) {
      return own.twin == need.best->id && own.phase != Phase::draining && !gives_up(tables, need, own, false) &&
             own.grant->covers == grant->covers && is_same_way(*own.grant, *grant);
    });
  };
  if (added != nullptr && std::ranges::all_of(*added, is_held)) added = nullptr;
  const Exposure left = added != nullptr ? exposure_with(*tables.plant, spec, kept, *added) : Exposure{};
  if (need.lacks_standby || added == nullptr || !left.missing.empty()) {
    // A standby that is too close is better than none, but no better than another such.
    const ledger::Roster roster(tables, version);
    const bool may_be_close =
        need.lacks_standby && (roster.kept < 2 || roster.grants[1].grade != ledger::Grade::outdated);
    planner::Plan moved = planner.plan(spec, {.release_us = need.best->grant->release_us,
                                              .may_lack = need.best->grant->without,
                                              .may_be_close = may_be_close,
                                              .explain = explain});
    if (std::holds_alternative<Grants>(moved)) return moved;
    if (Grants grants = by_example(tables, planner, version); !grants.empty()) return grants;
    if (!need.lacks_standby) {
      if (Grants grants = former_fallbacks(tables, planner, version, *need.best->grant);
          !grants.empty() && exposure_with(*tables.plant, spec, kept, grants).missing.empty()) {
        twin = need.best->id;
        return grants;
      }
      if (Grants grants = next_step(tables, planner, version, need.best->grant); !grants.empty()) return grants;
    }
    // Fallbacks that are too slow are better than none.
    if (added == nullptr || left.exposed.size() >= exposure_with(*tables.plant, spec, sound, {}).exposed.size())
      return moved;
  }
  twin = need.best->id;
  return beside;
}

}  // namespace hollowmere::repair
