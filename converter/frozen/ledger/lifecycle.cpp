#include "converter/frozen/ledger/lifecycle.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/ledger/turns.h"
#include "converter/frozen/model/hosts.h"
#include "converter/frozen/model/protection.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

// Nothing flows, so no new grant can start, and no old one has anything to lose.
bool is_idle(const Chain& chain) { return chain.source_missing || chain.sink_missing; }

Displacement failure_of(const Tables& tables, const Ranked& ranked) {
  const Micros since_us = tables.health_of(ranked.worst_part, ranked.worst_program).since_us;
  Displacement failure{ranked.worst_part, since_us, ranked.worst_program,
                       std::max<Micros>(0, tables.time_us - since_us - micros(timers::kMostPatience))};
  if (!tables.has_rules_of(kRelease040)) return failure;
  any_part(*tables.plant, *ranked.holding->grant, [&](PartIndex part) {
    if (part != failure.cause && tables.health[part].only_keeps_chains()) failure.kept.push_back(part);
    return false;
  });
  return failure;
}

bool has_taken_over(const Chain& chain) { return chain.duty && chain.duty->generation == chain.generation; }

bool is_in_service(const Chain& chain) { return has_taken_over(chain) && !is_idle(chain); }

Holding drained_from(Holding holding, Micros stop_us) {
  holding.phase = Phase::draining;
  holding.stop_us = stop_us;
  return holding;
}

// The better grant may lead over the same dead node, by a link that has yet to be reported. So a fallback goes on
// carrying until the chain would survive its parts without it, or until the verdict, which all those reports precede.
// A program's death is reported whole, and its node may well serve the better grant's other stages.
// The same holds for a torn graph and its twin.
bool is_still_needed(const Tables& tables, const Chain& chain, const Holding& best, const Ranked& ranked) {
  if (tables.has_rules_of(kRelease040)) {
    if (ranked.own_grade == Grade::failed) return false;
    if (ranked.grade == Grade::torn && (ranked.holding->twin == best.id || best.twin == ranked.holding->id))
      return true;
  }
  return ranked.fallback != nullptr && !ranked.worst_program &&
         std::ranges::find_first_of(ranked.fallback->grant->covers, chain.exposed) !=
             ranked.fallback->grant->covers.end();
}

// A repair that is loading stays until the outage is over, since a better grant that came later has to load for longer.
bool may_end_outage(const Roster& roster, const Ranked& ranked) {
  return ranked.works() && ranked.holding->repairs && startup_of(*ranked.holding->spec) > 0 &&
         ranked.holding->id < roster.grants[0].holding->id &&
         std::ranges::none_of(roster.grants,
                              [&](const Ranked& one) { return one.delivers() && one.lacks <= ranked.lacks; });
}

// If the best grant is taken back, the sinks that this one serves lose no cycle.
bool stands_by_a_repair(const Tables& tables, const Roster& roster, const Ranked& ranked) {
  const Holding& best = *roster.grants[0].holding;
  return ranked.holding->stays_until_us != 0 && ranked.is_sound() && is_provisional(tables, best) &&
         lasts(tables, *best.repairs);
}

// Whether a stranded fallback or twin of this grant waits for its agent. It does as long as the grant does, and while
// the grant is to take over from one whose protection works.
bool awaits_agent(const Tables& tables, const Chain& chain, const Holding& twin) {
  if (!tables.has_rules_of(kRelease040)) return false;
  const auto protects_former = [&](const Holding& other) {
    const auto former = std::ranges::find(chain.grants, other.twin, &Holding::id);
    const bool is_former =
        former != chain.grants.end() && former->id != twin.id && former->id != twin.twin && former->twin != twin.id &&
        former->phase == Phase::active &&
        (former->generation == twin.generation ? former->id < twin.id : chain.is_earlier(former->generation));
    return is_former && other.phase == Phase::active && rank(tables, chain, other).works() &&
           rank(tables, chain, *former).own_grade < Grade::degraded;
  };
  return rank(tables, chain, twin).grade == Grade::stranded || std::ranges::any_of(chain.grants, protects_former);
}

// Of the present spec, or of the earlier one.
void keep_grants(const Tables& tables, const Chain& chain, const Roster& roster, std::vector<Holding>& grants) {
  const bool is_earlier = roster.kept > 0 && chain.is_earlier(roster.grants[0].holding->generation);
  const bool is_relieved = !is_earlier && is_idle(chain) && roster.works();
  for (std::size_t index = 0; index < roster.grants.size(); ++index) {
    const Ranked& ranked = roster.grants[index];
    const Holding& holding = *ranked.holding;
    // A move that the put has cut short must not leave the earlier spec with less than it had.
    const bool is_left = is_earlier && ranked.is_sound() && ranked.active() && !holding.repairs &&
                         ranked.lacks <= roster.grants[0].lacks;
    if (index >= roster.kept && !is_left && !stands_by_a_repair(tables, roster, ranked)) {
      if (ranked.own_grade == Grade::failed && !ranked.delivers() && (roster.delivers() || is_relieved)) continue;
      const Holding& best = *roster.grants[0].holding;
      const bool is_awaited =
          !is_relieved && tables.has_rules_of(kRelease040) &&
          (may_end_outage(roster, ranked) ||
           (roster.kept == 1 && is_stranded_twin(tables, holding, best) && awaits_agent(tables, chain, best)));
      if (!ranked.active() && !ranked.awaits_verdict() && roster.works() && !is_awaited) continue;
      // A suspect grant runs on until the verdict, in case the alarm is false.
      if (ranked.delivers() && ranked.own_grade != Grade::suspect &&
          !is_still_needed(tables, chain, *roster.grants[0].holding, ranked) && (roster.complete() || is_relieved)) {
        // The kept grant may have another phase, so they overlap by whole periods.
        const Micros started = std::max(
            {tables.time_us, roster.grants[0].holding->start_us, roster.grants[roster.kept - 1].holding->start_us});
        grants.push_back(drained_from(holding, started + 2 * Cycles(*holding.grant).length_us() +
                                                   notice_of_phase(tables, holding, *roster.grants[0].holding)));
        continue;
      }
    }
    grants.push_back(holding);
  }
}

// A sink that is only behind may catch up, and a new spec must then have the old one to go back to.
bool lacks_an_end(const Tables& tables, const Spec& spec) {
  const AttachedPrograms& programs = *tables.programs;
  const auto has_gone = [&](NodeIndex sink) {
    const AttachedProgram* program = programs.find(sink, ProgramRole::sink, key_of_name(spec.id));
    return program == nullptr || program->ailment != Ailment::hangs || !tables.has_rules_of(kRelease040);
  };
  return programs.lacks(spec, ProgramRole::source) ||
         (programs.lacks(spec, ProgramRole::sink) &&
          std::ranges::any_of(programs.ends_without(spec, ProgramRole::sink), has_gone));
}

bool is_left_idle(const Tables& tables, const Chain& chain, const Holding& holding) {
  return holding.generation != chain.generation && lacks_an_end(tables, *holding.spec) &&
         !awaits_ends_beside_old_spec(tables, chain);
}

// Both specs have the same ends, and stand still for lack of one. When that comes back it must find the new spec.
bool is_idle_either_way(const Tables& tables, const Chain& chain) {
  if (!awaits_ends_beside_old_spec(tables, chain) || !lacks_an_end(tables, *chain.spec)) return false;
  const Spec& old = *Roster(tables, chain, chain.duty->generation).grants.front().holding->spec;
  return std::ranges::is_permutation(sources_of(old), sources_of(*chain.spec), {}, &Source::node, &Source::node) &&
         std::ranges::is_permutation(sinks_of(old), sinks_of(*chain.spec), {}, &Sink::node, &Sink::node);
}

// The spec outlasts its grants, so that it can get new ones.
void note_earlier(const Tables& tables, Chain& chain) {
  if (!tables.has_rules_of(kRelease040) || !chain.duty || has_taken_over(chain)) {
    chain.dormant.reset();
    return chain.earlier.reset();
  }
  for (const Holding& holding : chain.grants) {
    if (holding.generation == chain.duty->generation && holding.phase == Phase::active) chain.earlier = holding.spec;
  }
  if (chain.earlier && lacks_an_end(tables, **chain.earlier) && !awaits_ends_beside_old_spec(tables, chain))
    chain.dormant = std::exchange(chain.earlier, std::nullopt);
  if (chain.earlier) chain.dormant.reset();
}

void keep_leaving_grants(const Tables& tables, const Chain& chain, std::vector<Holding>& grants) {
  for (const Holding& holding : chain.grants) {
    // One that was still in line has released nothing.
    if (holding.grant->is_fallback() || holding.tenure == Tenure::in_line) continue;
    if (holding.phase == Phase::draining) {
      if (drained_at(holding) > tables.time_us) grants.push_back(holding);
    } else if (chain.is_earlier(holding.generation)) {
      continue;
    } else if (holding.phase == Phase::active && (chain.over() || is_left_idle(tables, chain, holding))) {
      grants.push_back(drained_from(holding, tables.time_us));
    } else if (holding.phase == Phase::active && holding.generation != chain.generation &&
               rank(tables, chain, holding).grade != Grade::failed) {
      grants.push_back(has_taken_over(chain) ? drained_from(holding, chain.duty->from_us) : holding);
    }
  }
}

// Whether better fallbacks of the same grant, which are ready, cover all that this one does.
bool is_replaced(const Tables& tables, const Chain& chain, const Ranked& fallback) {
  const auto twin = std::ranges::find(chain.grants, fallback.holding->twin, &Holding::id);
  // One that is too slow for the survival time replaces only those that have to go.
  const bool minds_time = chain.spec->survival_us && fallback.is_sound() && tables.has_rules_of(kRelease030);
  const auto helps = [&](const Holding& one, PartIndex part) {
    if (twin == chain.grants.end()) return true;
    return stands_in(*tables.plant, *twin->grant, *one.grant, part) &&
           (!minds_time || std::ranges::count(exposure_of(tables, chain, {&*twin, &one}).missing, part) == 0);
  };
  const auto is_covered = [&](PartIndex part) {
    return std::ranges::any_of(chain.grants, [&](const Holding& other) {
      return other.id > fallback.holding->id && other.twin == fallback.holding->twin && other.phase == Phase::active &&
             std::ranges::binary_search(other.grant->covers, part) &&
             rank(tables, chain, other).grade <= fallback.grade &&
             (helps(other, part) || !helps(*fallback.holding, part));
    });
  };
  return std::ranges::all_of(fallback.holding->grant->covers, is_covered) &&
         !is_carrying(tables, chain, *fallback.holding);
}

// A fallback stays, drains and goes with the grant that it belongs to.
void keep_fallbacks(const Tables& tables, const Chain& chain, std::vector<Holding>& grants) {
  for (const Holding& holding : chain.grants) {
    if (!holding.grant->is_fallback()) continue;
    // An edit that gives up protection must not stop a chain that runs on its fallback.
    if (holding.spec->protection == Protection::none &&
        !(tables.has_rules_of(kRelease030) && is_carrying(tables, chain, holding)))
      continue;
    const auto twin = std::ranges::find(grants, holding.twin, &Holding::id);
    const Ranked ranked = rank(tables, chain, holding);
    if (twin == grants.end()) continue;
    if (ranked.grade > Grade::stranded || (ranked.grade == Grade::stranded && !awaits_agent(tables, chain, *twin)))
      continue;
    // A newer spec supersedes what has not started, and may have taken its room.
    if (holding.phase == Phase::installing && holding.generation != chain.generation &&
        !chain.is_earlier(holding.generation))
      continue;
    if (twin->phase != Phase::draining && holding.phase == Phase::draining) {
      if (drained_at(holding) > tables.time_us) grants.push_back(holding);
    } else if (twin->phase != Phase::draining) {
      if (!is_replaced(tables, chain, ranked)) {
        grants.push_back(holding);
      } else if (holding.phase == Phase::active && tables.has_rules_of(kRelease030)) {
        // It may be carrying already, around a failure that has yet to be reported.
        grants.push_back(drained_from(holding, tables.time_us + Cycles(*holding.grant).length_us()));
      }
    } else if (holding.phase != Phase::installing) {
      grants.push_back(drained_from(holding, twin->stop_us));
    }
  }
}

// Adds what one spec's grants leave open. Unless they are `in_service`, it is what they are going to.
void add_exposure(const Tables& tables, const Roster& roster, bool in_service, Chain& chain) {
  const auto expose = [&](const std::vector<PartIndex>& parts) {
    std::vector<PartIndex> all;
    std::ranges::set_union(chain.exposed, parts, std::back_inserter(all));
    chain.exposed = std::move(all);
  };
  // While a running chain waits for a better grant to start, what counts is those that carry it.
  auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  // They also stay until its fallbacks and its standby have started.
  const auto former = std::find_if(roster.grants.begin() + roster.kept, roster.grants.end(), [&](const Ranked& one) {
    return one.delivers() && one.grade < Grade::carried && one.lacks == roster.grants[0].lacks;
  });
  if (former != roster.grants.end() && !roster.complete() && tables.has_rules_of(kRelease030)) carrier = former;
  const bool is_moving = in_service && carrier != roster.grants.end() && carrier != roster.grants.begin();
  const std::span<const Ranked> grants = is_moving ? std::span(carrier, roster.grants.end()) : roster.kept_grants();
  if (!roster.works() || grants[0].fallback != nullptr) {
    // Whatever carries it now has nothing behind it.
    chain.protection_missing = true;
    if (roster.works()) expose(parts_on(*tables.plant, *grants[0].fallback->grant));
    return;
  }
  const auto counts = [&](const Ranked& ranked) {
    const bool is_coming = ranked.holding->phase == Phase::installing || !tables.has_rules_of(kRelease040);
    return ranked.works() && (ranked.active() || (!in_service && is_coming));
  };
  const Exposure exposure = exposure_of(tables, chain, family_of(tables, chain, grants, counts));
  expose(exposure.exposed);
  chain.gap_us = std::max(chain.gap_us, exposure.gap_us);
  chain.protection_missing |= !exposure.missing.empty();
}

// While an earlier spec carries the chain, its status promises only what the grants of both keep.
void note_exposure(const Tables& tables, const Roster& roster, Chain& chain) {
  if (!is_protected(chain)) return;
  add_exposure(tables, roster, is_in_service(chain), chain);
  if (!chain.duty || has_taken_over(chain) || is_idle(chain) || !tables.has_rules_of(kRelease030)) return;
  if (const Roster earlier(tables, chain, chain.duty->generation); earlier.delivers())
    add_exposure(tables, earlier, true, chain);
}

bool is_still_the_cause(const Tables& tables, const Chain& chain, const Ranked& best) {
  if (!chain.displacement || !lasts(tables, *chain.displacement)) return false;
  // A repair that dies before it has run does not start the two seconds again.
  const bool is_running_out = chain.trouble && tables.has_rules_of(kRelease040) &&
                              tables.time_us < chain.displacement->began_us() + micros(timers::kPromise);
  return is_running_out || best.grade == Grade::stranded ||
         uses(*tables.plant, *best.holding->grant, chain.displacement->cause);
}

// The draining grants of one spec, and their fallbacks.
std::vector<const Holding*> draining_family(const Chain& chain, Revision generation) {
  std::vector<const Holding*> family;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining && holding.generation == generation &&
        (!family.empty() || !holding.grant->is_fallback()))
      family.push_back(&holding);
  }
  return family;
}

// The loss of a part that they are not protected against costs all the frames that they have left.
void add_exposure_of_draining(const Tables& tables, std::vector<const Holding*> family, Chain& chain) {
  const Holding& old = *family.front();
  // A twin that stays has the same frames.
  for (const Holding& twin : chain.grants) {
    const bool is_twin = twin.twin == old.id || old.twin == twin.id || (old.twin != 0 && old.twin == twin.twin);
    if (!is_twin || twin.phase != Phase::active || twin.grant->is_fallback()) continue;
    const Ranked ranked = rank(tables, chain, twin);
    const auto is_ready = [](const Ranked& fallback) { return fallback.works() && fallback.active(); };
    if (ranked.delivers())
      std::ranges::copy(family_of(tables, chain, std::span(&ranked, 1), is_ready), std::back_inserter(family));
  }
  const Exposure exposure = exposure_of(tables, chain, family);
  chain.gap_us = std::max(chain.gap_us, exposure.gap_us);
  bool loses_the_rest = false;
  for (const PartIndex part : exposure.exposed) {
    if (std::ranges::binary_search(chain.exposed, part)) continue;
    if (is_named_by(chain.spec->protection, *tables.plant, part) || std::ranges::count(exposure.missing, part) > 0) {
      loses_the_rest = true;
    } else {
      chain.exposed.insert(std::ranges::lower_bound(chain.exposed, part), part);
    }
  }
  const Micros period_us = Cycles(*old.spec).length_us();
  const Micros rest_us = std::max<Micros>(0, old.stop_us - tables.time_us) + latest_deadline_us(*old.spec);
  if (loses_the_rest) chain.gap_us += ceil_div(rest_us, period_us) * period_us;
  chain.protection_missing |= chain.gap_us > chain.spec->survival_us.value_or(INT32_MAX);
}

// The frames that left before a move are on the old grants, which may have a longer gap.
void note_gap_of_draining(const Tables& tables, Chain& chain) {
  if (!is_protected(chain) || !tables.has_rules_of(kRelease030)) return;
  if (tables.has_rules_of(kRelease040)) {
    for (const Holding& holding : chain.grants) {
      if (holding.phase != Phase::draining || chain.over() || chain.is_waiting()) continue;
      const std::vector<const Holding*> family = draining_family(chain, holding.generation);
      if (!family.empty() && family.front() == &holding && rank(tables, chain, holding).works())
        add_exposure_of_draining(tables, family, chain);
    }
    return;
  }
  if (chain.protection_missing) return;
  const std::vector<const Holding*> family = draining_family(chain, chain.generation);
  if (!family.empty() && !chain.over())
    chain.gap_us = std::max(chain.gap_us, exposure_of(tables, chain, family).gap_us);
  chain.protection_missing = !family.empty() && chain.gap_us > chain.spec->survival_us.value_or(INT32_MAX);
}

// Once a displaced chain has seen its path fail, that stays its reason: the two seconds do not start again.
void explain_displacement(const Tables& tables, const Roster& roster, Chain& chain) {
  if (!chain.trouble) chain.displacement.reset();
  if (roster.grants.empty()) {
    if (!chain.trouble) chain.trouble = make_refusal(Reason::path_failed, "its path is lost");
    return;
  }
  if (const Ranked& best = roster.grants[0]; !best.works() && !is_still_the_cause(tables, chain, best))
    chain.displacement = failure_of(tables, best);
  const Ranked& worst = *std::ranges::max_element(roster.grants, {}, &Ranked::grade);
  const Reason reason = worst.grade >= Grade::down ? Reason::path_failed : Reason::path_suspect;
  if (chain.trouble && ((*chain.trouble)->reason == reason || reason == Reason::path_suspect)) return;
  Refusal trouble{.reason = reason, .part = worst.worst_part};
  const char* fate = worst.worst_program ? "has gone" : reason == Reason::path_failed ? "has failed" : "is not heard";
  trouble.message =
      fmt::format("{} on its path {}", describe(*tables.plant, *chain.spec, failure_of(tables, worst)), fate);
  chain.trouble = std::make_shared<const Refusal>(std::move(trouble));
}

// A source that had stopped for a trial, and lost touch by the time that this was taken back, may still be waiting.
bool awaits_its_source(const Tables& tables, const Chain& chain, const Holding& holding) {
  return chain.failed_change && holding.from_us != 0 && tables.has_rules_of(kRelease040) &&
         std::ranges::any_of(sources_of(*chain.spec), [&](const Source& source) {
           const Health& health = tables.health[node_part(source.node)];
           return is_out_of_touch(health.condition) &&
                  health.since_us <= holding.from_us + micros(timers::kLease + timers::kOverdueAfter);
         });
}

// The roster is that of the spec which has the frames.
State state_of(const Tables& tables, const Chain& chain, const Roster& roster) {
  if (!roster.works()) return State::displaced;
  if (waits_behind(chain)) return roster.delivers() ? State::admitted : State::displaced;
  // Its earlier spec has found no place, so nothing flows until this one does.
  if (chain.state == State::displaced && chain.duty && !has_taken_over(chain) && !chain.earlier && !is_idle(chain) &&
      tables.has_rules_of(kRelease040))
    return State::displaced;
  if (!is_in_service(chain)) return State::admitted;
  if (roster.delivers())
    return awaits_its_source(tables, chain, *roster.grants[0].holding) ? State::admitted : State::running;
  // An attached chain may have been given this grant while it was idle.
  return chain.spec->attached && chain.state == State::admitted ? State::admitted : State::displaced;
}

// A link is in doubt, and the controllers have lost the witnesses who would say how that ends.
bool is_doubt_unheard(const Tables& tables, PartIndex part) {
  const Condition condition = tables.health[part].condition;
  if (!is_link_part(part) || !is_silent(condition) || condition == Condition::failed) return false;
  const Link& link = tables.plant->links()[index_of_part(part)];
  const Condition a = tables.health[node_part(link.a)].condition;
  const Condition b = tables.health[node_part(link.b)].condition;
  return is_out_of_touch(std::min(a, b)) && (is_out_of_touch(std::max(a, b)) || is_silent(std::max(a, b)));
}

void note_health(const Tables& tables, const Roster& roster, Chain& chain) {
  if (roster.grants.empty()) return;
  // It suffers from the link, or lacks its ends, for as long as no better grant runs.
  const auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  const Ranked& best = carrier != roster.grants.end() ? *carrier : roster.grants[0];
  chain.without = ends_lacking(tables, best);
  if (tables.closed_parts == 0) return;
  if (best.grade == Grade::degraded && !best.worst_program) chain.degraded = index_of_part(best.worst_part);
  const Holding& in_use = best.fallback != nullptr ? *best.fallback : *best.holding;
  chain.unheard = !any_part(*tables.plant, *in_use.grant, [&](PartIndex part) {
    return !is_link_part(part) && tables.health[part].condition != Condition::unheard;
  });
  if (chain.state == State::displaced && tables.has_rules_of(kRelease040))
    chain.unheard |=
        any_part(*tables.plant, *in_use.grant, [&](PartIndex part) { return is_doubt_unheard(tables, part); });
}

// A graph that runs on remembers the failure that has cost it a sink.
void explain_lost_sink(const Tables& tables, const Roster& roster, Chain& chain) {
  const auto is_served = [&](const Sink& sink) { return std::ranges::count(chain.without, sink.node) == 0; };
  if (chain.without.empty() || std::ranges::all_of(sinks_of(*roster.grants[0].holding->spec), is_served))
    return chain.displacement.reset();
  // What stood by a repair ranks before it once that is torn too.
  const auto torn = std::ranges::find(roster.grants, Grade::torn, &Ranked::grade);
  const bool is_stand_in = roster.grants[0].holding->stays_until_us != 0 && torn != roster.grants.end();
  const Ranked& best = is_stand_in && !chain.displacement ? *torn : roster.grants[0];
  if (best.grade == Grade::torn && !is_still_the_cause(tables, chain, best))
    chain.displacement = failure_of(tables, best);
}

// A false alarm may have hidden a real failure on the same path, which the chain's repairs then belong to.
void correct_causes(const Tables& tables, const Roster& roster, std::vector<Holding>& grants) {
  if (roster.grants.empty()) return;
  const Ranked& worst = roster.grants.back();
  if (worst.works() || !lasts(tables, failure_of(tables, worst))) return;
  for (Holding& holding : grants) {
    // One that ran well before that failure took no room from its victims.
    const bool is_older = holding.phase == Phase::active && tables.has_rules_of(kRelease030) &&
                          holding.start_us + micros(timers::kMostPatience) < failure_of(tables, worst).since_us;
    if (holding.repairs && holding.id > worst.holding->id && !lasts(tables, *holding.repairs) && !is_older)
      holding.repairs = failure_of(tables, worst);
  }
}

bool stays(const Holding& holding) { return holding.phase != Phase::draining; }

std::vector<GrantPtr> staying_grants(const Chain& chain) {
  std::vector<GrantPtr> grants;
  for (const Holding& holding : chain.grants) {
    if (stays(holding)) grants.push_back(holding.grant);
  }
  return grants;
}

Micros first_due(const Chain& chain, const Holding& holding, Micros now) {
  const Cycles cycles(*chain.spec);
  return cycles.first_release(cycles.phase_of(holding.start_us),
                              chain.due_us != 0 ? chain.due_us : std::max(now, holding.start_us));
}

// A timed change stops the old spec before the new one's first release, so the duty ends then.
bool is_overtaken(const Tables& tables, const Chain& chain, const Holding& holding) {
  return chain.timed && chain.duty && tables.has_rules_of(kRelease030) &&
         first_due(chain, holding, tables.time_us) >= chain.next().at.plant_us;
}

bool lacks_its_standby(const Chain& chain, const Roster& roster) {
  return chain.spec->standby && (roster.kept < 2 || roster.grants[1].holding->flaw != Flaw::none ||
                                 (is_in_service(chain) && !roster.complete()));
}

// A second copy or a fallback leaves a part that is being drained once the chain is protected without it.
void shed_evacuated_spares(const Tables& tables, Chain& chain) {
  if (tables.closed_parts == 0 || !is_protected(chain) || !tables.has_rules_of(kRelease040)) return;
  const Roster roster(tables, chain);
  const auto counts = [&](const Ranked& one) {
    return one.is_sound() && (one.active() || (one.holding->phase == Phase::installing && is_idle(chain)));
  };
  if (roster.kept == 0 || !counts(roster.grants[0])) return;
  std::vector<const Holding*> family;
  std::vector<GrantId> spares;
  for (const Holding& holding : chain.grants) {
    const bool is_copy = roster.kept > 1 && roster.grants[1].holding == &holding && !chain.spec->standby;
    if (!stays(holding) || !(is_copy || holding.grant->is_fallback()) || holding.superseded ||
        rank(tables, chain, holding).grade != Grade::evacuated)
      continue;
    if (family.empty()) family = family_of(tables, chain, roster.kept_grants(), counts);
    if (is_copy || std::ranges::count(family, holding.twin, &Holding::id) > 0) spares.push_back(holding.id);
  }
  if (spares.empty() || !exposure_of(tables, chain, family).missing.empty()) return;
  const auto is_spare = [&](const Holding& holding) { return std::ranges::count(spares, holding.id) > 0; };
  std::erase_if(chain.grants, [&](const Holding& one) { return is_spare(one) && one.phase == Phase::installing; });
  for (Holding& holding : chain.grants) {
    const Micros overlap_us = (holding.grant->is_fallback() ? 1 : 2) * Cycles(*holding.grant).length_us();
    if (is_spare(holding)) holding = drained_from(holding, tables.time_us + overlap_us);
  }
}

// The chain is without its upcoming grants.
void settle_present(const Tables& tables, Chain& chain) {
  // If the grants that it was moving to are lost, it stays.
  if (std::ranges::any_of(chain.grants, &Holding::superseded)) {
    const Roster roster(tables, chain);
    if (roster.kept > 0 && roster.grants[0].holding->superseded) {
      for (Holding& holding : chain.grants) holding.superseded = false;
    }
  }
  std::vector<Holding> grants;
  grants.reserve(chain.grants.size());
  chain.degraded.reset();
  chain.without.clear();
  const bool was_protected = !std::exchange(chain.protection_missing, false);
  chain.unheard = false;
  chain.source_missing = !chain.over() && tables.programs->lacks(*chain.spec, ProgramRole::source);
  chain.sink_missing = !chain.over() && tables.programs->lacks(*chain.spec, ProgramRole::sink);
  chain.exposed.clear();
  chain.gap_us = 0;
  if (chain.over()) {
    chain.duty.reset();
    chain.earlier.reset();
    chain.dormant.reset();
    chain.handover_us.reset();
    chain.displacement.reset();
    chain.standby_missing = false;
  } else if (!chain.is_waiting()) {
    shed_evacuated_spares(tables, chain);
    const Roster roster(tables, chain);
    if (!has_taken_over(chain) && roster.complete()) {
      if (!chain.handover_us && !is_overtaken(tables, chain, *roster.grants[0].holding))
        take_over(chain, *roster.grants[0].holding, tables.time_us);
      // A source has its turns also while there is no sink, unless that would stop an old spec that has one, or
      // spend a trial that a changeover depends on.
      const bool can_begin = !chain.source_missing &&
                             (!chain.sink_missing || !(chain.duty || is_tried_for_others(tables.ways_back, chain)));
      if (chain.handover_us == 0 && (can_begin || is_idle_either_way(tables, chain))) begin_trial(tables, chain);
    }
    note_earlier(tables, chain);
    const std::optional<Roster> earlier =
        chain.earlier ? std::make_optional<Roster>(tables, chain, chain.duty->generation) : std::nullopt;
    // A spec that holds no grant at all is not admitted.
    const bool tells_of_earlier = earlier && waits_behind(chain) && (roster.kept > 0 || !earlier->delivers());
    const Roster& carrying = tells_of_earlier ? *earlier : roster;
    chain.state = state_of(tables, chain, carrying);
    note_health(tables, carrying, chain);
    if (chain.state == State::displaced) {
      explain_displacement(tables, carrying, chain);
    } else {
      chain.trouble.reset();
      explain_lost_sink(tables, carrying, chain);
    }
    note_exposure(tables, roster, chain);
    if (was_protected && chain.protection_missing) chain.former_grants = staying_grants(chain);
    chain.standby_missing = lacks_its_standby(chain, roster);
    keep_grants(tables, chain, roster, grants);
    correct_causes(tables, carrying, grants);
  }
  if (!chain.protection_missing) chain.former_grants.clear();
  keep_leaving_grants(tables, chain, grants);
  if (chain.earlier) keep_grants(tables, chain, Roster(tables, chain, chain.duty->generation), grants);
  keep_fallbacks(tables, chain, grants);
  if (!std::ranges::is_partitioned(grants, stays)) std::ranges::stable_partition(grants, stays);
  const bool has_shed =
      grants.size() < chain.grants.size() && (std::ranges::any_of(chain.grants, &Grant::is_fallback, &Holding::grant) ||
                                              (has_twin(*chain.spec) && tables.has_rules_of(kRelease040)));
  chain.grants = std::move(grants);
  note_gap_of_draining(tables, chain);
  // A fallback or a twin that it has let go may have held up a hand-over, or have counted as protection.
  if (has_shed) settle_present(tables, chain);
}

// A put of the very spec has done what the timed change was going to do, once it can no longer be taken back.
bool is_forestalled(const Tables& tables, const Chain& chain) {
  const Revision put = std::max(chain.generation, chain.failed_change ? 0 : chain.spec_revision);
  return chain.timed && chain.next().spec && put > chain.next().generation && !chain.earlier && !chain.dormant &&
         !chain.is_waiting() && !chain.over() && tables.has_rules_of(kRelease040) && **chain.next().spec == *chain.spec;
}

bool has_switched(const Chain& before, const Chain& after) {
  return before.timed && before.next().at.plant_us <= after.changed_us;
}

// The instant at which the grants of the old duty were told to stop, if that is what ends it.
Micros instant_passed(const Chain& before, const Chain& after) {
  if (is_on_trial(before) && after.duty && after.generation == before.generation) return after.due_us;
  const Micros tried_us = is_on_trial(before) && !before.awaits_source ? *before.handover_us : kNever;
  return std::min(tried_us <= after.changed_us ? tried_us : kNever,
                  has_switched(before, after) ? timed_instant(before) : kNever);
}

// The first release that the instant keeps from the old duty's grants. In a move they may have several phases.
Micros first_withheld(const Chain& chain, Micros at_us) {
  const bool weighs_all = !chain.timed || chain.next().is_aligned;  // as from kRelease030
  Micros first_us = kNever;
  for (const Holding& holding : chain.grants) {
    if (holding.generation != chain.duty->generation) continue;
    const Micros release_us = Cycles(*chain.duty).first_release(holding.grant->release_us, at_us);
    if (holding.phase == Phase::active && !weighs_all) return release_us;
    if (holding.phase == Phase::active || (weighs_all && release_us < holding.stop_us))
      first_us = std::min(first_us, release_us);
  }
  return first_us != kNever ? first_us : at_us;
}

}  // namespace

void undergo(Chain& chain, LifeEvent event, RefusalPtr why) {
  switch (event) {
    case LifeEvent::admit:
      // One that has to wait for its time keeps the reason for which it was revoked.
      chain.state = State::admitted;
      return;
    case LifeEvent::displace:
      chain.state = State::displaced;
      chain.trouble = std::move(why);
      return;
    case LifeEvent::revoke:
      chain.state = State::revoked;
      chain.trouble = std::move(why);
      chain.grants.clear();
      return;
    case LifeEvent::retire:
      drop_timed(chain);
      [[fallthrough]];
    case LifeEvent::interrupt:
      chain.state = State::retired;
      chain.trouble.reset();
      return;
  }
}

std::string program_of(const Spec& spec, const Displacement& failure) {
  const auto stage = std::ranges::find(spec.stages, failure.program,
                                       [](const Stage& one) { return std::optional(key_of_name(one.program)); });
  return stage == spec.stages.end() ? "" : stage->program;
}

std::string describe(const Plant& plant, const Spec& spec, const Displacement& failure) {
  const std::string program = program_of(spec, failure);
  return fmt::format("{}{} {}", program.empty() ? "" : fmt::format("the program {} of ", program),
                     is_link_part(failure.cause) ? "link" : "node", plant.part_id(failure.cause));
}

bool is_carrying(const Tables& tables, const Chain& chain, const Holding& fallback) {
  const auto twin = std::ranges::find(chain.grants, fallback.twin, &Holding::id);
  return twin != chain.grants.end() && trigger_of(tables, *twin, fallback) != Trigger::none;
}

// The duty passes to the new spec at its next release. The old source cannot have heard of that earlier, so it has
// released everything before then, and no period is left without a frame. After a handover or a timed change the old
// grants have stopped at one instant, so the new spec is due from then, however late the ledger hears of it.
void take_over(Chain& chain, const Holding& holding, Micros now) {
  const Spec& spec = *chain.spec;
  chain.duty = {chain.generation, spec.sink, spec.period_us, spec.deadline_us, first_due(chain, holding, now),
                spec.rate};
  if (!has_graph_form(spec)) return;
  const Sinks sinks = sinks_of(spec);
  chain.duty->sinks.assign(sinks.begin(), sinks.end());
  chain.duty->deadline_us = sinks.front().deadline_us;
}

void settle(const Tables& tables, Chain& chain) {
  for (Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining || expiry_of(holding) > tables.time_us) continue;
    if (std::exchange(holding.stays_until_us, 0) != 0 && expiry_of(holding) > tables.time_us) continue;
    holding.repairs->kept.clear();
    if (chain.displacement) chain.displacement->kept.clear();
  }
  if (!std::exchange(chain.hindrance, hindrance_of(tables, chain)) && tables.has_rules_of(kRelease040))
    chain.hindered_us = chain.hindrance ? tables.time_us : 0;
  std::vector<Holding> upcoming;
  if (chain.timed) {
    const auto is_upcoming = [&](const Holding& holding) { return chain.is_upcoming(holding); };
    std::ranges::copy_if(chain.grants, std::back_inserter(upcoming), is_upcoming);
    std::erase_if(chain.grants, is_upcoming);
  }
  settle_present(tables, chain);
  if (is_forestalled(tables, chain)) {
    drop_timed(chain);
    chain.hindrance.reset();
    upcoming.clear();
  }
  mark_instants(tables, chain);
  mark_yielding_grants(tables, chain);
  for (Holding& holding : upcoming) holding.from_us = timed_instant(chain);
  chain.grants.insert(std::ranges::partition_point(chain.grants, stays), upcoming.begin(), upcoming.end());
  if (chain.is_waiting()) {
    const Roster roster(tables, chain);
    note_exposure(tables, roster, chain);
    if (tables.has_rules_of(kRelease040)) chain.standby_missing = !chain.over() && lacks_its_standby(chain, roster);
  }
  if (tables.has_rules_of(kRelease040)) expose_hosts(*tables.plant, chain);
}

Micros end_of_duty(const Chain& before, const Chain& after) {
  // A chain that was retired without draining gave up the instances that were on their way.
  const bool is_cut_short =
      after.state == State::retired && !has_switched(before, after) &&
      std::ranges::none_of(after.grants, [&](const Holding& holding) {
        return holding.generation == before.duty->generation && holding.stop_us >= after.changed_us;
      });
  const Micros kept_us =
      is_cut_short ? after.changed_us - std::ranges::max(duties_of(*before.duty), {}, &Duty::deadline_us).deadline_us
                   : kNever;
  if (const Micros at_us = instant_passed(before, after); at_us != kNever) {
    // The period of the last frame is due whole.
    return std::min(kept_us, first_withheld(before, at_us));
  }
  if (after.duty) {
    const Micros from_us = after.duty->from_us;
    const Cycles cycles(*before.duty);
    for (const Holding& old : after.grants) {
      if (old.generation != before.duty->generation || old.stop_us != from_us || old.start_us >= from_us) continue;
      // A move to an earlier phase cuts the last period short, though its frame has left and no new one stands for it.
      const Micros last_us = cycles.after(old.start_us, cycles.between(old.start_us, from_us - 1));
      if (cycles.containing(last_us) < cycles.containing(from_us)) return cycles.after(last_us, 1);
    }
    return from_us;
  }
  return std::min(kept_us, after.changed_us);
}

bool is_consistent(const Chain& chain) {
  const auto has_grant = [&](Phase phase) { return std::ranges::count(chain.grants, phase, &Holding::phase) > 0; };
  switch (chain.state) {
    case State::admitted:
      return (!chain.trouble || chain.is_waiting()) && (has_grant(Phase::installing) || has_grant(Phase::active));
    case State::running:
      return !chain.trouble && has_grant(Phase::active) && has_taken_over(chain);
    case State::displaced:
      return chain.trouble.has_value();
    case State::revoked:
      return chain.trouble && chain.grants.empty() && !chain.duty;
    case State::retired:
      return !chain.duty && std::ranges::all_of(chain.grants, [&](const Holding& holding) {
        return holding.phase == Phase::draining || chain.is_upcoming(holding);
      });
  }
  return false;
}

bool same_status(const Chain& a, const Chain& b) {
  const auto look = [](const Holding& holding) {
    return std::tie(holding.id, holding.phase, holding.repairs, holding.avoidable, holding.overbooks, holding.flaw,
                    holding.yields_turn, holding.stays_until_us, holding.former_ends);
  };
  return a.state == b.state && a.standby_missing == b.standby_missing && a.trouble == b.trouble && a.duty == b.duty &&
         a.displacement == b.displacement && a.degraded == b.degraded && a.unheard == b.unheard && a.timed == b.timed &&
         a.handover_us == b.handover_us && a.awaits_source == b.awaits_source && a.hindrance == b.hindrance &&
         a.exposed == b.exposed && a.gap_us == b.gap_us && a.protection_missing == b.protection_missing &&
         a.source_missing == b.source_missing && a.sink_missing == b.sink_missing && a.without == b.without &&
         a.earlier.has_value() == b.earlier.has_value() && a.dormant.has_value() == b.dormant.has_value() &&
         std::ranges::equal(a.grants, b.grants, {}, look, look);
}

}  // namespace frozen::ledger
