#include "converter/frozen/ledger/moves.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "converter/frozen/ledger/drained_hosts.h"
#include "converter/frozen/ledger/home.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/old_room.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

bool is_at_rest(const Tables& tables, const Chain& chain) {
  const auto is_open = [&](const Holding& holding) { return tables.takes_grant(*holding.grant); };
  return !chain.timed && !is_changing(chain) && std::ranges::all_of(chain.grants, is_open);
}

bool runs_well(const Chain& chain, const std::optional<Need>& need) {
  return chain.state == State::running && (!need || need->kind == Need::protection || need->kind == Need::regrowth);
}

bool heals(Purpose purpose) { return purpose == Purpose::heal || purpose == Purpose::yield; }

std::vector<GrantPtr> without(std::vector<GrantPtr> grants, const std::vector<GrantPtr>& others) {
  const absl::flat_hash_set<GrantPtr> gone(others.begin(), others.end());
  std::erase_if(grants, [&](const GrantPtr& grant) { return gone.contains(grant); });
  return grants;
}

}  // namespace

bool is_changing(const Chain& chain) {
  return std::ranges::any_of(chain.grants, [](const Holding& holding) { return holding.phase != Phase::active; });
}

bool is_movable(const Tables& tables, const Chain& chain) {
  return chain.state == State::running && is_at_rest(tables, chain) && !need_of(tables, chain);
}

bool can_make_way(const Tables& tables, const Chain& chain) {
  if (!tables.has_rules_of(kRelease040)) return is_movable(tables, chain);
  const auto is_unwell = [&](PartIndex part) { return tables.health[part].condition != Condition::healthy; };
  const auto is_well = [&](const Holding& holding) {
    return tables.programs->can_run(*holding.grant) && !any_part(*tables.plant, *holding.grant, is_unwell);
  };
  return !chain.timed && !is_changing(chain) && std::ranges::all_of(chain.grants, is_well) &&
         runs_well(chain, need_of(tables, chain));
}

bool can_be_healed(const Tables& tables, const Chain& chain) {
  if (!tables.has_rules_of(kRelease030) || !is_at_rest(tables, chain)) return false;
  const std::optional<Need> need = need_of(tables, chain);
  if (need && need->kind == Need::readmission) return !drained_host_of(tables, *revoked_spec(chain));
  return runs_well(chain, need);
}

// A new grant is installed as quickly as a repair. It then starts within a period or two, and overlaps the old one by
// two more.
Micros longest_move(const Spec& spec) {
  return micros(timers::kPromise) + startup_of(spec) + 4 * Cycles(spec).length_us() +
         2 * Micros{latest_deadline_us(spec)};
}

std::vector<GrantPtr> grants_of(std::span<const NominationPtr> nominations) {
  std::vector<GrantPtr> grants;
  for (const NominationPtr& nomination : nominations) {
    for (const Put& put : nomination->puts) grants.insert(grants.end(), put.grants.begin(), put.grants.end());
    for (const Move& move : nomination->later) grants.insert(grants.end(), move.grants.begin(), move.grants.end());
  }
  return grants;
}

NominationIndex::NominationIndex(std::span<const NominationPtr> nominations) {
  for (const NominationPtr& nomination : nominations) {
    first_end_ = std::min(first_end_, nomination->until_us);
    for (const Put& put : nomination->puts) by_id_.emplace(put.spec->id, nomination);
    for (const GrantPtr& grant : grants_of({&nomination, 1})) {
      for (const Hop& hop : grant->hops) by_resource_[hop.resource].push_back(grant);
    }
  }
}

std::vector<NominationPtr> NominationIndex::of(const Decide& decide) const {
  std::vector<NominationPtr> own;
  if (by_id_.empty()) return own;
  for (const Step& step : decide.steps) {
    const auto found = by_id_.find(id_of(step));
    if (found != by_id_.end() && std::ranges::count(own, found->second) == 0) own.push_back(found->second);
  }
  return own;
}

std::vector<GrantPtr> NominationIndex::rivals(std::span<const GrantPtr> grants) const {
  std::vector<GrantPtr> rivals;
  absl::flat_hash_set<const Grant*> seen;
  for (const GrantPtr& grant : grants) {
    for (const Hop& hop : grant->hops) {
      const auto found = by_resource_.find(hop.resource);
      if (found == by_resource_.end()) continue;
      for (const GrantPtr& rival : found->second) {
        if (seen.insert(rival.get()).second) rivals.push_back(rival);
      }
    }
  }
  return rivals;
}

// Whether the grants fit without the yielding ones, and beside what is nominated for others. Books nothing.
bool Ledger::spares_nominations(const Decide& decide, const std::vector<GrantPtr>& grants,
                                const std::vector<GrantPtr>& yielding) {
  const std::vector<GrantPtr> own = room_of(*this, decide);
  const std::vector<GrantPtr> rivals = without(nominated_.rivals(grants), own);
  // Its own nominated grants were checked when they were made. Later nominations may overlap the chains that are
  // still leaving, which would count that room twice.
  if (rivals.empty() || std::ranges::equal(own, grants, [](const auto& a, const auto& b) { return *a == *b; }))
    return true;
  const auto fits = [&](const std::vector<GrantPtr>& beside, const std::vector<GrantPtr>& gone) {
    for (const GrantPtr& grant : beside) occupancy_.book(grant);
    const bool is_booked = book_instead(grants, gone);
    for (const GrantPtr& grant : is_booked ? grants : std::span<const GrantPtr>()) occupancy_.release(*grant);
    for (const GrantPtr& grant : beside) occupancy_.release(*grant);
    return is_booked;
  };
  return fits(rivals, yielding) || std::ranges::any_of(old_rooms(*this, decide), [&](const OldRoom& room) {
           std::vector<GrantPtr> gone = yielding;
           std::ranges::copy(without(room.added, yielding), std::back_inserter(gone));
           std::ranges::copy(without(room.changed, yielding), std::back_inserter(gone));
           return fits(without(rivals, room.kept), yielding) && fits(rivals, gone);
         });
}

void Ledger::end_nominations(absl::FunctionRef<bool(const Nomination&)> ends) {
  if (std::erase_if(tables_.nominations, [&](const NominationPtr& nomination) { return ends(*nomination); }) == 0)
    return;
  nominated_ = NominationIndex(tables_.nominations);
  ++tables_.openings;
}

void Ledger::end_nominations_of(const Decide& decide) {
  for (const NominationPtr& own : nominated_.of(decide))
    end_nominations([&](const Nomination& nomination) { return &nomination == own.get(); });
}

// Books its grants if the move can be made now.
bool Ledger::book_move(const Move& move, const Decide& decide) {
  const ChainPtr chain = find(move.id);
  if (!chain || chain->revision != move.revision || move.grants.empty()) return false;
  if (!(heals(move.purpose) ? can_be_healed : can_make_way)(tables_, *chain)) return false;
  if (!std::ranges::all_of(move.grants, [&](const GrantPtr& grant) { return tables_.takes_grant(*grant); }))
    return false;
  if (!spares_nominations(decide, move.grants, {}) || !book_all(move.grants)) return false;
  return !yields(move.grants);
}

// The chain keeps its generation, as in a drain. So it stays `running`, also if the new path fails.
ChainPtr Ledger::begin_move(const Move& move, Purpose purpose) {
  const ChainPtr before = find(move.id);
  if (before->over()) return readmit(before, move.grants);
  Chain chain = *before;
  for (Holding& holding : chain.grants) holding.superseded = true;
  add_grants(chain, move.grants);
  if (tables_.has_rules_of(kRelease030)) {
    chain.grants[before->grants.size()].purpose = purpose;
    // Healing does not undo what was moved on purpose, and owes a chain that yields its place as good a one.
    if (!heals(purpose)) chain.home.clear();
    if (purpose == Purpose::yield && chain.home.empty()) chain.home = place_of(*before);
  }
  return publish(before, std::move(chain));
}

Outcome Ledger::move_each(const Decide& decide) {
  Outcome outcome;
  if (decide.plant_version != tables_.plant_version) return outcome;
  for (const Move& move : decide.moves) {
    if (book_move(move, decide)) outcome.statuses.push_back(begin_move(move, move.purpose));
  }
  return outcome;
}

Outcome Ledger::nominate(const Decide& decide, const std::vector<bool>& same) {
  Nomination nomination;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put != nullptr && !same[index])
      nomination.puts.push_back({.spec = put->spec, .grants = put->grants, .keeps = put->keeps});
  }
  if (nomination.puts.empty()) return {.again = true};

  std::vector<GrantPtr> booked;
  std::vector<GrantPtr> yielding = reusable(decide);
  for (const Move& move : decide.moves) {
    const ChainPtr chain = find(move.id);
    if (!chain || (move.wave == 0 && !book_move(move, decide))) break;
    for (const Holding& holding : chain->grants) yielding.push_back(holding.grant);
    if (move.wave > 0) {
      nomination.later.push_back(move);
      continue;
    }
    booked.insert(booked.end(), move.grants.begin(), move.grants.end());
    nomination.moved.push_back(move.id);
    nomination.until_us = std::max(nomination.until_us, tables_.time_us + longest_move(*chain->spec));
  }
  const auto wanted = std::make_shared<const Nomination>(std::move(nomination));
  const std::vector<GrantPtr> grants = grants_of({&wanted, 1});
  const bool fits = wanted->moved.size() + wanted->later.size() == decide.moves.size() &&
                    spares_nominations(decide, grants, yielding) && book_instead(grants, yielding);
  for (const GrantPtr& grant : fits ? grants : booked) occupancy_.release(*grant);
  if (!fits) return {.again = true};

  for (const Move& move : decide.moves) {
    if (move.wave == 0) begin_move(move, Purpose::make_room);
  }
  end_nominations_of(decide);
  tables_.nominations.push_back(wanted);
  nominated_ = NominationIndex(tables_.nominations);
  return {.again = true, .nominated = {true}};
}

}  // namespace frozen::ledger
