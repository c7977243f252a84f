#include "ledger/changes/candidate.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/service.h"
#include "ledger/grants/duty.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/orders.h"
#include "ledger/grants/roster.h"
#include "ledger/grants/state_rules.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/picture_overlap.h"
#include "model/state.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

constexpr Micros kTimeToHear = micros(timers::kTimeToHear);

// How long before a release its source has its turn.
Micros lead_of(const Spec& spec) { return spec.attached ? Cycles(spec).length_us() : 0; }

bool switches(const Candidate& candidate) {
  return candidate.kind == Candidate::put || candidate.kind == Candidate::retire;
}

// Both versions have grants.
bool is_on_one_host(const Plant& plant, const Version& old, const Version& next, NodeIndex source) {
  return source_host(plant, *old.grants.front().grant, source) ==
         source_host(plant, *next.grants.front().grant, source);
}

// Then the old sources can go on until the new ones have confirmed, and late news costs no cycle.
// A simulated camera on another host counts as new. A real one must not be triggered from both.
bool has_only_new_sources(const Plant& plant, const Version& old, const Candidate& candidate) {
  const auto keeps_its_host = [&](NodeIndex source) {
    const Version& next = *candidate.version;
    return !plant.is_hosted(source) || old.spec->attached || next.spec->attached || old.grants.empty() ||
           next.grants.empty() || is_on_one_host(plant, old, next, source);
  };
  const auto is_old = [&](const Source& one) {
    return std::ranges::count(senders_of(*old.spec), one.node, &Source::node) > 0 && keeps_its_host(one.node);
  };
  return candidate.version && !candidate.overlaps && !candidate.at && !old.over() &&
         std::ranges::none_of(senders_of(*candidate.version->spec), is_old);
}

// It cannot be told to stop, and would go on sending frames of its spec that no sink hears of.
bool has_deaf_source(const Tables& tables, const Version& version) {
  const auto is_deaf = [&](const Source& source) {
    const NodeIndex host =
        version.grants.empty() ? source.node : source_host(*tables.plant, *version.grants.front().grant, source.node);
    return is_out_of_touch(tables.health[node_part(host)].condition) &&
           std::ranges::count(version.without, source.node) == 0;
  };
  return version.spec->attached && !version.over() && version.state != State::displaced && !version.is_held &&
         std::ranges::any_of(senders_of(*version.spec), is_deaf);
}

// A source or a sink that the committed version has a way for, and that the other is without.
std::optional<NodeIndex> end_lost_by(const Version& version, const Version& committed) {
  if (committed.over() || committed.state == State::displaced) return std::nullopt;
  for (const NodeIndex end : version.without) {
    if (std::ranges::count(ends_of(*committed.spec), end) > 0 && std::ranges::count(committed.without, end) == 0)
      return end;
  }
  return std::nullopt;
}

// The version is idle only for programs of sources or sinks that the committed one is idle for too.
bool lacks_no_more(const Tables& tables, const Version& version, const Version& committed) {
  const auto is_excused = [&](ProgramRole end, bool Version::*is_missing) {
    if (!(version.*is_missing)) return true;
    const std::vector<NodeIndex> lacked = tables.programs->ends_without(*committed.spec, end);
    return committed.*is_missing &&
           std::ranges::all_of(tables.programs->ends_without(*version.spec, end),
                               [&](NodeIndex node) { return std::ranges::count(lacked, node) > 0; });
  };
  return is_excused(ProgramRole::source, &Version::source_missing) &&
         is_excused(ProgramRole::sink, &Version::sink_missing);
}

// Nothing of it can be on its way, so it needs no drain.
bool has_sent_nothing(const Holding& holding) {
  if (holding.is_held) return holding.stopped_us != kNever;
  // No program or count depends on the first simulated frames of a grant that has yet to be reported.
  return holding.phase == Phase::installing && (!holding.spec->attached || holding.grant->is_fallback());
}

void drain_all(Version& version, Micros stop_us) {
  std::erase_if(version.grants, has_sent_nothing);
  for (Holding& holding : version.grants) {
    // An earlier version may have an end that lies a little ahead, and its sinks expect its frames until then.
    if (holding.phase == Phase::draining && holding.generation != version.generation) continue;
    holding.stop_us = holding.phase == Phase::draining ? std::min(holding.stop_us, stop_us) : stop_us;
    holding.phase = Phase::draining;
  }
}

// It may still lie ahead. If a source has switched late, it is where the grants of the version before this one stop.
Micros beginning_of(const Version& committed) {
  Micros from_us = committed.from_us;
  for (const Holding& holding : committed.grants) {
    if (holding.generation != committed.generation && !holding.is_candidate)
      from_us = std::max(from_us, holding.stop_us);
  }
  return from_us;
}

// Its two seconds begin when its frames are due, unless they are running for `former`, which has had the frames.
void give_frames(const Tables& tables, Version& version, const Version* former) {
  const bool was_out = std::exchange(version.has_frames, true) && !version.has_no_place;
  // If no failure took its room, its own change did. It then waits for that change's grants to drain.
  version.has_no_place &= !version.displacement;
  if (!version.displacement || was_out) return;
  Micros began_us = tables.time_us;
  if (former != nullptr && former->state == State::displaced && former->displacement &&
      tables.time_us < former->displacement->began_us() + micros(timers::kPromise))
    began_us = std::max(former->displacement->began_us(), version.displacement->began_us());
  version.displacement->delay_us = began_us - version.displacement->since_us;
}

void arm(const Plant& plant, const Version& committed, Candidate& candidate, Micros instant_us) {
  if (!switches(candidate) || (candidate.from_us != 0 && !candidate.at)) return;
  const Spec& old = committed.over() && candidate.version ? *candidate.version->spec : *committed.spec;
  // A timed instant starts a hyperperiod. Only a frame rate's cycle may have begun by then, and is still the old one's.
  const bool is_aligned = candidate.at ? !(old.attached && old.rate) || committed.over() : candidate.overlaps;
  candidate.from_us = is_aligned ? instant_us : Cycles(old).first_release(0, instant_us);
  if (!candidate.at && candidate.version && !candidate.version->grants.empty() && committed.is_releasing()) {
    candidate.from_us = first_switch_without_overlap(plant, *committed.grants.front().grant,
                                                     *candidate.version->grants.front().grant, candidate.from_us);
  }
  candidate.awaits_new_sources = has_only_new_sources(plant, committed, candidate);
  if (!candidate.version || candidate.overlaps) return;
  candidate.version->is_held = false;
  candidate.version->from_us = candidate.from_us;
}

// 0 unless the candidate is armed, and takes the frames at an instant.
Micros first_frame_of(const Candidate& candidate) {
  if (candidate.from_us == 0 || candidate.overlaps || !candidate.version || candidate.version->grants.empty()) return 0;
  const Grant& grant = *candidate.version->grants.front().grant;
  return Cycles(grant).first_release(grant.release_us, candidate.from_us);
}

// The candidate has the longer cycle, and follows the committed version at each of its sources. Its first turn then
// waits until the committed version has had its last (dispatch/camera_turns.h), so an abort needs only that one's lead.
bool waits_for_last_turn(const Tables& tables, const Draft& chain, const Candidate& candidate) {
  const Version& old = chain.committed;
  if (!candidate.version || chain.immediate || !old.is_releasing() || old.from_us > tables.time_us) return false;
  const Version& next = *candidate.version;
  if (lead_of(*old.spec) == 0 || lead_of(*next.spec) <= lead_of(*old.spec)) return false;
  if (old.grants.empty() || next.grants.empty()) return false;
  return std::ranges::all_of(senders_of(*next.spec), [&](const Source& one) {
    return std::ranges::count(senders_of(*old.spec), one.node, &Source::node) > 0 &&
           std::ranges::count(old.without, one.node) == 0 && is_on_one_host(*tables.plant, old, next, one.node);
  });
}

// The sources stop sending on a candidate that they may have switched to, and go back at the time that this returns.
// It is 0 if they can hear of that before the instant.
Micros instant_back(const Tables& tables, const Draft& chain, const Candidate& candidate) {
  const Spec& spec = candidate.version ? *candidate.version->spec : *chain.committed.spec;
  // No source reports where it has gone back, so a simulated one needs the time to hear too.
  const bool is_simulated = !spec.attached && !chain.committed.spec->attached && !tables.programs->assumed;
  const Micros back_us = next_instant(tables, spec, *chain.committed.spec, is_simulated ? kTimeToHear : 0);
  if (candidate.has_switched) return std::max({back_us, candidate.from_us, candidate.switched_us});
  if (candidate.awaits_new_sources) return 0;  // the old sources have not been told to stop
  if (chain.committed.over() && candidate.from_us > tables.time_us) return 0;  // there is nothing to go back to
  if (waits_for_last_turn(tables, chain, candidate) &&
      candidate.from_us >= next_instant(tables, *chain.committed.spec, *chain.committed.spec))
    return 0;
  return candidate.from_us != 0 && candidate.from_us < back_us && !candidate.overlaps ? back_us : 0;
}

// The immediate candidate has other sinks, or simulated ones on other hosts, and its sources have yet to say where they
// switch.
bool may_serve_former_sinks(const Tables& tables, const Draft& chain) {
  const Candidate& candidate = *chain.immediate;
  if (!candidate.version || candidate.at || candidate.overlaps || candidate.from_us == 0 ||
      has_confirmed(tables, chain))
    return false;
  const Spec& old = *chain.committed.spec;
  const Spec& next = *candidate.version->spec;
  const auto changes_hosts = [&](const SinkHost& former) {
    return !old.attached && !candidate.version->grants.empty() &&
           sink_host(*tables.plant, *candidate.version->grants.front().grant, former.sink) != former.host;
  };
  return old.attached == next.attached &&
         (!std::ranges::equal(sinks_of(old), sinks_of(next), {}, &Sink::node, &Sink::node) ||
          (chain.duty && std::ranges::any_of(chain.duty->hosts, changes_hosts)));
}

void end_candidate(const Tables& tables, Version& version, Micros back_us) {
  // A source that hears late goes on until it can switch, so the grants outlast the instant.
  drain_all(version, back_us != 0 ? back_us + micros(timers::kMaxLag) : tables.time_us);
  for (Holding& holding : version.grants) {
    if (const Micros until_us = back_us != 0 ? back_us : holding.from_us; until_us != 0)
      holding.until_us = std::min(until_us, holding.until_us != 0 ? holding.until_us : kNever);
  }
}

// A repair may have found a place only for the edited spec. The old spec then gets free room, as after any abort.
void undo_edit(const Tables& tables, Draft& chain, const SpecPtr& previous) {
  Version& committed = chain.committed;
  for (Holding& holding : committed.grants) {
    if (holding.phase == Phase::draining ||
        (holding.grant->is_fallback() && previous->protection == Protection::none) ||
        !analysis::grant_fault(*tables.plant, *previous, *holding.grant))
      continue;
    holding.flaw = Flaw::unproven;
    holding.phase = Phase::draining;
    holding.stop_us = tables.time_us + kTimeToHear;
    committed.has_no_place |= !holding.grant->is_fallback() && !committed.displacement;
  }
  edit(tables, chain, committed, previous);
}

RefusalPtr why_aborted(const Change& change, const Version& committed) {
  const Refusal& why = **change.reason;
  if (why.chains.empty()) return make_refusal(why.reason, fmt::format("change {}: {}", change.id, why.message));
  if (why.chains.front() == committed.id())
    return make_refusal(why.reason, why.message + (committed.over() ? "" : "; so the old one keeps the chain"));
  return make_refusal(Reason::undone, fmt::format("its changeover is undone, since {} failed its trial: {}",
                                                  why.chains.front(), why.message));
}

// The aborted grant's term is an interlude in which the sources have gone on with the old spec.
bool is_left_out(const ChainRecord& chain, const Holding& aborted) {
  return chain.interlude && chain.interlude->is_unbroken && chain.interlude->from_us <= aborted.from_us;
}

// The committed version has the frames again, and goes on with the trial that a timed change has cut short.
void resume_trial(const Tables& tables, Draft& chain, ChangeId id) {
  const ChangePtr change = tables.find_change(id);
  if (!change || change->state >= ChangeState::committed || chain.committed.state == State::retired) return;
  chain.immediate = {
      .change = id, .kind = Candidate::interruption, .state = change->state, .is_alone = change->chains.size() == 1};
  chain.committed.is_candidate = true;
}

void abort(const Tables& tables, Draft& chain, std::optional<Candidate>& candidate, const Change& change) {
  // A retire has no spec of its own, and its abort must not pass for a failure of the put before it.
  const Revision put = candidate->kind == Candidate::retire
                           ? change.id
                           : (candidate->version ? *candidate->version : chain.committed).spec_revision;
  // A timed change that is cancelled in time has never been the status's spec.
  const bool is_unseen = &candidate == &chain.timed && (*change.reason)->reason == Reason::cancelled;
  if (!is_unseen)
    chain.failed_change = std::make_shared<const FailedChange>(FailedChange{put, why_aborted(change, chain.committed)});
  const ChangeId overtaken = candidate->overtaken;
  withdraw(tables, chain, candidate);
  if (overtaken != 0) resume_trial(tables, chain, overtaken);
  chain.aborting.push_back(change.id);
}

}  // namespace

// No program minds if a simulated source hears of it late.
Micros next_instant(const Tables& tables, const Spec& old, const Spec& spec, Micros more_us) {
  const Micros to_hear_us = old.attached || spec.attached ? kTimeToHear : 1;
  return Cycles(old).first_release(0, tables.time_us + more_us + to_hear_us + std::max(lead_of(old), lead_of(spec)));
}

Micros earliest_switch(const Tables& tables, const Versions& chain) {
  const Candidate& candidate = *chain.immediate;
  const Version& old = chain.committed;
  if (!switches(candidate) || candidate.overlaps) return tables.time_us;
  // It has come from a superseded change, and keeps the instant that its sources have been told.
  if (candidate.from_us != 0) return std::max(tables.time_us, candidate.from_us);
  const Spec& spec = candidate.version ? *candidate.version->spec : *old.spec;
  if (old.over()) return next_instant(tables, spec, spec);
  // A join lacks the frames of a camera that hears late, so each gets the time to leave a controller that lags.
  const bool hear_together =
      candidate.version && old.is_releasing() && (senders_of(spec).size() > 1 || senders_of(*old.spec).size() > 1);
  const Micros more_us = hear_together                                         ? kLeastNotice - kTimeToHear
                         : has_only_new_sources(*tables.plant, old, candidate) ? kTimeToHear
                                                                               : 0;
  return next_instant(tables, *old.spec, spec, std::max(more_us, beginning_of(old) - tables.time_us));
}

bool is_cut_short(const Plant& plant, const Versions& chain, Micros instant_us) {
  // One that has come from a superseded change keeps the instant that its sources have been told.
  if (!chain.timed || chain.committed.over() || chain.immediate->from_us != 0) return false;
  Candidate armed = *chain.immediate;
  arm(plant, chain.committed, armed, instant_us);
  const Micros timed_us = chain.timed->at->plant_us;
  return armed.from_us < timed_us && timed_us <= first_frame_of(armed);
}

Micros first_ordered_frame_us(const Chain& chain) {
  return chain.immediate() != nullptr && !chain.committed().over() ? first_frame_of(*chain.immediate()) : 0;
}

Micros notice_for(const Spec& spec) { return std::max(kLeastNotice, lead_of(spec) + kTimeToHear); }

Micros notice_for(const Chain& chain) {
  Micros notice_us = kLeastNotice;
  for (const Version* version : chain.all_versions()) {
    if (!version->over()) notice_us = std::max(notice_us, notice_for(*version->spec));
  }
  return notice_us;
}

bool may_overlap(const Spec& old, const Spec& spec) {
  const bool has_same_source = old.source == spec.source && senders_of(old).size() == 1 && senders_of(spec).size() == 1;
  return !old.attached && !spec.attached && !has_same_source;
}

std::optional<Candidate>* place_in(Draft& chain, ChangeId change) {
  if (chain.immediate && chain.immediate->change == change) return &chain.immediate;
  return chain.timed && chain.timed->change == change ? &chain.timed : nullptr;
}

bool is_in(const Chain& chain, ChangeId change) {
  return (chain.immediate() != nullptr && chain.immediate()->change == change) ||
         (chain.timed && chain.next().change == change);
}

std::vector<GrantPtr> place_in_use(const Version& version) {
  std::vector<GrantPtr> grants;
  if (version.state == State::displaced) return grants;
  for (const Holding& holding : version.grants) {
    if (holding.phase != Phase::draining && (grants.empty() || holding.twin == version.grants.front().id))
      grants.push_back(holding.grant);
  }
  return grants;
}

void follow(const Tables& tables, Draft& chain, const Change& change) {
  std::optional<Candidate>& candidate = *place_in(chain, change.id);
  std::tie(candidate->state, candidate->at) = std::tie(change.state, change.at);
  if (change.state == ChangeState::armed) {
    arm(*tables.plant, chain.committed, *candidate, change.instant_us);
  } else if (change.state == ChangeState::trial && &candidate == &chain.timed) {
    chain.immediate = std::exchange(chain.timed, std::nullopt);
    chain.failed_change.reset();
    // It becomes the status's spec only now.
    if (chain.immediate->version && chain.committed.state != State::retired)
      chain.immediate->version->spec_revision = tables.revision + 1;
  } else if (change.state == ChangeState::committed) {
    commit(tables, chain);
  } else if (change.state == ChangeState::aborting) {
    abort(tables, chain, candidate, change);
  }
}

void align_timed_change(const Tables& tables, Draft& chain) {
  if (!chain.timed || chain.timed->state != ChangeState::armed) return;
  const Micros instant_us = chain.timed->at->plant_us;
  const Version& last = chain.immediate && chain.immediate->version ? *chain.immediate->version : chain.committed;
  if (tables.time_us + kTimeToHear + lead_of(*last.spec) < instant_us)
    arm(*tables.plant, last, *chain.timed, instant_us);
}

bool has_ordered_more(const Draft& chain) {
  const std::optional<Candidate>& next = chain.immediate;
  return next && (next->state != ChangeState::preparing || next->kind == Candidate::interruption ||
                  next->from_us != 0 || next->has_switched);
}

bool is_time_to_switch(const Tables& tables, const Draft& chain) {
  const Candidate& candidate = *chain.immediate;
  return candidate.state == ChangeState::trial && switches(candidate) && !candidate.has_switched &&
         (candidate.at || has_confirmed(tables, chain));
}

void pass_frames(const Tables& tables, Draft& chain) {
  Candidate& candidate = *chain.immediate;
  // A chain can leave an interrupting change before that is armed.
  if (candidate.from_us == 0 && !candidate.overlaps) candidate.from_us = tables.time_us;
  Micros& at_us = candidate.switched_us = std::max(candidate.from_us, candidate.switched_us);
  const bool is_due = chain.duty || candidate.at;
  Micros due_until_us = first_withheld(chain.committed, at_us);
  if (candidate.overlaps && candidate.version && !candidate.version->grants.empty()) {
    // The old source cannot have heard of it earlier, so it has released everything before then.
    const Holding& best = candidate.version->grants.front();
    const Cycles cycles(*best.spec);
    at_us = cycles.first_release(cycles.phase_of(best.start_us), std::max(tables.time_us, best.start_us));
    due_until_us = end_of_overlap(chain.committed, at_us);
  }
  // A timed change may have stopped the old version before then.
  if (chain.timed && chain.timed->from_us != 0)
    due_until_us = std::min(due_until_us, first_withheld(chain.committed, chain.timed->from_us));
  end_duty(chain, due_until_us);
  candidate.has_switched = true;
  chain.committed.has_frames = false;
  if (!candidate.version) return;
  give_frames(tables, *candidate.version, &chain.committed);
  if (is_due) begin_duty(*tables.plant, chain, *candidate.version, at_us);
}

void note_progress(const Tables& tables, const Draft& chain, Candidate& candidate) {
  const Version& old = chain.committed;
  const auto has_passed = [](const Version& one) {
    return one.has_run && one.state != State::displaced && untested_of(one) == 0;
  };
  bool is_ready = candidate.at || !switches(candidate) || !has_deaf_source(tables, old);
  bool is_proven = switches(candidate) ? candidate.has_switched : candidate.kind == Candidate::edit || has_passed(old);
  if (const std::optional<Version>& version = candidate.version) {
    // A timed change is made with what there is. Any other waits rather than stop a line that works.
    const bool is_whole = candidate.at || !end_lost_by(*version, old);
    const bool has_programs = candidate.at || !is_idle(*version) || lacks_no_more(tables, *version, old);
    is_ready = is_ready && is_whole && has_programs && Roster(tables, *version).complete();
    is_proven = is_proven && is_whole && has_passed(*version);
  }
  candidate.is_ready = is_ready || candidate.from_us != 0;
  candidate.is_proven = is_proven && has_confirmed(tables, chain);
}

RefusalPtr no_result(const std::string& id, std::string_view cause) {
  return std::make_shared<const Refusal>(Refusal{.reason = Reason::no_result,
                                                 .message = fmt::format("the new spec gave no good result: {}", cause),
                                                 .chains = {id}});
}

bool has_lost_it_by_its_time(const Candidate& candidate) {
  if (!candidate.at || !candidate.version || candidate.version->over()) return false;
  const std::optional<Displacement>& failure = candidate.version->displacement;
  return !failure || failure->since_us < candidate.from_us;
}

std::optional<Event> setback_of(const Tables& tables, const Draft& chain) {
  const Candidate& candidate = *chain.immediate;
  if (!candidate.version && candidate.kind != Candidate::interruption) return std::nullopt;
  const Version& version = candidate.version ? *candidate.version : chain.committed;
  const std::optional<NodeIndex> lost = candidate.version ? end_lost_by(version, chain.committed) : std::nullopt;
  bool may_return = false;  // the alarm may be false
  for (const Holding& holding : version.grants) {
    if (holding.generation != version.generation || holding.phase == Phase::draining) continue;
    may_return |= lost && std::ranges::count(holding.grant->without, *lost) == 0;
    if (holding.phase != Phase::active || holding.checklist.failed == 0) continue;
    const std::string name = name_of(entries_of(holding.checklist.failed).front(), *version.spec, *tables.plant);
    return Event{.kind = Event::failure, .why = no_result(version.id(), name + " failed on its frames")};
  }
  if (!lost || may_return || has_lost_it_by_its_time(candidate)) return std::nullopt;
  return Event{.kind = Event::failure,
               .why = no_result(version.id(), "it has lost its way for " + tables.plant->nodes()[*lost].id)};
}

void commit(const Tables& tables, Draft& chain) {
  if (switches(*chain.immediate) && !chain.immediate->has_switched) {
    const std::optional<Duty> former = may_serve_former_sinks(tables, chain) ? chain.duty : std::nullopt;
    pass_frames(tables, chain);
    if (former) chain.duty = former;
  }
  Candidate candidate = *std::exchange(chain.immediate, std::nullopt);
  if (switches(candidate)) drain_all(chain.committed, candidate.switched_us);
  if (candidate.kind == Candidate::retire) {
    undergo(chain.committed, LifeEvent::retire);
    // A timed put that was set after the retire is the later wish, and adds the chain again.
    const bool is_put_again = chain.timed && chain.timed->version && chain.timed->change > candidate.change;
    is_put_again ? forget_states(chain) : leave_timed_change(tables, chain, chain.committed.spec);
  } else if (candidate.version) {
    std::ranges::move(chain.committed.grants, std::back_inserter(candidate.version->grants));
    chain.committed = std::move(*candidate.version);
  }
  chain.committed.is_candidate = false;
}

void withdraw(const Tables& tables, Draft& chain, std::optional<Candidate>& place) {
  const bool was_shown = &place == &chain.immediate;
  Candidate candidate = *std::exchange(place, std::nullopt);
  Version& committed = chain.committed;
  if (candidate.previous) undo_edit(tables, chain, *candidate.previous);
  if (candidate.kind == Candidate::interruption) committed.is_candidate = false;
  if (!switches(candidate)) return;
  const Micros back_us = instant_back(tables, chain, candidate);
  // A timed change may take the frames before they could go back.
  const Micros timed_us = chain.timed && chain.timed->from_us != 0 ? chain.timed->from_us : kNever;
  if (candidate.has_switched) {
    // If its sources have yet to have their first turn for it, they may never begin it.
    const Micros lead_us =
        std::min(lead_of(*committed.spec), candidate.version ? lead_of(*candidate.version->spec) : 0);
    const Micros until_us =
        candidate.switched_us > tables.time_us + lead_us ? candidate.switched_us : std::min(back_us, timed_us);
    if (candidate.version) end_duty(chain, first_withheld(*candidate.version, until_us));
    if (committed.has_run && (!candidate.version || until_us == candidate.switched_us))
      chain.interlude = {candidate.switched_us, back_us, committed.generation};
    if (!committed.over() && committed.has_run && back_us < timed_us)
      begin_duty(*tables.plant, chain, committed, back_us);
  } else if (chain.duty && committed.until_us == candidate.from_us && back_us != 0) {
    // Nobody knows whether its sources switch before they hear, so neither version is due meanwhile.
    // Nor do they begin the old one before the way back, if they have not yet.
    const bool has_begun = chain.duty->from_us <= tables.time_us + lead_of(*committed.spec);
    end_duty(chain, has_begun ? first_withheld(committed, candidate.from_us) : chain.duty->from_us);
    chain.interlude = {std::min(candidate.from_us, chain.duty_ended_us), back_us, committed.generation};
    if (back_us < timed_us) begin_duty(*tables.plant, chain, committed, back_us);
  }
  if (candidate.version) {
    end_candidate(tables, *candidate.version, back_us);
    std::ranges::move(candidate.version->grants, std::back_inserter(committed.grants));
    if (committed.state == State::retired) committed.spec = candidate.version->spec;
    if (was_shown) committed.spec_revision = tables.revision + 1;
  }
  if (was_shown)
    give_frames(tables, committed, candidate.has_switched && candidate.version ? &*candidate.version : nullptr);
  if (back_us == 0 || committed.over() || committed.is_held || committed.until_us != candidate.from_us) return;
  // It has been told to stop, and is `running` again once its sources have confirmed the way back.
  committed.from_us = back_us;
  if (candidate.has_switched) committed.until_us = 0;
  committed.has_run = false;
}

Micros last_aborted_result_us(const ChainRecord& chain, const Version& committed) {
  Micros last_us = 0;
  for (const Holding& one : committed.grants) {
    if (!one.is_candidate || one.phase != Phase::draining || !one.spec->attached || one.from_us == 0 ||
        one.stopped_us == kNever || is_left_out(chain, one))
      continue;
    // A source that has heard late has gone on past the end of the term.
    if (const Micros end_us = std::max(end_of_term(one), one.stopped_us); one.from_us < end_us)
      last_us = std::max(last_us, end_us + latest_deadline_us(*one.spec));
  }
  return last_us;
}

void stop(const Tables& tables, Draft& chain) {
  // A retire may have been committed a little before its instant, and the sinks expect the frames until then.
  const Micros due_until_us = chain.committed.state == State::retired ? chain.duty_ended_us : 0;
  if (const Version* leading = chain.with_frames()) {
    const bool has_ended = leading->until_us != 0 && leading->until_us <= tables.time_us;
    end_duty(chain, has_ended ? first_withheld(*leading, leading->until_us) : tables.time_us);
  }
  undergo(chain.committed, LifeEvent::retire);
  // The ledger may have made a switch a little before its instant, and the old frames are due until then.
  const bool has_switched = chain.immediate && chain.immediate->has_switched;
  const Micros stop_us = std::max(tables.time_us, has_switched ? chain.immediate->switched_us : 0);
  if (chain.immediate) {
    // The status keeps the spec that it has.
    const Revision shown = (chain.immediate->version ? *chain.immediate->version : chain.committed).spec_revision;
    chain.immediate->previous.reset();
    // Nothing takes the frames back, so it does not go on until an instant for that.
    if (chain.immediate->version) drain_all(*chain.immediate->version, tables.time_us);
    withdraw(tables, chain, chain.immediate);
    chain.committed.spec_revision = shown;
  }
  drain_all(chain.committed, std::max(stop_us, due_until_us));
}

void leave_timed_change(const Tables& tables, Draft& chain, SpecPtr shown) {
  if (!chain.timed) return;
  withdraw(tables, chain, chain.timed);
  chain.committed.spec = std::move(shown);
}

void edit(const Tables& tables, Draft& chain, Version& version, const SpecPtr& spec) {
  version.spec = spec;
  version.spec_revision = tables.revision + 1;
  version.home.clear();
  for (Holding& holding : version.grants) {
    if (holding.generation == version.generation && holding.phase != Phase::draining) holding.spec = spec;
  }
  if (chain.duty && chain.duty->generation == version.generation) set_deadlines(*chain.duty, *spec);
}

}  // namespace hollowmere::ledger
