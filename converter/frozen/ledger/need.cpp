// What a chain lacks, and which grants may be given up to find room for it.

#include <algorithm>
#include <functional>

#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/moves.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/protection.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

// It is better than none, but must not stand in the way of one that keeps the chain's survival time.
bool is_too_slow(const Tables& tables, const Chain& chain, const Holding& fallback) {
  const Plant& plant = *tables.plant;
  const Micros most_us = chain.spec->survival_us.value_or(INT32_MAX);
  const auto twin = std::ranges::find(chain.grants, fallback.twin, &Holding::id);
  if (chain.gap_us <= most_us || twin == chain.grants.end() || is_carrying(tables, chain, fallback)) return false;
  return std::ranges::any_of(fallback.grant->covers, [&](PartIndex part) {
    const bool is_bound = tables.has_rules_of(kRelease040) || is_named_by(chain.spec->protection, plant, part);
    return is_bound && uses(plant, *twin->grant, part) && gap_us(plant, *twin->grant, *fallback.grant, part) > most_us;
  });
}

bool awaits_verdict(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::down;
}

// The verdict is final once no part that could bring the chain a path back is still in doubt.
Condition verdict_on(const Tables& tables, const Chain& chain, const Roster& roster) {
  if (!chain.trouble || (*chain.trouble)->reason != Reason::path_failed) {
    // No verdict comes on a stranded grant. Its agents may well be running it, so it waits for them.
    return std::ranges::count(roster.grants, Grade::suspect, &Ranked::grade) > 0 ? Condition::suspect
                                                                                 : Condition::healthy;
  }
  const bool is_over = chain.displacement && !lasts(tables, *chain.displacement);
  if (is_over && roster.kept > 0 && roster.grants[0].grade == Grade::stranded && !roster.grants[0].holding->repairs &&
      tables.has_rules_of(kRelease040))
    return Condition::healthy;
  // The failure that displaced it may be over, and its repair held up by another that has only just begun.
  const auto is_doubted = [&](const Ranked& ranked) {
    return any_part(*tables.plant, *ranked.holding->grant,
                    [&](PartIndex part) { return awaits_verdict(tables.health[part]); });
  };
  if (is_over && tables.has_rules_of(kRelease030) && std::ranges::any_of(roster.grants, is_doubted))
    return Condition::down;
  const bool in_doubt = (chain.displacement && awaits_verdict(tables.health_of(*chain.displacement))) ||
                        std::ranges::any_of(roster.grants, &Ranked::awaits_verdict);
  return in_doubt ? Condition::down : Condition::failed;
}

// A fallback that avoids the degraded links of its grant.
const Holding* way_off_its_link(const Tables& tables, const Chain& chain, const Ranked& ranked) {
  if (ranked.grade != Grade::degraded || ranked.worst_program || !tables.has_rules_of(kRelease040)) return nullptr;
  const auto found = std::ranges::find_if(chain.grants, [&](const Holding& other) {
    return other.grant->is_fallback() && other.twin == ranked.holding->id && other.phase != Phase::draining &&
           rank(tables, chain, other).grade == Grade::good && tables.takes_grant(*other.grant);
  });
  return found != chain.grants.end() ? &*found : nullptr;
}

Condition verdict_on(const Ranked& ranked) {
  return ranked.own_grade == Grade::suspect ? Condition::suspect
         : ranked.own_grade == Grade::down  ? Condition::down
                                            : Condition::failed;
}

bool touches(const Plant& plant, PartIndex part, NodeIndex node) {
  if (!is_link_part(part)) return index_of_part(part) == node;
  const Link& link = plant.links()[index_of_part(part)];
  return link.a == node || link.b == node;
}

// Whether the first is the same failure as the second, or came before it. One failure's silences are dated apart by at
// most the agents' patience, unless they are those of one node that was dying for longer.
bool came_no_later(const Tables& tables, const Displacement& first, const Displacement& second) {
  if (first.since_us <= second.since_us + micros(timers::kMostPatience)) return true;
  const Plant& plant = *tables.plant;
  const auto is_common = [&](NodeIndex node) {
    return is_silent(tables.health[node_part(node)].condition) && touches(plant, second.cause, node);
  };
  if (!is_link_part(first.cause)) return is_common(index_of_part(first.cause));
  const Link& link = plant.links()[index_of_part(first.cause)];
  return is_common(link.a) || is_common(link.b);
}

// Whether its timed change may free some room of that grant by then. It surely does not if each stage needs as much of
// the same nodes afterwards, and has no place elsewhere.
bool may_leave_by(const Tables& tables, const Chain& chain, const Holding& holding, Micros at_us) {
  if (!chain.timed || chain.next().at.plant_us > at_us) return false;
  if (!chain.next().spec) return true;
  const Spec& next = **chain.next().spec;
  const auto needs_as_much = [](const Stage& now, const Stage& then) {
    return now.wcet_us <= then.wcet_us && now.memory_mb <= then.memory_mb && now.out_bytes <= then.out_bytes &&
           std::tie(now.on, now.needs, now.wcet_us_on, now.batch_us) ==
               std::tie(then.on, then.needs, then.wcet_us_on, then.batch_us);
  };
  if (next.period_us != holding.spec->period_us || next.bytes < holding.spec->bytes ||
      ends_of(next) != ends_of(*holding.spec) || !std::ranges::equal(holding.spec->stages, next.stages, needs_as_much))
    return true;
  const auto is_left = [&](const Hop& hop) {
    return std::ranges::count(best_upcoming(chain)->grant->hops, hop.resource, &Hop::resource) == 0;
  };
  return upcoming_works(tables, chain) && std::ranges::any_of(holding.grant->hops, is_left);
}

Need need_of_graph(const Tables& tables, const Chain& chain, Need::Kind kind, const Holding* best) {
  const std::optional<Displacement>& failure = chain.displacement;
  if (!failure || !lasts(tables, *failure) || tables.time_us >= failure->began_us() + micros(timers::kPromise))
    return {.kind = kind, .best = best};
  return {.kind = kind, .verdict = tables.health_of(*failure).condition, .best = best, .has_lost_a_sink = true};
}

// What one spec's grants lack in order to run, and to stay where they are.
std::optional<Need> need_of_path(const Tables& tables, const Chain& chain, const Roster& roster) {
  const Holding* best = roster.kept > 0 ? roster.grants[0].holding : nullptr;
  if (!roster.works()) return Need{Need::path, verdict_on(tables, chain, roster), best};
  const Ranked& first = roster.grants[0];
  if (first.fallback != nullptr) return Need{Need::carried, verdict_on(first), best, first.fallback};
  if (first.grade == Grade::torn) return need_of_graph(tables, chain, Need::branch, best);
  if (!first.should_move()) return std::nullopt;
  // While its own path is in doubt, a search that finds no place shows nothing.
  const auto is_doubted = [&](PartIndex part) { return tables.health[part].condition > Condition::held; };
  return Need{.kind = first.grade == Grade::degraded ? Need::escape : Need::retreat,
              .best = best,
              .fallback = way_off_its_link(tables, chain, first),
              .must_leave = best->flaw == Flaw::unfit && best->generation == chain.generation &&
                            !any_part(*tables.plant, *best->grant, is_doubted)};
}

// A move that is about to be made is the quickest way off a part that still works, and to new protection.
bool is_slow_move(const Chain& chain) {
  return chain.source_missing || chain.sink_missing || startup_of(*chain.spec) > 0;
}

// The spec that has the frames comes first, and then a path for the one that waits behind it.
std::optional<Need> need_in_a_move(const Tables& tables, const Chain& chain) {
  std::optional<Need> earlier = need_of_path(tables, chain, Roster(tables, chain, chain.duty->generation));
  if (earlier) earlier->generation = chain.duty->generation;
  if (earlier && earlier->kind == Need::path) return earlier;
  if (const Roster roster(tables, chain); !roster.works()) {
    if (roster.kept == 0) return Need{.verdict = Condition::failed, .is_move = true};
    // Others would have the room by the time that the move is placed. But the move's last try is not put off.
    if (earlier && earlier->has_lost_a_sink && verdict_on(roster.grants[0]) != Condition::failed) return earlier;
    return Need{.verdict = verdict_on(roster.grants[0]), .best = roster.grants[0].holding, .is_move = true};
  }
  return earlier && (earlier->kind <= Need::branch || is_slow_move(chain)) ? earlier : std::nullopt;
}

std::optional<Need> need_of_protection(const Tables& tables, const Chain& chain, const Roster& roster) {
  // Until a grant is down the alarm may be false, and other chains of the same failure may be unreported.
  const auto is_suspect = [&](const Holding& holding) {
    return holding.phase != Phase::draining && !chain.is_upcoming(holding) &&
           rank(tables, chain, holding).own_grade == Grade::suspect;
  };
  const bool lacks_standby = chain.spec->standby && (roster.kept < 2 || roster.grants[1].should_move());
  // A twin that overbooks has to go, even if the chain would be protected without it.
  const bool overbooks =
      is_protected(chain) && std::ranges::any_of(chain.grants, &Holding::overbooks) && !is_changing(chain);
  const bool lacks =
      lacks_standby || overbooks ||
      (is_protected(chain) &&
       !exposure_of(tables, chain, family_of(tables, chain, roster.kept_grants(), std::mem_fn(&Ranked::is_sound)))
            .missing.empty());
  if (!lacks || std::ranges::any_of(chain.grants, is_suspect)) return std::nullopt;
  return Need{.kind = Need::protection, .best = roster.grants[0].holding, .lacks_standby = lacks_standby};
}

std::optional<Need> present_need(const Tables& tables, const Chain& chain) {
  if (waits_behind(chain)) {
    if (std::optional<Need> need = need_in_a_move(tables, chain)) return need;
  }
  if (tables.closed_parts == 0 && chain.state != State::displaced && !chain.spec->standby && !chain.spec->attached &&
      !chain.protection_missing && !chain.grants.front().grant->cuts_frames && chain.without.empty() &&
      chain.grants.front().flaw == Flaw::none && std::ranges::none_of(chain.grants, &Holding::overbooks)) {
    return std::nullopt;
  }
  const Roster roster(tables, chain);
  if (std::optional<Need> need = need_of_path(tables, chain, roster)) return need;
  const Ranked& first = roster.grants[0];
  const Holding* best = first.holding;
  // The repair beside it is gone, and its sink comes before its protection.
  if (best->stays_until_us != 0) return need_of_graph(tables, chain, Need::regrowth, best);
  if (std::optional<Need> need = need_of_protection(tables, chain, roster)) return need;
  return first.lacks > 0 ? std::optional(need_of_graph(tables, chain, Need::regrowth, best)) : std::nullopt;
}

// The ends, the standby or the protection that the spec which has the frames lacks during a slow move.
std::optional<Need> lack_of_earlier(const Tables& tables, const Chain& chain) {
  if (!waits_behind(chain) || !is_slow_move(chain)) return std::nullopt;
  Chain earlier = as_earlier(chain);
  earlier.earlier.reset();
  earlier.protection_missing = true;  // so that it is looked for
  std::optional<Need> need = present_need(tables, earlier);
  if (!need || (need->kind != Need::protection && need->kind != Need::regrowth)) return std::nullopt;
  if (need->kind == Need::protection && need->mends_a_graph())
    need = need_of_graph(tables, earlier, Need::regrowth, need->best);
  need->best = &*std::ranges::find(chain.grants, need->best->id, &Holding::id);
  need->generation = earlier.generation;
  return need;
}

Need upcoming_need(const Tables& tables, const Chain& chain) {
  std::optional<Displacement> loss = loss_of_reservation(tables, chain);
  // As for a displaced chain, the two seconds run only while controllers work.
  const Micros known_us = chain.hindered_us - micros(timers::kMostPatience);
  if (loss && tables.time_us >= std::max(loss->since_us, known_us) + micros(timers::kPromise)) loss.reset();
  return {.kind = Need::upcoming,
          .verdict = loss ? tables.health_of(*loss).condition : Condition::healthy,
          .best = best_upcoming(chain),
          .generation = chain.next().generation,
          .has_lost_its_reservation = loss.has_value()};
}

// Apart from what its timed change needs.
std::optional<Need> need_for_now(const Tables& tables, const Chain& chain) {
  if (const SpecPtr lost = revoked_spec(chain); lost && lost->readmit) {
    // A waiting chain has the generation of its timed change, whose grants prove another spec.
    const bool is_ambiguous = chain.is_waiting() && tables.has_rules_of(kRelease040);
    return Need{.kind = Need::readmission, .generation = is_ambiguous ? UINT64_MAX : chain.generation};
  }
  const std::optional<Need> present = chain.over() || chain.is_waiting() ? std::nullopt : present_need(tables, chain);
  if (present && present->kind != Need::protection && present->kind != Need::regrowth) return present;
  // A sink that gets nothing now comes before what a spec lacks that has no frames yet.
  const std::optional<Need> earlier = lack_of_earlier(tables, chain);
  return earlier && (!present || earlier->kind == Need::regrowth) ? earlier : present;
}

}  // namespace

std::optional<Need> need_of(const Tables& tables, const Chain& chain) {
  const std::optional<Need> present = need_for_now(tables, chain);
  if (!chain.hindrance) return present;
  const Need upcoming = upcoming_need(tables, chain);
  // It has a right to others' repairs only now.
  if (upcoming.has_last_resort() && present && present->kind > Need::escape && !present->is_outage()) return upcoming;
  // An end can be away for long, and must not keep a timed change from the repair that it needs.
  if (present && (present->kind != Need::regrowth || is_hindered_by_an_end(chain))) return present;
  return upcoming;
}

std::vector<Need> later_needs_of(const Tables& tables, const Chain& chain) {
  if ((!chain.hindrance && !waits_behind(chain)) ||
      !tables.has_rules_of(chain.state == State::running ? kRelease030 : kRelease040))
    return {};
  const std::optional<Need> first = need_of(tables, chain);
  std::vector<Need> later;
  if (!first || first->kind <= Need::branch) return later;
  const auto add = [&](const std::optional<Need>& need) {
    if (need && need->generation != first->generation &&
        std::ranges::count(later, need->generation, &Need::generation) == 0)
      later.push_back(*need);
  };
  add(need_for_now(tables, chain));
  if (waits_behind(chain)) {
    add(lack_of_earlier(tables, chain));
    add(present_need(tables, chain));
  }
  if (chain.hindrance) add(upcoming_need(tables, chain));
  return later;
}

std::optional<Need> need_while_stuck(const Tables& tables, const Chain& chain, const Need& need) {
  if (need.kind != Need::retreat || need.generation != 0 || need.must_leave || !tables.has_rules_of(kRelease040))
    return std::nullopt;
  return need_of_protection(tables, chain, Roster(tables, chain));
}

const Spec& spec_for(const Chain& chain, const Need& need) {
  if (need.kind == Need::readmission) return *revoked_spec(chain);
  if (chain.is_earlier(need.generation)) return **chain.earlier;
  return need.kind == Need::upcoming ? **chain.next().spec : *chain.spec;
}

void assign(Holding& added, const Chain& chain, const Need& need) {
  if (chain.is_earlier(need.generation))
    std::tie(added.generation, added.spec) = std::pair(need.generation, *chain.earlier);
}

std::vector<PartIndex> parts_to_stay_on(const Tables& tables, const Chain& chain) {
  std::vector<PartIndex> parts = chain.displacement ? chain.displacement->kept : std::vector<PartIndex>();
  std::erase_if(
      parts, [&](PartIndex part) { return !tables.plant->has_part(part) || !tables.health[part].only_keeps_chains(); });
  return parts;
}

bool is_open_to(const Tables& tables, const Chain& chain, const Need& need, PartIndex part, bool last_resort) {
  const Health& health = tables.health[part];
  return health.takes_grants() ||
         (last_resort && (health.is_last_resort() || std::ranges::count(parts_to_stay_on(tables, chain), part) > 0)) ||
         (need.mends_a_graph() && health.condition <= Condition::held && uses(*tables.plant, *need.best->grant, part));
}

bool is_loading_unheard(const Tables& tables, const Chain& chain, const Need& need) {
  return need.kind == Need::path && need.best != nullptr && startup_of(*need.best->spec) > 0 &&
         rank(tables, chain, *need.best).grade == Grade::stranded;
}

bool is_lost(const Tables& tables, const Chain& chain, const Holding& holding) {
  const Ranked ranked = rank(tables, chain, holding);
  return ranked.grade >= Grade::down ||
         (!ranked.works() && holding.phase == Phase::installing && !ranked.awaits_verdict());
}

bool gives_up(const Tables& tables, const Chain& chain, const Need& need, const Holding& holding, bool last_resort) {
  if (need.kind == Need::upcoming) return chain.is_upcoming(holding);
  if (chain.is_earlier(holding.generation) && need.generation != holding.generation) return false;
  // A move gives its room to the spec that has the frames, rather than cost the chain its place.
  if (chain.is_earlier(need.generation) && holding.generation == chain.generation && !last_resort) return false;
  // If the alarm is false, going back is far quicker than loading again.
  if (need.kind == Need::path && !last_resort && !holding.grant->is_fallback() && startup_of(*holding.spec) > 0 &&
      tables.has_rules_of(kRelease040) && rank(tables, chain, holding).awaits_verdict())
    return false;
  // It had better go back to an old spec that works than be out while the new one starts again.
  const bool is_way_back = !chain.earlier && chain.spec->attached && chain.handover_us && chain.duty &&
                           holding.generation == chain.duty->generation && rank(tables, chain, holding).works();
  return !chain.is_upcoming(holding) && !is_way_back &&
         ((last_resort && need.kind == Need::path) || is_lost(tables, chain, holding) ||
          (need.kind == Need::protection && !need.lacks_standby && is_too_slow(tables, chain, holding)));
}

bool is_forfeit(const Tables& tables, const Chain& chain, const Holding& holding) {
  if (chain.is_upcoming(holding)) return false;
  const Grade grade = rank(tables, chain, holding).grade;
  // A chain whose stages are slow to start would be out for long if it gave up its own grant for a false alarm.
  const bool is_earlier = chain.is_earlier(holding.generation);
  return grade == Grade::failed ||
         (grade == Grade::down && startup_of(is_earlier ? **chain.earlier : *chain.spec) == 0 && !chain.over() &&
          Roster(tables, chain, is_earlier ? holding.generation : chain.generation).works());
}

bool is_provisional(const Tables& tables, const Holding& holding) {
  return holding.repairs && !holding.grant->is_fallback() && holding.phase != Phase::draining &&
         tables.time_us < holding.repairs->began_us() + micros(timers::kPromise);
}

std::optional<Displacement> loss_of_reservation(const Tables& tables, const Chain& chain) {
  if (!chain.timed || !chain.next().spec || !tables.has_rules_of(kRelease040) || upcoming_works(tables, chain))
    return std::nullopt;
  Displacement loss;
  if (const Holding* best = best_upcoming(chain)) {
    const Ranked ranked = rank(tables, chain, *best);
    std::tie(loss.cause, loss.program) = std::tie(ranked.worst_part, ranked.worst_program);
  } else if (chain.hindrance && tables.plant->has_part(*chain.hindrance)) {
    loss.cause = *chain.hindrance;
  } else {
    return std::nullopt;
  }
  loss.since_us = tables.health_of(loss).since_us;
  return lasts(tables, loss) ? std::optional(loss) : std::nullopt;
}

Right right_of(const Tables& tables, const Chain& chain, const Need& need) {
  if (need.has_lost_its_reservation) {
    // It comes after every chain of its own priority that is out now.
    const Turn turn(turn_of(**chain.next().spec).first, INT32_MAX);
    return {&chain, turn, loss_of_reservation(tables, chain), chain.next().at.plant_us};
  }
  return {&chain, need.kind == Need::upcoming ? turn_of(**chain.next().spec) : turn_of(chain), chain.displacement};
}

bool may_preempt(const Tables& tables, const Right& right, const Chain& other, const Holding& holding) {
  const Chain& chain = *right.chain;
  // A chain that has only met a false alarm, or an agent out of touch, has not been touched by any failure.
  if (!holding.repairs || !lasts(tables, *holding.repairs) || other.id() == chain.id()) return false;
  if (may_leave_by(tables, other, holding, right.from_us)) return false;
  // The failure may have spared some of its sinks, and those lose no cycle for a chain that is not about to stop.
  if (!other.spec->other_sinks.empty() && chain.state == State::running && right.from_us == 0 &&
      tables.has_rules_of(kRelease040) && std::ranges::none_of(other.grants, &Holding::stays_until_us))
    return false;
  const bool comes_first =
      tables.has_rules_of(kRelease040) ? right.turn < turn_of(other) : other.spec->priority < chain.spec->priority;
  return right.failure && comes_first && is_provisional(tables, holding) &&
         came_no_later(tables, *right.failure, *holding.repairs);
}

}  // namespace frozen::ledger
