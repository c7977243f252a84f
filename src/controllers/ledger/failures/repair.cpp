// How the ledger checks and applies a round of repairs. Who gets scarce room has been decided by the leader.

#include <fmt/core.h>
#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/failures/hit.h"
#include "ledger/grants/book_chains.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/roster.h"
#include "ledger/ledger.h"
#include "model/protection.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// Whether a graph's new grants have no hop but those that it holds already.
bool is_what_is_left(const Version& version, const std::vector<GrantPtr>& grants) {
  return std::ranges::all_of(grants, [&](const GrantPtr& grant) {
    return std::ranges::all_of(walk(*version.spec, *grant), [&](const WalkedHop& hop) {
      return std::ranges::any_of(version.grants, [&](const Holding& own) {
        return (grant->is_fallback() || !own.grant->is_fallback()) && has_hop(*own.grant, *hop.hop, hop.message);
      });
    });
  });
}

// Whether what is left of a graph's grant can serve its spared sinks beside a repair. A real sink takes the first copy,
// which must not be one that lacks an input.
bool can_keep_spared_sinks(const Tables& tables, const Need& need, const Repair::Item& item) {
  if (need.spec().attached && !remnant_of(tables, *need.best).spared.empty()) return false;
  return need.kind != Need::branch || (item.remnant && is_what_is_left(*need.version, {*item.remnant}));
}

// Its new spec waits for nothing but its own stages, or takes over within the two seconds. So the chain is displaced
// until that runs.
bool awaits_its_successor(const Versions& chain) {
  const std::optional<Candidate>& own = chain.immediate;
  if (!own || !own->version || own->version->state == State::displaced || is_idle(*own->version)) return false;
  const std::optional<Displacement>& failure = chain.committed.displacement;
  return own->is_alone ||
         (own->from_us != 0 && failure && own->from_us <= failure->began_us() + micros(timers::kLastRepair));
}

// A revoked chain stays so until a put, unless it has asked to be readmitted. So a change that would switch it on again
// later cannot be made as it stands.
bool cannot_switch_if_revoked(const Versions& chain) {
  const std::optional<Candidate>& own = chain.immediate;
  return own && own->version && chain.committed.has_frames && !chain.committed.over() && !own->version->spec->readmit &&
         !awaits_its_successor(chain);
}

// Whether a new spec that has found no place takes its chain out of a change that is made all the same. That holds for
// a timed one that had no place at its instant, and where there is no way back and nothing left to try. Any other loss
// of a place is a failure of the change.
bool leaves_its_change(const Change& change, const Candidate& own, const Version& version) {
  if (change.interrupts) return !version.spec->attached || version.has_run;
  return !version.has_run && has_lost_it_by_its_time(own);
}

// A repair that is so late shows that no controller was working. After the final verdict a chain may have waited for a
// place in doubt, so only the end of its two seconds shows that.
bool follows_an_absence(const Tables& tables, const Displacement& failure, bool is_final) {
  return tables.time_us > failure.began_us() + (is_final ? micros(timers::kPromise) : micros(timers::kLastRepair));
}

// Whether the end of an immediate change can leave that timed version as the chain's only one.
bool may_wait_for_its_time(const Chain& chain, const Version& version) {
  const Candidate* own = chain.immediate();
  return own != nullptr && chain.timed && chain.next().generation == version.generation &&
         (own->kind == Candidate::retire || chain.committed().state == State::retired);
}

// As Ledger::book_instead, but the levels move only once, and are not worked out afresh for a "no". Beside both grants
// they would rise far and fall again, so after a "yes" they settle only when the yielding ones are released.
bool exchange(Occupancy& occupancy, const AttachedPrograms& programs, std::span<const GrantPtr> grants,
              std::span<const GrantPtr> yielding) {
  bool fits = true;
  Unsettled until_booked(occupancy);
  for (const GrantPtr& grant : yielding) occupancy.release(*grant);
  for (const GrantPtr& grant : grants) fits &= occupancy.book(grant) && occupancy.is_served(*grant, programs);
  if (fits) until_booked.settle();
  fits =
      fits && std::ranges::none_of(grants, [&](const GrantPtr& grant) { return overbooks_a_port(occupancy, *grant); });
  Unsettled until_published(occupancy);
  for (const GrantPtr& grant : fits ? std::span<const GrantPtr>() : grants) occupancy.release(*grant);
  for (const GrantPtr& grant : yielding) occupancy.book(grant);
  if (!fits) until_published.settle();
  return fits;
}

// Null if the chain has moved or ended since the round was planned.
const Version* planned_version(const ChainPtr& chain, const Repair::Item& item) {
  if (!chain) return nullptr;
  for (const Version* version : chain->all_versions()) {
    if (version->generation == item.generation && version->spec_revision == item.spec_revision) return version;
  }
  return nullptr;
}

}  // namespace

bool Ledger::competes(std::span<const GrantPtr> grants) const {
  return std::ranges::any_of(grants,
                             [&](const GrantPtr& grant) { return contention_.want(tables_, occupancy_, *grant); });
}

// Gives the grants back if they take room that a displaced chain is waiting for.
bool Ledger::yields(const std::vector<GrantPtr>& booked) {
  if (!competes(booked)) return false;
  for (const GrantPtr& grant : booked) occupancy_.release(*grant);
  return true;
}

bool Ledger::must_wait(const Decide& decide) const {
  return decide.plant_version == tables_.plant_version && std::ranges::any_of(decide.steps, [&](const Step& step) {
           const Put* put = std::get_if<Put>(&step);
           return put != nullptr && competes(put->grants);
         });
}

// Of a part, or of a grant that is about to be released.
void Ledger::count_opening(const Grant* freed) {
  ++tables_.openings;
  if (contention_.displaced.empty()) return;
  // A failure frees thousands of grants at once, which are not worth weighing one by one.
  if (freed == nullptr || !tables_.takes_grant(*freed) ||
      contention_.displaced.is_contested(tables_, occupancy_, *freed))
    ++tables_.reliefs;
}

// While nobody waits for room they stay, and a chain that is still starting elsewhere can go back to its own.
void Ledger::free_lost_grants(std::span<ChainPtr> chains) {
  if (contention_.displaced.empty()) return;
  Unsettled unsettled(occupancy_);
  for (ChainPtr& present : chains) {
    std::vector<GrantId> lost;
    for (const Version* version : present->all_versions()) {
      // A status that says `admitted` has a grant for its spec.
      if (!version->has_frames &&
          (version->generation == present->generation || may_wait_for_its_time(*present, *version)))
        continue;
      for (const Holding& holding : version->grants) {
        if (is_forfeit(tables_, *version, holding)) lost.push_back(holding.id);
      }
    }
    if (lost.empty()) continue;
    Draft chain(*present);
    for (Version* version : chain.all_versions())
      std::erase_if(version->grants, [&](const Holding& holding) { return std::ranges::count(lost, holding.id) > 0; });
    present = publish(present, std::move(chain));
  }
  unsettled.settle();
}

Outcome Ledger::run(const Repair& repair) {
  if (repair.plant_version != tables_.plant_version) return {.again = true};
  // A revocation stands only if the room is as its planner has seen it. That planner has known what the round's
  // placements free, but has taken all of them to succeed, and has not known what the end of a change frees.
  const auto has_seen_all = [&] { return repair.basis == tables_.reliefs || repair.basis == kAnyBasis; };
  const bool was_current = has_seen_all();
  std::vector<const Repair::Item*> rest;
  for (const Repair::Item& item : repair.items) {
    if (is_resting(item.id)) {
      const ChainPtr chain = find(item.id);
      const std::optional<Need> need = chain ? need_of(tables_, *chain) : std::nullopt;
      if (need && need->is_last_chance() && need->is_outage()) expel(chain);
      continue;
    }
    const ChainPtr before = item.revocation ? find(item.id) : nullptr;
    const Version* version = planned_version(before, item);
    if (version == nullptr ||
        (version == &before->committed() && !(before->versions && cannot_switch_if_revoked(**before->versions)))) {
      rest.push_back(&item);
      continue;
    }
    revoke(before, item, was_current);
    advance_changes();
  }
  bool is_current = has_seen_all();
  Outcome outcome;
  for (const Repair::Item* next : rest) {
    const Repair::Item& item = *next;
    const ChainPtr before = find(item.id);
    const Version* version = planned_version(before, item);
    if (version == nullptr) continue;
    if (item.revocation) {
      revoke(before, item, is_current);
    } else if (auto need = need_of(tables_, *before)) {
      for (const Need& later : later_needs_of(tables_, *before)) {
        if (later.version == version) need = later;
      }
      if (need->version != version || (item.is_loser && !need->is_outage())) continue;
      if (item.twin != 0) need = need_while_stuck(tables_, *need).value_or(*need);
      const bool waits = !place(before, *need, item);
      const bool has_failed = find(item.id) == before;
      is_current &= item.grants.empty() || !has_failed || !need->is_outage();
      if (item.promotes && need->may_promote() && has_failed) {
        promote(before, *need);
      } else {
        outcome.waits |= waits;
      }
    }
  }
  return outcome;
}

// A version has had its last try. Only one that has the frames, and nothing to fall back on, is revoked for that.
void Ledger::revoke(const ChainPtr& before, const Repair::Item& item, bool is_current) {
  Draft chain(*before);
  Version& version = *chain.version_of(item.generation);
  if (version.state != State::revoked) {
    const auto need = need_of(tables_, *before);
    if (!need || !need->is_last_chance() || need->version->generation != item.generation) return;
    const bool has_time =
        version.displacement && tables_.time_us < version.displacement->began_us() + micros(timers::kLastRepair);
    if (has_time && !is_current) return;
  }
  const std::optional<Candidate>& own = chain.immediate;
  const bool is_new = own && (own->version ? &version == &*own->version
                                           : own->kind == Candidate::interruption && &version == &chain.committed);
  const ChangePtr change = is_new ? find_change(own->change) : nullptr;
  const bool leaves = change && leaves_its_change(*change, *own, version);
  if (change && !leaves &&
      drive(change->id, {.kind = Event::failure, .why = no_result(item.id, (*item.revocation)->message)}))
    return;
  const bool cannot_switch = &version == &chain.committed && cannot_switch_if_revoked(chain);
  if (cannot_switch) {
    // If there is time after the abort, it has one more try, in the room of the new specs too.
    const std::string why =
        fmt::format("chain {} has lost its place before the switch: {}", item.id, (*item.revocation)->message);
    if (drive(own->change, {.kind = Event::failure, .why = make_refusal(Reason::path_failed, why)}))
      return revoke(find(item.id), item, false);
  }
  if (leaves && own->version) {
    commit(tables_, chain);  // it has one more try, in the room of its old spec
  } else if (version.over() || (version.has_frames && !awaits_its_successor(chain))) {
    undergo(version, LifeEvent::revoke, *item.revocation);
    if (leaves) commit(tables_, chain);
    if (cannot_switch) withdraw(tables_, chain, chain.immediate);
  } else {
    version.has_no_place = true;
  }
  publish(before, std::move(chain));
}

ChainPtr Ledger::readmit(const ChainPtr& before, const std::vector<GrantPtr>& booked) {
  Draft chain(*before);
  const Version& lost = before->leading();
  Version version{
      .spec = lost.spec, .generation = tables_.revision + 1, .spec_revision = lost.spec_revision, .home = lost.home};
  version.is_candidate = lost.is_candidate;
  if (&lost == &before->committed()) {
    begin_version(chain, std::move(version), booked);
  } else {
    // It was revoked in a trial that a failure no longer aborts, and goes on with that.
    version.is_held = lost.spec->attached && !tables_.programs->assumed;
    add_grants(chain, chain.immediate->version.emplace(std::move(version)), booked);
  }
  return publish(before, std::move(chain));
}

// False if the chain has a path, and must wait for those that have none. An item that has lost a race does nothing.
bool Ledger::place(const ChainPtr& before, const Need& need, const Repair::Item& item) {
  const bool moves_whole = need.kind == Need::protection && item.twin == 0;
  const bool adds_twins = need.kind == Need::protection && !moves_whole;
  if (item.grants.empty() || item.twin != (adds_twins ? need.best->id : 0)) return true;
  const auto is_closed = [&](PartIndex part) { return !is_open_to(tables_, need, part, need.has_last_resort()); };
  if (std::ranges::any_of(item.grants, [&](const GrantPtr& grant) {
        return any_part(plant(), *grant, is_closed) ||
               takes_a_closed_way(tables_, need, *grant, need.has_last_resort()) || !tables_.programs->can_run(*grant);
      }))
    return true;

  if (need.kind == Need::readmission) {
    if (!book_all(item.grants)) return true;
    if (yields(item.grants)) return false;
    readmit(before, item.grants);
    return true;
  }

  const bool is_pruned = need.mends_a_graph() && is_what_is_left(*need.version, item.grants);
  const bool regains_a_sink = need.has_lost_a_sink && !is_pruned;
  // Taking such a repair back would stop the spared sinks too, so it is made only in the final solve.
  if (regains_a_sink && !need.is_final() && !can_keep_spared_sinks(tables_, need, item)) return false;

  Draft chain(*before);
  Version& version = *chain.version_of(need.version->generation);
  std::vector<GrantPtr> replaced;
  std::erase_if(version.grants, [&](const Holding& holding) {
    const bool goes =
        std::ranges::count(item.replaces, holding.id) > 0 && gives_up(tables_, need, holding, need.is_last_chance());
    if (goes) replaced.push_back(holding.grant);
    return goes;
  });
  const bool comes_first = (need.kind == Need::path && version.has_frames) || is_pruned ||
                           (need.has_lost_a_sink && !contention_.displaced.has_priority_above(priority_of(*before)));
  const bool is_out = plant().has_segments() && need.is_waiting() && version.has_frames;
  const bool is_exchanged = is_out && exchange(occupancy_, *tables_.programs, item.grants, replaced);
  if (is_out && !is_exchanged && !need.is_final()) return true;
  if (!is_exchanged && !book_instead(item.grants, replaced)) {
    // Its losers would give up their repairs for room that it then had to leave to others.
    if (!comes_first && !item.preempts.empty()) return false;
    if (!need.has_last_resort() || !preempt(need.spec(), item, replaced)) return true;
  }
  if (!comes_first && yields(item.grants)) return false;
  for (Holding& holding : version.grants) holding.superseded |= moves_whole && !holding.grant->is_fallback();
  const bool can_give_way = !regains_a_sink || keep_spared_sinks(chain, version, need, item);
  add_grants(chain, version, item.grants, item.twin);
  if (moves_whole) version.grants[version.grants.size() - item.grants.size()].purpose = Purpose::heal;
  // What stands in for a flagged repair, or beside it, is flagged too.
  const bool ends_outage = need.is_outage() && !is_pruned;
  const bool inherits =
      need.best != nullptr && (is_flagged(tables_, *need.best) || need.best->phase == Phase::installing);
  for (Holding& added : std::span(version.grants).last(item.grants.size())) {
    added.repairs = ends_outage ? need.version->displacement : inherits ? need.best->repairs : std::nullopt;
    if (ends_outage && added.repairs && follows_an_absence(tables_, *added.repairs, need.is_final()))
      excuse_absence(tables_, *added.repairs);
    added.is_flagged =
        added.repairs && !added.grant->is_fallback() && (ends_outage ? can_give_way : need.best->is_flagged);
  }
  publish(before, std::move(chain));
  return true;
}

// What is left of the graph's old grant runs beside its repair for as long as that can be taken back. False if nothing
// does.
bool Ledger::keep_spared_sinks(Draft& chain, Version& version, const Need& need, const Repair::Item& item) {
  if (!can_keep_spared_sinks(tables_, need, item)) return false;
  auto rest = std::ranges::find(version.grants, need.best->id, &Holding::id);
  if (need.kind == Need::branch) {
    if (!book_all({*item.remnant})) return false;
    add_grants(chain, version, {*item.remnant});
    rest = version.grants.end() - 1;
  }
  if (rest == version.grants.end()) return false;
  rest->stays_until_us = version.displacement->began_us() + micros(timers::kPromise);
  return true;
}

// Books the item's grants if they fit without the yielding ones and without its losers' repairs, which are then taken
// back. Each must be flagged.
bool Ledger::preempt(const Spec& winner, const Repair::Item& item, std::vector<GrantPtr> yielding) {
  std::vector<Repair::Loser> losers;
  for (const Repair::Loser& named : item.preempts) {
    const ChainPtr other = find(named.id);
    if (!other || named.id == item.id || std::ranges::count(losers, named.id, &Repair::Loser::id) > 0) continue;
    Repair::Loser loser{named.id};
    for (const Holding& holding : other->grants) {
      if (std::ranges::count(named.repairs, holding.id) == 0 || !hit_by(tables_, holding)) continue;
      loser.repairs.push_back(holding.id);
      yielding.push_back(holding.grant);
    }
    if (!loser.repairs.empty()) losers.push_back(std::move(loser));
  }
  if (losers.empty() || !book_instead(item.grants, yielding)) return false;
  // Those that free come first, so that no revision is overbooked.
  for (const Repair::Loser& loser : losers) {
    const ChainPtr before = find(loser.id);
    Draft chain(*before);
    give_way(tables_, chain, loser.repairs, winner);
    publish(before, std::move(chain));
  }
  return true;
}

}  // namespace hollowmere::ledger
