#include "ledger/failures/need.h"

#include <algorithm>
#include <functional>

#include "ledger/grants/roster.h"

#include "model/protection.h"
#include "model/segment.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// It is better than none, but must not stand in the way of one that keeps the chain's survival time.
bool is_too_slow(const Tables& tables, const Version& version, const Holding& fallback) {
  const Plant& plant = *tables.plant;
  const Micros most_us = version.spec->survival_us.value_or(INT32_MAX);
  const auto twin = std::ranges::find(version.grants, fallback.twin, &Holding::id);
  if (version.gap_us <= most_us || twin == version.grants.end() || is_carrying(tables, version, fallback)) return false;
  return std::ranges::any_of(fallback.grant->covers, [&](PartIndex part) {
    return uses(plant, *twin->grant, part) && gap_us(plant, *twin->grant, *fallback.grant, part) > most_us;
  });
}

bool awaits_verdict(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::down;
}

// The verdict is final once no part that could bring the chain a path back is still in doubt.
Condition verdict_on(const Tables& tables, const Version& version, const Roster& roster) {
  // No verdict comes on a stranded grant. If it has the frames, its agents may well be running it, so it waits for
  // them.
  const Condition if_stranded = version.has_frames ? Condition::healthy : Condition::failed;
  if (!version.trouble || (*version.trouble)->reason != Reason::path_failed) {
    return std::ranges::count(roster.grants, Grade::suspect, &Ranked::grade) > 0 ? Condition::suspect : if_stranded;
  }
  const bool is_over = version.displacement && !lasts(tables, *version.displacement);
  if (is_over && roster.kept > 0 && roster.grants[0].grade == Grade::stranded && !roster.grants[0].holding->repairs)
    return if_stranded;
  // The failure that displaced it may be over, and its repair held up by another that has only just begun.
  const auto is_doubted = [&](const Ranked& ranked) {
    return any_part(*tables.plant, *ranked.holding->grant,
                    [&](PartIndex part) { return awaits_verdict(tables.health_on(*ranked.holding->grant, part)); });
  };
  if (is_over && std::ranges::any_of(roster.grants, is_doubted)) return Condition::down;
  const bool in_doubt = (version.displacement && awaits_verdict(tables.health_of(*version.displacement))) ||
                        std::ranges::any_of(roster.grants, &Ranked::awaits_verdict);
  return in_doubt ? Condition::down : Condition::failed;
}

// A fallback that avoids the degraded links of its grant, or the parts that it is to leave even without protection.
const Holding* way_off_its_parts(const Tables& tables, const Version& version, const Ranked& ranked) {
  const bool may_take_it =
      ranked.grade == Grade::degraded ? !ranked.worst_program : must_leave_unprotected(tables, *ranked.holding->grant);
  if (!may_take_it) return nullptr;
  const auto found = std::ranges::find_if(version.grants, [&](const Holding& other) {
    return other.grant->is_fallback() && other.twin == ranked.holding->id && other.phase != Phase::draining &&
           rank(tables, version, other).grade == Grade::good && tables.takes_grant(*other.grant);
  });
  return found != version.grants.end() ? &*found : nullptr;
}

Condition verdict_on(const Ranked& ranked) {
  return ranked.own_grade == Grade::suspect ? Condition::suspect
         : ranked.own_grade == Grade::down  ? Condition::down
                                            : Condition::failed;
}

Need need_of_graph(const Tables& tables, const Version& version, Need::Kind kind, const Holding* best) {
  const std::optional<Displacement>& failure = version.displacement;
  if (!failure || !version.has_frames || !lasts(tables, *failure) ||
      tables.time_us >= failure->began_us() + micros(timers::kPromise))
    return {.kind = kind, .best = best};
  return {.kind = kind, .verdict = tables.health_of(*failure).condition, .best = best, .has_lost_a_sink = true};
}

// What one spec's grants lack in order to run, and to stay where they are.
std::optional<Need> need_of_path(const Tables& tables, const Version& version, const Roster& roster) {
  const Holding* best = roster.kept > 0 ? roster.grants[0].holding : nullptr;
  if (version.has_no_place) return Need{.kind = Need::free_room, .best = best};
  if (!roster.works()) return Need{Need::path, verdict_on(tables, version, roster), best};
  const Ranked& first = roster.grants[0];
  if (first.fallback != nullptr) return Need{Need::carried, verdict_on(first), best, first.fallback};
  if (first.grade == Grade::torn) return need_of_graph(tables, version, Need::branch, best);
  if (!first.should_move()) return std::nullopt;
  return Need{.kind = first.grade == Grade::degraded ? Need::escape : Need::retreat,
              .best = best,
              .fallback = way_off_its_parts(tables, version, first)};
}

std::optional<Need> need_of_protection(const Tables& tables, const Version& version, const Roster& roster) {
  // Until a grant is down the alarm may be false, and other chains of the same failure may be unreported.
  const auto is_suspect = [&](const Holding& holding) {
    return holding.phase != Phase::draining && rank(tables, version, holding).own_grade == Grade::suspect;
  };
  const bool lacks_standby = version.spec->standby && (roster.kept < 2 || roster.grants[1].should_move());
  const bool lacks =
      lacks_standby ||
      (is_protected(version) &&
       !exposure_of(tables, version, family_of(tables, version, roster.kept_grants(), std::mem_fn(&Ranked::is_sound)))
            .missing.empty());
  if (!lacks || std::ranges::any_of(version.grants, is_suspect)) return std::nullopt;
  return Need{.kind = Need::protection, .best = roster.grants[0].holding, .lacks_standby = lacks_standby};
}

std::optional<Need> present_need(const Tables& tables, const Version& version) {
  if (version.over()) {
    return version.state == State::revoked && version.spec->readmit && version.has_frames
               ? std::optional(Need{Need::readmission})
               : std::nullopt;
  }
  if (tables.is_all_open() && version.state != State::displaced && !version.spec->standby && !version.spec->attached &&
      !version.protection_missing && !version.grants.front().grant->cuts_frames && version.without.empty() &&
      version.grants.front().flaw == Flaw::none) {
    return std::nullopt;
  }
  const Roster roster(tables, version);
  if (std::optional<Need> need = need_of_path(tables, version, roster)) return need;
  const Ranked& first = roster.grants[0];
  const Holding* best = first.holding;
  // The repair beside it is gone, and its sink comes before its protection.
  if (best->stays_until_us != 0) return need_of_graph(tables, version, Need::regrowth, best);
  if (std::optional<Need> need = need_of_protection(tables, version, roster)) return need;
  return first.lacks > 0 ? std::optional(need_of_graph(tables, version, Need::regrowth, best)) : std::nullopt;
}

// An outage comes first. Otherwise it makes no difference which version has the frames.
absl::InlinedVector<Need, 3> needs_of(const Tables& tables, const Chain& chain) {
  absl::InlinedVector<Need, 3> needs;
  for (const Version* one : chain.all_versions()) {
    if (const std::optional<Need> need = need_of_version(tables, *one)) needs.push_back(*need);
  }
  std::ranges::sort(needs, {}, [](const Need& need) {
    const bool has_frames = need.version->has_frames;
    return std::tuple(!(has_frames && need.kind <= Need::branch), need.kind, !has_frames, need.version->generation);
  });
  return needs;
}

// A repair that has brought no result over a degraded link is displaced by that very verdict. A silence that has ended
// in such a verdict is older than it.
bool is_a_try_in_vain(const Tables& tables, const Displacement& failure) {
  const Health cause = tables.health_of(failure);
  return cause.condition == Condition::degraded && cause.since_us == failure.since_us;
}

}  // namespace

std::optional<Need> need_of_version(const Tables& tables, const Version& version) {
  std::optional<Need> need = present_need(tables, version);
  if (need) need->version = &version;
  return need;
}

std::optional<Need> need_of(const Tables& tables, const Chain& chain) {
  if (!chain.versions) return need_of_version(tables, chain);
  const auto needs = needs_of(tables, chain);
  return needs.empty() ? std::nullopt : std::optional(needs.front());
}

std::vector<Need> later_needs_of(const Tables& tables, const Chain& chain) {
  if (!chain.versions) return {};
  const auto needs = needs_of(tables, chain);
  if (needs.empty()) return {};
  // Such a need ends one way or the other, and soon.
  const Need& first = needs.front();
  if ((first.kind <= Need::branch && first.version->has_frames) || first.is_last_chance()) return {};
  return {needs.begin() + 1, needs.end()};
}

std::optional<Need> need_while_stuck(const Tables& tables, const Need& need) {
  if (need.kind != Need::retreat) return std::nullopt;
  std::optional<Need> other = need_of_protection(tables, *need.version, Roster(tables, *need.version));
  if (other) other->version = need.version;
  return other;
}

bool must_leave_unprotected(const Tables& tables, const Grant& grant) {
  return tables.closed_parts > 0 && any_part(*tables.plant, grant, [&](PartIndex part) {
           return tables.health[part].mode == Mode::draining_unprotected;
         });
}

std::vector<NodeIndex> ends_to_spare(const Tables& tables, const Need& need) {
  const Spec& spec = need.spec();
  if (is_line(spec)) return {};
  if (const Holding* in_use = need.fallback != nullptr ? need.fallback : need.best;
      in_use != nullptr && need.kind != Need::path) {
    if (Remnant remnant = remnant_of(tables, *in_use); !remnant.sinks.empty()) return std::move(remnant.without);
  }
  const Ends all = ends_of(spec);
  return {all.begin(), all.end()};
}

bool may_take_degraded(const Tables& tables, const Need& need) {
  const std::optional<Displacement>& failure = need.version->displacement;
  return !need.spec().attached ||
         (failure && !is_a_try_in_vain(tables, *failure) && tables.time_us < last_try_after(*failure, need.spec()));
}

bool is_open_to(const Tables& tables, const Need& need, PartIndex part, bool last_resort) {
  const Health& health = tables.health[part];
  return health.takes_grants() ||
         (last_resort &&
          (health.is_last_resort() || (health.only_keeps_chains() && may_take_degraded(tables, need)))) ||
         (need.mends_a_graph() && health.condition <= Condition::held && uses(*tables.plant, *need.best->grant, part));
}

bool takes_a_closed_way(const Tables& tables, const Need& need, const Grant& grant, bool last_resort) {
  if (tables.bad_ways.empty()) return false;
  const bool takes_degraded = last_resort && may_take_degraded(tables, need);
  return std::ranges::any_of(segments_of(grant.hops), [&](const Segment& segment) {
    const std::optional<Way> way = way_of(*tables.plant, segment);
    const BadWay* bad = way ? find_bad_way(tables.bad_ways, undirected(*way)) : nullptr;
    return bad != nullptr && !(takes_degraded && bad->condition == Condition::degraded);
  });
}

std::vector<GrantPtr> sound_grants(const Tables& tables, const Version& version) {
  const Roster roster(tables, version);
  std::vector<GrantPtr> grants;
  for (const Holding* holding : family_of(tables, version, roster.kept_grants(), std::mem_fn(&Ranked::is_sound)))
    grants.push_back(holding->grant);
  return grants;
}

bool is_loading_unheard(const Tables& tables, const Need& need) {
  return need.kind == Need::path && need.best != nullptr && startup_of(*need.best->spec) > 0 &&
         rank(tables, *need.version, *need.best).grade == Grade::stranded;
}

bool is_lost(const Tables& tables, const Version& version, const Holding& holding) {
  const Ranked ranked = rank(tables, version, holding);
  return ranked.grade >= Grade::down ||
         (!ranked.works() && holding.phase == Phase::installing && !ranked.awaits_verdict());
}

bool gives_up(const Tables& tables, const Need& need, const Holding& holding, bool last_resort) {
  const Version& version = *need.version;
  // If the alarm is false, going back is far quicker than loading again.
  if (need.kind == Need::path && !last_resort && !holding.grant->is_fallback() && startup_of(*holding.spec) > 0 &&
      rank(tables, version, holding).awaits_verdict())
    return false;
  // A source may still be sending on an earlier version's grant.
  const bool is_in_use = holding.generation != version.generation && holding.stopped_us == kNever;
  return (last_resort && need.kind == Need::path && !is_in_use) || is_lost(tables, version, holding) ||
         (need.kind == Need::protection && !need.lacks_standby && is_too_slow(tables, version, holding));
}

bool is_forfeit(const Tables& tables, const Version& version, const Holding& holding) {
  const Grade grade = rank(tables, version, holding).grade;
  // A chain whose stages are slow to start would be out for long if it gave up its own grant for a false alarm.
  return grade == Grade::failed ||
         (grade == Grade::down && startup_of(*version.spec) == 0 && !version.over() && Roster(tables, version).works());
}

}  // namespace hollowmere::ledger
