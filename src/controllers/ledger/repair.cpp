// The ledger's rules for displaced chains: who gets room first, who gives way, and when a revocation stands.

#include <fmt/core.h>
#include <algorithm>

#include "ledger/candidate.h"
#include "ledger/ledger.h"
#include "ledger/lifecycle.h"
#include "ledger/roster.h"
#include "model/protection.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// The version is displaced by its own failure again, and is then placed or revoked like any other.
void take_repair(const Plant& plant, Version& version, GrantId grant, const Right& winner) {
  const auto holding = std::ranges::find(version.grants, grant, &Holding::id);
  Refusal trouble{.reason = Reason::path_failed, .part = holding->repairs->cause};
  trouble.message = fmt::format(
      "{} on its path has failed, and {}, {}, needed its new place", describe(plant, *version.spec, *holding->repairs),
      winner.version->id(),
      winner.turn.first < turn_of(*version.spec).first ? "of a higher priority" : "with a tighter deadline");
  version.trouble = std::make_shared<const Refusal>(std::move(trouble));
  version.displacement = holding->repairs;
  version.grants.erase(holding);
}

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

// A real sink takes the first copy, which must not be one that lacks an input.
bool may_run_beside_a_repair(const Tables& tables, const Holding& rest) {
  return !rest.spec->attached || remnant_of(tables, rest).spared.empty();
}

// Its new spec waits for nothing but its own stages, so it is displaced until that runs.
bool awaits_its_successor(const Draft& chain) {
  const std::optional<Candidate>& own = chain.immediate;
  return own && own->is_alone && own->version && own->version->state != State::displaced && !is_idle(*own->version);
}

}  // namespace

bool Ledger::competes(std::span<const GrantPtr> grants) const {
  return std::ranges::any_of(
      grants, [&](const GrantPtr& grant) { return contention_.displaced.want(tables_, occupancy_, *grant); });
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
  for (ChainPtr& present : chains) {
    std::vector<GrantId> lost;
    for (const Version* version : present->all_versions()) {
      // A status that says `admitted` has a grant for its spec.
      if (!version->has_frames && version->generation == present->generation) continue;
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
}

Outcome Ledger::run(const Repair& repair) {
  if (repair.plant_version != tables_.plant_version) return {.again = true};
  // What this round frees itself, its planner has known of.
  const bool is_current = repair.basis == tables_.reliefs;
  Outcome outcome;
  for (const Repair::Item& item : repair.items) {
    // A chain may have recovered, moved or ended since the round was planned.
    const ChainPtr before = find(item.id);
    const auto is_planned_for = [&](const Version* version) {
      return version->generation == item.generation && version->spec_revision == item.spec_revision;
    };
    if (!before || std::ranges::none_of(before->all_versions(), is_planned_for)) continue;
    if (item.revocation) {
      revoke(before, item, is_current);
    } else if (auto need = need_of(tables_, *before)) {
      for (const Need& later : later_needs_of(tables_, *before)) {
        if (is_planned_for(later.version)) need = later;
      }
      if (!is_planned_for(need->version)) continue;
      if (item.twin != 0) need = need_while_stuck(tables_, *need).value_or(*need);
      const bool waits = !place(before, *need, item);
      if (item.promotes && need->may_promote() && find(item.id) == before) {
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
        version.displacement && tables_.time_us < version.displacement->began_us() + micros(timers::kRecheckUntil);
    if (has_time && !is_current) return;
  }
  if (chain.immediate && chain.immediate->version && &version == &*chain.immediate->version) {
    const RefusalPtr why = no_result(item.id, (*item.revocation)->message);
    if (drive(chain.immediate->change, {.kind = Event::no_place, .why = why})) return;
    // It leaves a change that is made all the same, and has one more try in the room of its old spec.
    commit(tables_, chain);
  } else if (version.over() || (version.has_frames && !awaits_its_successor(chain))) {
    undergo(version, LifeEvent::revoke, *item.revocation);
    if (chain.immediate && chain.immediate->kind == Candidate::interruption) commit(tables_, chain);
  } else {
    version.has_no_place = true;
  }
  publish(before, std::move(chain));
}

ChainPtr Ledger::readmit(const ChainPtr& before, const std::vector<GrantPtr>& booked) {
  Draft chain(*before);
  const Version& lost = before->committed();
  begin_version(
      chain,
      {.spec = lost.spec, .generation = tables_.revision + 1, .spec_revision = lost.spec_revision, .home = lost.home},
      booked);
  return publish(before, std::move(chain));
}

// False if the chain has a path, and must wait for those that have none. An item that has lost a race does nothing.
bool Ledger::place(const ChainPtr& before, const Need& need, const Repair::Item& item) {
  const bool moves_whole = need.kind == Need::protection && item.twin == 0;
  const bool adds_twins = need.kind == Need::protection && !moves_whole;
  if (item.grants.empty() || item.twin != (adds_twins ? need.best->id : 0)) return true;
  const auto is_closed = [&](PartIndex part) { return !is_open_to(tables_, need, part, need.has_last_resort()); };
  if (std::ranges::any_of(item.grants, [&](const GrantPtr& grant) {
        return any_part(plant(), *grant, is_closed) || !tables_.programs->can_run(*grant);
      }))
    return true;

  if (need.kind == Need::readmission) {
    if (!book_all(item.grants)) return true;
    if (yields(item.grants)) return false;
    readmit(before, item.grants);
    return true;
  }

  Draft chain(*before);
  Version& version = *chain.version_of(need.version->generation);
  std::vector<GrantPtr> replaced;
  std::erase_if(version.grants, [&](const Holding& holding) {
    const bool goes =
        std::ranges::count(item.replaces, holding.id) > 0 && gives_up(tables_, need, holding, need.is_last_chance());
    if (goes) replaced.push_back(holding.grant);
    return goes;
  });
  if (!book_instead(item.grants, replaced) &&
      !(need.has_last_resort() && preempt(right_of(*need.version), item, replaced)))
    return true;
  const bool is_pruned = need.mends_a_graph() && is_what_is_left(*need.version, item.grants);
  const bool comes_first = (need.kind == Need::path && version.has_frames) || is_pruned ||
                           (need.has_lost_a_sink && !contention_.displaced.has_priority_above(priority_of(*before)));
  if (!comes_first && yields(item.grants)) return false;
  for (Holding& holding : version.grants) holding.superseded |= moves_whole && !holding.grant->is_fallback();
  const bool regains_a_sink = need.has_lost_a_sink && !is_pruned;
  if (regains_a_sink) keep_spared_sinks(chain, version, need, item);
  add_grants(chain, version, item.grants, item.twin);
  if (moves_whole) version.grants[version.grants.size() - item.grants.size()].purpose = Purpose::heal;
  // What stands in for a provisional grant, or beside it, is provisional too.
  const bool ends_outage = need.is_outage() && !is_pruned;
  const bool inherits =
      need.best != nullptr && (is_provisional(tables_, *need.best) || need.best->phase == Phase::installing);
  for (Holding& added : std::span(version.grants).last(item.grants.size())) {
    added.repairs = ends_outage ? need.version->displacement : inherits ? need.best->repairs : std::nullopt;
  }
  publish(before, std::move(chain));
  return true;
}

// The graph's repair can be taken back, so what is left of its old grant runs beside that for so long.
void Ledger::keep_spared_sinks(Draft& chain, Version& version, const Need& need, const Repair::Item& item) {
  auto rest = std::ranges::find(version.grants, need.best->id, &Holding::id);
  if (need.kind == Need::branch) {
    if (!item.remnant || !is_what_is_left(version, {*item.remnant}) || !book_all({*item.remnant})) return;
    add_grants(chain, version, {*item.remnant});
    rest = version.grants.end() - 1;
  }
  if (rest != version.grants.end() && may_run_beside_a_repair(tables_, *rest))
    rest->stays_until_us = version.displacement->began_us() + micros(timers::kPromise);
}

// Books the item's grants if they fit without the yielding ones and without its victims, which then lose theirs.
bool Ledger::preempt(const Right& right, const Repair::Item& item, std::vector<GrantPtr> yielding) {
  std::vector<const Repair::Victim*> victims;
  for (const Repair::Victim& victim : item.preempts) {
    const ChainPtr other = find(victim.id);
    if (!other) continue;
    const auto holding = std::ranges::find(other->grants, victim.grant, &Holding::id);
    if (holding == other->grants.end() || !may_preempt(tables_, right, *other, *holding)) continue;
    if (std::ranges::count(yielding, holding->grant) > 0) continue;
    yielding.push_back(holding->grant);
    victims.push_back(&victim);
  }
  if (victims.empty() || !book_instead(item.grants, yielding)) return false;
  // Those that free come first, so that no revision is overbooked.
  for (const Repair::Victim* victim : victims) {
    const ChainPtr other = find(victim->id);
    Draft loser(*other);
    Version* version = loser.find_grant(victim->grant).version;
    if (version == nullptr) continue;  // it went with its twin
    take_repair(plant(), *version, victim->grant, right);
    publish(other, std::move(loser));
  }
  return true;
}

}  // namespace hollowmere::ledger
