#include "ledger/draft.h"

#include <algorithm>
#include <tuple>

#include "ledger/changes/candidate.h"
#include "ledger/changes/checks.h"
#include "ledger/failures/exposure.h"
#include "ledger/grants/duty.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/orders.h"
#include "ledger/grants/roster.h"
#include "ledger/grants/state_naming.h"
#include "ledger/grants/state_rules.h"
#include "ledger/grants/stints.h"
#include "model/state.h"

namespace hollowmere::ledger {
namespace {

// An attached chain begins at a named instant too, so that its sinks know from when to expect frames.
// One that has states does not wait for its source's program, since only a grant that runs shows them to a witness.
void name_first_instant(const Tables& tables, const Draft& chain, Version& version) {
  if (!version.is_held || version.over()) return;
  const bool has_states = chain.served_grant != 0 && !version.is_candidate && has_state(*version.spec);
  if ((version.source_missing && !has_states) || !Roster(tables, version).complete()) return;
  version.is_held = false;
  // After a cold start the leader's time may be behind. A source's report names a release within a cycle of its own.
  const Micros reported_us = std::ranges::max(version.grants, {}, &Holding::start_us).start_us;
  const Micros behind_us = std::max<Micros>(0, reported_us - Cycles(*version.spec).length_us() - tables.time_us);
  version.from_us = next_instant(tables, *version.spec, *version.spec, behind_us);
  for (const Holding& old : version.grants) {
    if (old.phase == Phase::draining) version.from_us = std::max(version.from_us, end_of_term(old));
  }
}

// An abort has given the committed version the frames and no place. Once no room is about to come back to it, it is
// repaired or revoked like any other.
void end_wait_for_old_room(Draft& chain) {
  Version& committed = chain.committed;
  if (committed.has_no_place && !chain.immediate && !chain.old_room)
    committed.has_no_place = std::ranges::count(committed.grants, Flaw::unproven, &Holding::flaw) > 0;
}

void settle_duty(const Tables& tables, Draft& chain) {
  const Version* leading = chain.with_frames();
  if (leading == nullptr) return end_duty(chain, tables.time_us);
  if (chain.duty) return follow_hosts(*tables.plant, chain, *leading, tables.time_us);
  if (!leading->has_run || leading->grants.empty()) return;
  const Micros switched_us = chain.immediate ? chain.immediate->switched_us : 0;
  begin_duty(*tables.plant, chain, *leading,
             std::max({tables.time_us, leading->from_us, switched_us, leading->grants.front().start_us}));
}

bool same_candidate(const std::optional<Candidate>& a, const std::optional<Candidate>& b) {
  if (!a || !b) return !a && !b;
  const auto look = [](const Candidate& one) {
    return std::tuple(one.change, one.kind, one.state, one.at ? one.at->plant_us : 0, one.from_us, one.switched_us,
                      one.awaits_new_sources, one.has_switched, one.is_ready, one.is_proven, one.overtaken,
                      one.is_alone);
  };
  return look(*a) == look(*b) && (!a->version || same_version(*a->version, *b->version));
}

// A part that a timed change's grants have to leave, or that they would not survive though the spec asks for it.
std::optional<PartIndex> hindrance_of(const Tables& tables, const Version& version) {
  const Roster roster(tables, version);
  // Nothing is out of service, so a suspect path can wait for its verdict.
  if (roster.kept > 0 && roster.grants[0].own_grade == Grade::suspect) return std::nullopt;
  if (version.displacement && version.without.empty()) return version.displacement->cause;
  for (const Ranked& ranked : roster.kept_grants()) {
    if (ranked.own_grade > Grade::held) return ranked.worst_part;
  }
  if (!version.without.empty()) return node_part(version.without.front());
  if (!version.awaited_agents.empty()) return node_part(version.awaited_agents.front());
  if (roster.kept == 0 || !(version.protection_missing || version.standby_missing)) return std::nullopt;
  const auto works = [](const Ranked& ranked) { return ranked.works(); };
  const Exposure left = exposure_of(tables, version, family_of(tables, version, roster.kept_grants(), works));
  if (!left.missing.empty()) return left.missing.front();
  // It lacks its standby, so it depends on the node that it has.
  const std::vector<Hop>& hops = roster.grants[0].holding->grant->hops;
  const auto job = std::ranges::find_if_not(hops, is_link_resource, &Hop::resource);
  return part_of((job != hops.end() ? *job : hops.front()).resource);
}

const Version& shown_version(const Versions& all) {
  if (all.immediate && all.immediate->version) return *all.immediate->version;
  const bool is_added_later = all.committed.state == State::retired && all.timed && all.timed->version;
  return is_added_later ? *all.timed->version : all.committed;
}

// While a new spec waits, the old one has the frames. Its troubles are the chain's.
void tell_of_committed(const Tables& tables, const Version& committed, Chain& chain) {
  const bool is_in_trouble = committed.state == State::displaced || committed.state == State::revoked;
  chain.state = is_in_trouble ? committed.state : State::admitted;
  std::tie(chain.trouble, chain.displacement) = std::tie(committed.trouble, committed.displacement);
  std::tie(chain.degraded, chain.unheard) = std::tie(committed.degraded, committed.unheard);
  chain.without = committed.without;
  chain.is_failing = committed.is_failing;
  // The status promises only what the grants of both keep.
  const Roster roster(tables, committed);
  if (asks_for_protection(*chain.spec) && roster.delivers())
    add_exposure(tables, committed, roster, committed.is_releasing(), chain);
  note_gap_of_draining(tables, committed, chain);
}

void list_all_grants(const Version& shown, Chain& chain) {
  for (const Version* version : chain.all_versions()) {
    if (version != &shown) chain.grants.insert(chain.grants.end(), version->grants.begin(), version->grants.end());
  }
  std::ranges::stable_partition(chain.grants, [](const Holding& holding) { return holding.phase != Phase::draining; });
}

}  // namespace

Draft::Draft(const Chain& chain)
    : ChainRecord(chain), Versions(chain.versions ? **chain.versions : Versions{chain.committed()}) {}

Draft::Draft(const SpecPtr& spec) : Versions{{.spec = spec, .state = State::retired}} {}

absl::InlinedVector<Version*, 3> Draft::all_versions() {
  absl::InlinedVector<Version*, 3> all{&committed};
  if (immediate && immediate->version) all.push_back(&*immediate->version);
  if (timed && timed->version) all.push_back(&*timed->version);
  return all;
}

Version* Draft::with_frames() {
  if (immediate && immediate->has_switched)
    return immediate->version && !immediate->version->over() ? &*immediate->version : nullptr;
  return committed.over() ? nullptr : &committed;
}

Version* Draft::version_of(Revision generation) {
  for (Version* version : all_versions()) {
    if (version->generation == generation) return version;
  }
  return nullptr;
}

Draft::Held Draft::find_grant(GrantId grant) {
  for (Version* version : all_versions()) {
    const auto found = std::ranges::find(version->grants, grant, &Holding::id);
    if (found != version->grants.end()) return {version, &*found};
  }
  return {};
}

void settle(const Tables& tables, const Chain* before, Draft& chain) {
  note_statefulness(tables, chain);
  if (has_former_duty(chain, chain.committed) &&
      (has_confirmed(tables, chain) || has_ordered_more(chain) || chain.timed))
    pass_former_duty(*tables.plant, chain, chain.committed);
  if (before != nullptr && before->committed().generation != chain.committed.generation)
    renew_timed_checklists(tables, chain);
  align_timed_change(tables, chain);
  give_orders(tables, before, chain);
  if (chain.immediate) {
    Candidate& candidate = *chain.immediate;
    if (candidate.awaits_new_sources && has_confirmed(tables, chain, *candidate.version->spec)) {
      candidate.awaits_new_sources = false;
      candidate.from_us = std::max(candidate.from_us, candidate.switched_us);
      give_orders(tables, before, chain);
    }
    if (is_time_to_switch(tables, chain)) pass_frames(tables, chain);
  }
  end_wait_for_old_room(chain);
  for (Version* version : chain.all_versions()) {
    note_unanswered_ends(*version);
    settle(tables, *version, has_confirmed(tables, chain, *version->spec));
  }
  name_first_instant(tables, chain, chain.committed);
  if (Version* leading = chain.with_frames())
    name_first_instant(tables, chain, *leading);  // if it is readmitted on trial
  give_orders(tables, before, chain);
  give_stints(tables, before, chain);
  settle_duty(tables, chain);
  if (!has_former_duty(chain, chain.committed)) follow_stints(before, chain, chain.with_frames());
  note_witnesses(tables, chain);
  note_sinks_without_copy(tables, before, chain);
  note_state_names(tables, before, chain);
  note_state_limits(chain);
  if (chain.immediate) note_progress(tables, chain, *chain.immediate);
  if (chain.timed) note_progress(tables, chain, *chain.timed);
  if (!chain.aborting.empty() && has_confirmed(tables, chain) &&
      last_aborted_result_us(chain, chain.committed) <= tables.time_us)
    chain.aborting.clear();
}

bool same_status(const Chain& before, const Draft& after) {
  const auto look = [](const ChainRecord& one) {
    return std::tie(one.duty, one.failed_change, one.order, one.unconfirmed, one.aborting, one.old_room, one.stints,
                    one.state_claims, one.interlude);
  };
  const bool is_renamed = !after.state_names.empty() && has_misnamed_spec(before);
  if (is_renamed || look(before) != look(after) || !same_version(before.committed(), after.committed)) return false;
  if (!before.versions) return !after.immediate && !after.timed;
  return same_candidate((*before.versions)->immediate, after.immediate) &&
         same_candidate((*before.versions)->timed, after.timed);
}

Chain status_of(const Tables& tables, Draft draft) {
  ChainRecord& record = draft;
  if (!draft.immediate && !draft.timed) return {std::move(draft.committed), std::move(record), {}};
  const auto all = std::make_shared<const Versions>(std::move(static_cast<Versions&>(draft)));
  const Version& shown = shown_version(*all);
  Chain chain{shown, std::move(record), {all}};
  if (const std::optional<Candidate>& immediate = all->immediate; immediate && immediate->kind == Candidate::retire) {
    // A chain that still drives its PLC is not over.
    if (immediate->has_switched || !shown.spec->attached || all->committed.over())
      static_cast<Version&>(chain) = {shown.spec, State::retired, shown.generation, shown.spec_revision, shown.grants};
  } else if (immediate && immediate->version && all->committed.has_frames && all->committed.state != State::retired) {
    tell_of_committed(tables, all->committed, chain);
  } else if (all->timed && all->timed->version && &shown == &*all->timed->version) {
    // Nothing is due before its time, so a lost path only hinders it.
    chain.state = State::admitted;
    chain.trouble.reset();
    chain.displacement.reset();
  }
  list_all_grants(shown, chain);
  if (const std::optional<Candidate>& timed = all->timed) {
    Timed next{.at = *timed->at, .change = timed->change, .is_armed = timed->state == ChangeState::armed};
    if (timed->version) {
      std::tie(next.spec, next.generation) = std::tie(timed->version->spec, timed->version->generation);
      chain.hindrance = hindrance_of(tables, *timed->version);
    }
    chain.timed = std::make_shared<const Timed>(std::move(next));
  }
  return chain;
}

}  // namespace hollowmere::ledger
