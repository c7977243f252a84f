#include "ledger/grants/lifecycle.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/sorted.h"
#include "ledger/changes/checks.h"
#include "ledger/failures/exposure.h"
#include "ledger/failures/failing.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/home.h"
#include "ledger/failures/need.h"
#include "ledger/failures/programs.h"
#include "ledger/grants/host_handover.h"
#include "ledger/grants/roster.h"
#include "ledger/grants/turns.h"
#include "model/hosts.h"
#include "model/protection.h"
#include "model/timers.h"
#include "model/zones.h"

namespace hollowmere::ledger {
namespace {

Displacement failure_of(const Tables& tables, const Ranked& ranked) {
  const Micros since_us = ranked.worst_program ? tables.health_of(ranked.worst_part, ranked.worst_program).since_us
                                               : tables.health_on(*ranked.holding->grant, ranked.worst_part).since_us;
  Displacement failure{ranked.worst_part, since_us, ranked.worst_program,
                       std::max<Micros>(0, tables.time_us - since_us - micros(timers::kMostPatience))};
  any_part(*tables.plant, *ranked.holding->grant, [&](PartIndex part) {
    failure.path.push_back(part);
    return false;
  });
  return failure;
}

Holding drained_from(Holding holding, Micros stop_us) {
  holding.phase = Phase::draining;
  holding.stop_us = stop_us;
  return holding;
}

// The better grant may lead over the same dead node, by a link that has yet to be reported. So a fallback goes on
// carrying until the chain would survive its parts without it, or until the verdict, which all those reports precede.
// A program's death is reported whole, and its node may well serve the better grant's other stages.
// The same holds for a torn graph and its twin.
// Among passive switches, the verdicts on one zone come far apart, and some of its parts are only `unwatched`
// meanwhile.
bool is_still_needed(const Tables& tables, const Version& version, const Holding& best, const Ranked& ranked) {
  const auto is_unwatched = [&](PartIndex part) {
    return tables.health[part].condition == Condition::unwatched &&
           (is_link_part(part) || !tables.plant->is_hosted(index_of_part(part)));
  };
  const bool may_share_its_fate = ranked.fallback != nullptr && !zones_among(ranked.fallback->grant->covers).empty() &&
                                  any_part(*tables.plant, *best.grant, is_unwatched);
  if (ranked.own_grade == Grade::failed && !may_share_its_fate) return false;
  if (ranked.grade == Grade::torn && (ranked.holding->twin == best.id || best.twin == ranked.holding->id)) return true;
  return ranked.fallback != nullptr && !ranked.worst_program &&
         std::ranges::find_first_of(ranked.fallback->grant->covers, version.exposed) !=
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
  return ranked.holding->stays_until_us != 0 && ranked.is_sound() && hit_by(tables, *roster.grants[0].holding);
}

// Whether a stranded fallback or twin of this grant waits for its agent. It does as long as the grant does, while
// its version has no frames, and while the grant is to take over from one whose protection works.
bool awaits_agent(const Tables& tables, const Version& version, const Holding& twin) {
  const auto protects_former = [&](const Holding& other) {
    const auto former = std::ranges::find(version.grants, other.twin, &Holding::id);
    const bool is_former = former != version.grants.end() && former->id != twin.id && former->id != twin.twin &&
                           former->twin != twin.id && former->phase == Phase::active && former->id < twin.id;
    return is_former && other.phase == Phase::active && rank(tables, version, other).works() &&
           rank(tables, version, *former).own_grade < Grade::degraded;
  };
  return !version.has_frames || rank(tables, version, twin).grade == Grade::stranded ||
         std::ranges::any_of(version.grants, protects_former);
}

// What a real source needs to hear that its turns pass to a grant with another phase. The old one must still carry
// the frames that were taken for it meanwhile.
Micros notice_of_phase(const Holding& old, const Holding& next) {
  return old.spec->attached && old.grant->release_us != next.grant->release_us ? kLeastNotice / 2 : 0;
}

// A repair takes a real source's turns at once, and a picture of its earlier phase is stale on the other grant. So it
// has to carry those pictures until the source has heard that it is given up, which may take long if an agent is cut
// off.
bool may_have_the_turn(const Ranked& ranked, const Holding& best) {
  const Holding& holding = *ranked.holding;
  return ranked.grade == Grade::stranded && holding.repairs && holding.spec->attached && !holding.is_held &&
         best.phase == Phase::active && holding.grant->release_us < best.grant->release_us;
}

void keep_grants(const Tables& tables, const Version& version, const Roster& roster, std::vector<Holding>& grants) {
  // Nothing flows, so a grant that does not deliver is not worth waiting for. One that does stays until its successor
  // is ready, since the missing program may be back at any moment.
  const bool is_relieved =
      is_idle(version) && version.has_frames && roster.works() && roster.grants[0].holding->checklist.failed == 0;
  for (std::size_t index = 0; index < roster.grants.size(); ++index) {
    const Ranked& ranked = roster.grants[index];
    const Holding& holding = *ranked.holding;
    if (index >= roster.kept && !stands_by_a_repair(tables, roster, ranked)) {
      if (ranked.own_grade == Grade::failed && !ranked.delivers() && (roster.delivers() || is_relieved)) continue;
      const Holding& best = *roster.grants[0].holding;
      // Its host may be well, and must stop serving the device beside the new one.
      if (!ranked.delivers() && ranked.active() && roster.grants[0].delivers() &&
          changes_a_host(*tables.plant, holding, best))
        continue;
      const bool is_awaited =
          !is_relieved &&
          (may_end_outage(roster, ranked) ||
           (roster.kept == 1 && is_stranded_twin(tables, holding, best) && awaits_agent(tables, version, best)));
      if (!ranked.active() && !ranked.awaits_verdict() && roster.works() && !is_awaited) {
        if (may_have_the_turn(ranked, best))
          grants.push_back(drained_from(holding, tables.time_us + 2 * Cycles(*holding.grant).length_us()));
        continue;
      }
      // A suspect grant runs on until the verdict, in case the alarm is false.
      if (ranked.delivers() && ranked.own_grade != Grade::suspect &&
          !is_still_needed(tables, version, *roster.grants[0].holding, ranked) && roster.complete()) {
        if (holding.is_held && holding.stopped_us != kNever) continue;  // it has released nothing
        if (changes_a_host(*tables.plant, holding, best)) {
          grants.push_back(handed_over(tables, holding, best));
          continue;
        }
        // The kept grant may have another phase, so they overlap by whole periods.
        const Micros started = std::max(
            {tables.time_us, roster.grants[0].holding->start_us, roster.grants[roster.kept - 1].holding->start_us});
        const Micros overlap_us = 2 * Cycles(*holding.grant).length_us() + notice_of_phase(holding, best);
        const bool is_unused = version.from_us > tables.time_us + overlap_us + kLeastNotice;
        // If the kept grants have the version's first frame, the old one only waits for its sources to hear of them.
        const bool is_needless =
            version.from_us > tables.time_us && started < version.from_us + Cycles(*holding.grant).length_us();
        grants.push_back(
            drained_from(holding, is_unused ? tables.time_us : (is_needless ? tables.time_us : started) + overlap_us));
        continue;
      }
    }
    grants.push_back(holding);
  }
}

void keep_draining_grants(const Tables& tables, const Version& version, std::vector<Holding>& grants) {
  std::ranges::copy_if(version.grants, std::back_inserter(grants), [&](const Holding& holding) {
    return holding.phase == Phase::draining && !holding.grant->is_fallback() && drained_at(holding) > tables.time_us;
  });
}

// A grant that is to take the place of one that still delivers must first show that its programs do too.
bool may_start(const Tables& tables, const Version& version, const Holding& holding) {
  if (holding.checklist.untested == 0 || !version.has_frames || version.is_held || holding.is_held) return true;
  return std::ranges::all_of(version.grants, [&](const Holding& old) {
    if (old.phase != Phase::active || old.grant->is_fallback() || old.id == holding.twin || old.twin == holding.id)
      return true;
    const Ranked ranked = rank(tables, version, old);
    return !ranked.delivers() || ranked.own_grade == Grade::failed ||
           may_replace(holding.checklist, ranked.grade == Grade::degraded && ranked.worst_program);
  });
}

// Whether better fallbacks of the same grant, which are ready, cover all that this one does.
bool is_replaced(const Tables& tables, const Version& version, const Ranked& fallback) {
  const auto twin = std::ranges::find(version.grants, fallback.holding->twin, &Holding::id);
  // One that is too slow for the survival time replaces only those that have to go.
  const bool minds_time = version.spec->survival_us && fallback.is_sound();
  const auto helps = [&](const Holding& one, PartIndex part) {
    if (twin == version.grants.end()) return true;
    return stands_in(*tables.plant, *twin->grant, *one.grant, part) &&
           (!minds_time || std::ranges::count(exposure_of(tables, version, {&*twin, &one}).missing, part) == 0);
  };
  const auto is_covered = [&](PartIndex part) {
    // A change of the plant may have taken the grant's nodes out of a zone.
    if (is_zone_part(part) && twin != version.grants.end() && !uses(*tables.plant, *twin->grant, part)) return true;
    return std::ranges::any_of(version.grants, [&](const Holding& other) {
      return other.id > fallback.holding->id && other.twin == fallback.holding->twin && other.phase == Phase::active &&
             std::ranges::binary_search(other.grant->covers, part) &&
             rank(tables, version, other).grade <= fallback.grade &&
             (helps(other, part) || !helps(*fallback.holding, part));
    });
  };
  return std::ranges::all_of(fallback.holding->grant->covers, is_covered) &&
         !is_carrying(tables, version, *fallback.holding);
}

// A fallback stays, drains and goes with the grant that it belongs to.
void keep_fallbacks(const Tables& tables, const Version& version, std::vector<Holding>& grants) {
  for (const Holding& holding : version.grants) {
    if (!holding.grant->is_fallback()) continue;
    // An edit that gives up protection must not stop a chain that runs on its fallback.
    if (holding.spec->protection == Protection::none && !is_carrying(tables, version, holding)) continue;
    const auto twin = std::ranges::find(grants, holding.twin, &Holding::id);
    const Ranked ranked = rank(tables, version, holding);
    if (twin == grants.end()) continue;
    if (ranked.grade > Grade::stranded || (ranked.grade == Grade::stranded && !awaits_agent(tables, version, *twin)))
      continue;
    if (twin->phase != Phase::draining && holding.phase == Phase::draining) {
      if (drained_at(holding) > tables.time_us) grants.push_back(holding);
    } else if (twin->phase != Phase::draining) {
      if (!is_replaced(tables, version, ranked)) {
        grants.push_back(holding);
      } else if (holding.phase == Phase::active) {
        // It may be carrying already, around a failure that has yet to be reported.
        grants.push_back(drained_from(holding, tables.time_us + Cycles(*holding.grant).length_us()));
      }
    } else if (holding.phase != Phase::installing) {
      grants.push_back(drained_from(holding, twin->stop_us));
    }
  }
}

bool is_still_the_cause(const Tables& tables, const Version& version, const Ranked& best) {
  if (!version.displacement || !lasts(tables, *version.displacement)) return false;
  // A repair that dies before it has run does not start the two seconds again.
  const bool is_running_out =
      version.trouble && tables.time_us < version.displacement->began_us() + micros(timers::kPromise);
  return is_running_out || best.grade == Grade::stranded ||
         uses(*tables.plant, *best.holding->grant, version.displacement->cause);
}

// Once a displaced chain has seen its path fail, that stays its reason: the two seconds do not start again.
void explain_displacement(const Tables& tables, const Roster& roster, Version& version) {
  if (!version.trouble) version.displacement.reset();
  if (roster.grants.empty()) {
    if (!version.trouble) version.trouble = make_refusal(Reason::path_failed, "its path is lost");
    return;
  }
  if (const Ranked& best = roster.grants[0]; !best.works() && !is_still_the_cause(tables, version, best))
    version.displacement = failure_of(tables, best);
  const Ranked& worst = *std::ranges::max_element(roster.grants, {}, &Ranked::grade);
  const Reason reason = worst.grade >= Grade::down ? Reason::path_failed : Reason::path_suspect;
  if (version.trouble && ((*version.trouble)->reason == reason || reason == Reason::path_suspect)) return;
  Displacement named = failure_of(tables, worst);
  if (!named.program && worst.grade != Grade::stranded) named.cause = cause_of_silence(tables, named.cause);
  Refusal trouble{.reason = reason, .part = named.cause};
  const char* fate = worst.worst_program ? "has gone" : reason == Reason::path_failed ? "has failed" : "is not heard";
  const bool is_only_its_way = is_link_part(named.cause) && is_silent(tables.health_of(named).condition) &&
                               !is_silent(tables.health[named.cause].condition);
  trouble.message = fmt::format("{}{} on its path {}", is_only_its_way ? "the way over " : "",
                                describe(*tables.plant, *version.spec, named), fate);
  version.trouble = std::make_shared<const Refusal>(std::move(trouble));
}

// The agents that are out of touch, if they alone keep a version that has just been found displaced from running. No
// verdict comes on them, and they may well be running it.
std::vector<NodeIndex> agents_before_start(const Tables& tables, const Version& version, const Roster& roster) {
  if (roster.kept == 0 || roster.grants[0].grade != Grade::stranded || version.has_no_place ||
      need_of_version(tables, version)->verdict != Condition::healthy)
    return {};
  std::vector<NodeIndex> nodes;
  for (const PartIndex part : parts_on(*tables.plant, *roster.grants[0].holding->grant)) {
    if (is_out_of_reach(tables, *roster.grants[0].holding->grant, part)) nodes.push_back(index_of_part(part));
  }
  return nodes;
}

State state_of(const Version& version, const Roster& roster) {
  if (!roster.works()) return State::displaced;
  if (!is_in_service(version)) return State::admitted;
  if (roster.delivers()) return version.awaited_agents.empty() ? State::running : State::admitted;
  // It may have been given this grant while it was idle, or while it waited for an agent.
  return version.state == State::admitted ? State::admitted : State::displaced;
}

// Empty as soon as one grant is sure to deliver.
std::vector<NodeIndex> unrestored_nodes(const Tables& tables, const Roster& roster) {
  std::vector<NodeIndex> nodes;
  if (tables.inherited.empty() || tables.closed_parts == 0) return nodes;
  for (const Ranked& ranked : roster.grants) {
    if (!ranked.delivers()) continue;
    const std::size_t known = nodes.size();
    for (const PartIndex part : parts_on(*tables.plant, *ranked.holding->grant)) {
      if (may_have_dropped_grants(tables, part)) nodes.push_back(index_of_part(part));
    }
    if (nodes.size() == known) return {};
  }
  sort_and_drop_repeats(nodes);
  return nodes;
}

// Whether it can say `running` for the first time since it got the frames.
bool begins_to_run(const Version& version, const Roster& roster, bool is_confirmed) {
  const auto has_passed = [&](const Ranked& kept) { return may_run(kept.holding->checklist, version.is_candidate); };
  return version.has_frames && !version.is_held && is_confirmed && (version.is_candidate || !is_idle(version)) &&
         roster.complete() &&
         (version.is_candidate ? std::ranges::all_of(roster.kept_grants(), has_passed)
                               : std::ranges::any_of(roster.kept_grants(), has_passed));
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

void note_health(const Tables& tables, const Roster& roster, Version& version) {
  if (roster.grants.empty()) return;
  // It suffers from the link, or lacks its ends, for as long as no better grant runs.
  const auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  const Ranked& best = carrier != roster.grants.end() ? *carrier : roster.grants[0];
  version.without = ends_lacking(tables, best);
  if (tables.is_all_open()) return;
  if (best.grade == Grade::degraded && !best.worst_program) version.degraded = index_of_part(best.worst_part);
  const Holding& in_use = best.fallback != nullptr ? *best.fallback : *best.holding;
  // Only an agent can tell whether the grant runs. A hosted device may be heard through a host that is not on the path.
  version.unheard = !any_part(*tables.plant, *in_use.grant, [&](PartIndex part) {
    return !is_link_part(part) && !tables.plant->is_passive(index_of_part(part)) &&
           !tables.plant->is_hosted(index_of_part(part)) && tables.health[part].condition != Condition::unheard;
  });
  if (version.state != State::displaced) return;
  version.unheard |=
      any_part(*tables.plant, *in_use.grant, [&](PartIndex part) { return is_doubt_unheard(tables, part); });
  // A program's only witness is its own agent.
  version.unheard |=
      best.worst_program && best.awaits_verdict() && is_out_of_touch(tables.health[best.worst_part].condition);
}

// A graph that runs on remembers the failure that has cost it a sink.
void explain_lost_sink(const Tables& tables, const Roster& roster, Version& version) {
  const auto is_served = [&](const Sink& sink) { return std::ranges::count(version.without, sink.node) == 0; };
  if (version.without.empty() || std::ranges::all_of(sinks_of(*roster.grants[0].holding->spec), is_served))
    return version.displacement.reset();
  // What stood by a repair ranks before it once that is torn too.
  const auto torn = std::ranges::find(roster.grants, Grade::torn, &Ranked::grade);
  const bool is_stand_in = roster.grants[0].holding->stays_until_us != 0 && torn != roster.grants.end();
  const Ranked& best = is_stand_in && !version.displacement ? *torn : roster.grants[0];
  if (best.grade == Grade::torn && !is_still_the_cause(tables, version, best))
    version.displacement = failure_of(tables, best);
}

bool stays(const Holding& holding) { return holding.phase != Phase::draining; }

// Its sinks expect its frames, so a grant that has yet to start is no protection. In a trial, and on the way back from
// one, they do so before it has run.
bool is_relied_on(const Version& version, const Roster& roster) {
  return is_in_service(version) || (version.has_frames && !version.is_held && !is_idle(version) && roster.delivers() &&
                                    (version.is_candidate || version.from_us != 0));
}

bool lacks_its_standby(const Version& version, const Roster& roster) {
  return version.spec->standby && (roster.kept < 2 || roster.grants[1].holding->flaw != Flaw::none ||
                                   (is_relied_on(version, roster) && !roster.complete()));
}

void let_go_of_spares(const Tables& tables, Version& version, const std::vector<GrantId>& spares) {
  const auto is_spare = [&](const Holding& holding) { return std::ranges::count(spares, holding.id) > 0; };
  std::erase_if(version.grants, [&](const Holding& one) { return is_spare(one) && one.phase == Phase::installing; });
  for (Holding& holding : version.grants) {
    const Micros overlap_us = (holding.grant->is_fallback() ? 1 : 2) * Cycles(*holding.grant).length_us();
    if (is_spare(holding)) holding = drained_from(holding, tables.time_us + overlap_us);
  }
}

// Whether the chain can count on that grant: it runs, or has only no frames to start with.
bool is_dependable(const Version& version, const Ranked& one) {
  return one.is_sound() && (one.active() || (one.holding->phase == Phase::installing && is_idle(version)));
}

// If the drain allows that, a standby, a second copy or a fallback leaves its part whatever the chain then lacks.
void give_up_spares(const Tables& tables, Version& version) {
  if (tables.closed_parts == 0 || !asks_for_protection(*version.spec)) return;
  const Roster roster(tables, version);
  if (roster.kept == 0 || !is_dependable(version, roster.grants[0])) return;
  const std::vector<const Holding*> family =
      family_of(tables, version, roster.kept_grants(), [](const Ranked&) { return true; });
  std::vector<GrantId> spares;
  for (const Holding* holding : family) {
    if (stays(*holding) && must_leave_unprotected(tables, *holding->grant)) spares.push_back(holding->id);
  }
  let_go_of_spares(tables, version, spares);
}

// A second copy or a fallback leaves a part that is being drained once the chain is protected without it.
void shed_evacuated_spares(const Tables& tables, Version& version) {
  if (tables.closed_parts == 0 || !is_protected(version)) return;
  const Roster roster(tables, version);
  const auto counts = [&](const Ranked& one) { return is_dependable(version, one); };
  if (roster.kept == 0 || !counts(roster.grants[0])) return;
  std::vector<const Holding*> family;
  std::vector<GrantId> spares;
  for (const Holding& holding : version.grants) {
    const bool is_copy = roster.kept > 1 && roster.grants[1].holding == &holding && !version.spec->standby;
    if (!stays(holding) || !(is_copy || holding.grant->is_fallback()) || holding.superseded ||
        rank(tables, version, holding).grade != Grade::evacuated)
      continue;
    if (family.empty()) family = family_of(tables, version, roster.kept_grants(), counts);
    if (is_copy || std::ranges::count(family, holding.twin, &Holding::id) > 0) spares.push_back(holding.id);
  }
  if (!spares.empty() && exposure_of(tables, version, family).missing.empty())
    let_go_of_spares(tables, version, spares);
}

// Notes the degraded links on which a real chain's repair may stay until its last try.
void keep_degraded_links(const Tables& tables, Holding& holding) {
  if (!is_real_repair_starting(holding) || tables.time_us >= last_try_of(holding)) return;
  std::vector<PartIndex>& kept = holding.repairs->kept;
  for (const PartIndex part : parts_on(*tables.plant, *holding.grant)) {
    if (tables.health_on(*holding.grant, part).condition == Condition::degraded && std::ranges::count(kept, part) == 0)
      kept.push_back(part);
  }
}

void settle_grants(const Tables& tables, Version& version, bool is_confirmed) {
  // If the grants that it was moving to are lost, it stays.
  if (std::ranges::any_of(version.grants, &Holding::superseded)) {
    const Roster roster(tables, version);
    if (roster.kept > 0 && roster.grants[0].holding->superseded) {
      for (Holding& holding : version.grants) holding.superseded = false;
    }
  }
  std::vector<Holding> grants;
  grants.reserve(version.grants.size());
  version.degraded.reset();
  version.without.clear();
  const bool was_protected = !std::exchange(version.protection_missing, false);
  version.unheard = false;
  if (std::exchange(version.is_failing, false) && version.state == State::admitted && version.has_run)
    version.state = State::running;
  version.source_missing = !version.over() && lacks_programs(tables, version, ProgramRole::source);
  version.sink_missing = !version.over() && lacks_programs(tables, version, ProgramRole::sink);
  version.exposed.clear();
  version.gap_us = 0;
  version.awaited_agents.clear();
  if (version.over()) {
    version.displacement.reset();
    version.standby_missing = version.has_run = version.has_no_place = false;
  } else {
    give_up_spares(tables, version);
    shed_evacuated_spares(tables, version);
    const Roster roster(tables, version);
    version.has_run = version.has_run || begins_to_run(version, roster, is_confirmed);
    version.has_no_place &= !roster.works();
    version.awaited_agents = unrestored_nodes(tables, roster);
    version.state = state_of(version, roster);
    // A version stays displaced only while a verdict will end that. It still moves if there is another place.
    if (version.state == State::displaced) {
      explain_displacement(tables, roster, version);
      version.awaited_agents = agents_before_start(tables, version, roster);
      if (!version.awaited_agents.empty()) version.state = State::admitted;
    }
    const bool is_starting = version.state == State::admitted && !version.has_run;
    version.is_failing = (version.state == State::running || is_starting) && gives_no_results(tables, version);
    if (version.is_failing) version.state = State::admitted;
    note_health(tables, roster, version);
    if (version.state != State::displaced) {
      version.trouble.reset();
      explain_lost_sink(tables, roster, version);
    }
    if (asks_for_protection(*version.spec))
      add_exposure(tables, version, roster, is_relied_on(version, roster), version);
    if (was_protected && version.protection_missing) version.former_grants = place_of(version);
    version.standby_missing = lacks_its_standby(version, roster);
    keep_grants(tables, version, roster, grants);
  }
  if (!version.protection_missing && !is_out(version)) version.former_grants.clear();
  keep_draining_grants(tables, version, grants);
  keep_fallbacks(tables, version, grants);
  if (!std::ranges::is_partitioned(grants, stays)) std::ranges::stable_partition(grants, stays);
  const bool has_shed =
      grants.size() < version.grants.size() &&
      (std::ranges::any_of(version.grants, &Grant::is_fallback, &Holding::grant) || has_twin(*version.spec));
  const bool has_replaced_a_fallback = std::ranges::any_of(version.grants, [&](const Holding& was) {
    const auto drains = [&](GrantId id) {
      return std::ranges::any_of(grants, [&](const Holding& one) { return one.id == id && !stays(one); });
    };
    return was.grant->is_fallback() && stays(was) && drains(was.id) && !drains(was.twin);
  });
  version.grants = std::move(grants);
  note_gap_of_draining(tables, version, version);
  // A fallback or a twin that it has let go may have held up a hand-over, or have counted as protection.
  if (has_shed || has_replaced_a_fallback) settle_grants(tables, version, is_confirmed);
}

}  // namespace

void undergo(Version& version, LifeEvent event, RefusalPtr why) {
  if (event == LifeEvent::retire) {
    version.state = State::retired;
    return version.trouble.reset();
  }
  version.state = State::revoked;
  version.trouble = std::move(why);
  // A source may still be sending on the grants of an earlier version, which no failure has stopped.
  std::erase_if(version.grants, [&](const Holding& holding) {
    return holding.generation == version.generation || holding.stopped_us != kNever;
  });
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

bool is_carrying(const Tables& tables, const Version& version, const Holding& fallback) {
  const auto twin = std::ranges::find(version.grants, fallback.twin, &Holding::id);
  return twin != version.grants.end() && trigger_of(tables, version, *twin, fallback) != Trigger::none;
}

void settle(const Tables& tables, Version& version, bool is_confirmed) {
  for (Holding& holding : version.grants) {
    keep_degraded_links(tables, holding);
    if (holding.phase == Phase::draining || expiry_of(holding) > tables.time_us) continue;
    if (std::exchange(holding.stays_until_us, 0) != 0 && expiry_of(holding) > tables.time_us) continue;
    holding.repairs->kept.clear();
  }
  for (Holding& holding : version.grants) {
    if (holding.phase == Phase::installing && holding.is_reported && may_start(tables, version, holding))
      holding.phase = Phase::active;
  }
  settle_grants(tables, version, is_confirmed);
  mark_yielding_grants(tables, version);
  expose_hosts(*tables.plant, version);
}

bool is_consistent(const Version& version) {
  const auto has_grant = [&](Phase phase) { return std::ranges::count(version.grants, phase, &Holding::phase) > 0; };
  switch (version.state) {
    case State::admitted:
      return !version.trouble && (has_grant(Phase::installing) || has_grant(Phase::active));
    case State::running:
      return !version.trouble && has_grant(Phase::active) && version.has_run;
    case State::displaced:
      return version.trouble.has_value();
    case State::revoked:
    case State::retired:
      return version.trouble.has_value() == (version.state == State::revoked) &&
             std::ranges::none_of(version.grants, stays);
  }
  return false;
}

bool same_version(const Version& a, const Version& b) {
  const auto of_holding = [](const Holding& one) {
    return std::tie(one.id, one.phase, one.stop_us, one.repairs, one.avoidable, one.flaw, one.yields_turn,
                    one.stays_until_us, one.until_us, one.is_reported, one.stopped_us, one.checklist, one.awaits_room);
  };
  const auto look = [](const Version& one) {
    return std::tie(one.state, one.generation, one.spec_revision, one.from_us, one.until_us, one.is_held,
                    one.is_candidate, one.has_frames, one.has_run, one.has_no_place, one.trouble, one.displacement,
                    one.degraded, one.unheard, one.awaited_agents, one.without, one.standby_missing, one.exposed,
                    one.gap_us, one.protection_missing, one.source_missing, one.sink_missing, one.is_failing);
  };
  const auto flag_of = [](const Holding& one) { return one.repairs ? one.repairs->began_us() : 0; };
  return look(a) == look(b) && std::ranges::equal(a.grants, b.grants, {}, of_holding, of_holding) &&
         std::ranges::equal(a.grants, b.grants, {}, flag_of, flag_of);
}

}  // namespace hollowmere::ledger
