#include "ledger/requests/moves.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "ledger/failures/drained_hosts.h"
#include "ledger/failures/home.h"
#include "ledger/failures/ways_around.h"
#include "ledger/ledger.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

bool is_at_rest(const Tables& tables, const Chain& chain) {
  const auto is_open = [&](const Holding& holding) { return tables.takes_grant(*holding.grant); };
  return !chain.versions && !is_changing(chain) && std::ranges::all_of(chain.grants, is_open);
}

bool can_stay(const std::optional<Need>& need) {
  return !need || need->kind == Need::protection || need->kind == Need::regrowth;
}

bool heals(Purpose purpose) { return purpose == Purpose::heal || purpose == Purpose::yield; }

std::vector<GrantPtr> without(std::vector<GrantPtr> grants, const std::vector<GrantPtr>& others) {
  const absl::flat_hash_set<GrantPtr> gone(others.begin(), others.end());
  std::erase_if(grants, [&](const GrantPtr& grant) { return gone.contains(grant); });
  return grants;
}

// The marks that the chain's grants lack in that plant. The ledger plans nothing, so it marks no further standby.
std::vector<SetPlant::WaysAround> lacking_marks(Ways& ways, const Chain& chain) {
  return ways.changes_for(chain, [](const Chain& /*chain*/, const Holding& /*standby*/) { return false; });
}

}  // namespace

bool is_changing(const Chain& chain) {
  return std::ranges::any_of(chain.grants, [](const Holding& holding) { return holding.phase != Phase::active; });
}

bool is_movable(const Tables& tables, const Chain& chain) {
  return chain.state == State::running && is_at_rest(tables, chain) && !need_of(tables, chain);
}

bool can_make_way(const Tables& tables, const Chain& chain) {
  const auto is_unwell = [&](PartIndex part) { return !hollowmere::is_well(tables.health[part].condition); };
  const auto is_well = [&](const Holding& holding) {
    return tables.programs->can_run(*holding.grant) && !any_part(*tables.plant, *holding.grant, is_unwell);
  };
  const bool is_idle =
      chain.state == State::admitted && (chain.is_waiting() || chain.source_missing || chain.sink_missing);
  return chain.immediate() == nullptr && !is_changing(chain) && std::ranges::all_of(chain.grants, is_well) &&
         (chain.state == State::running || is_idle) && can_stay(need_of(tables, chain));
}

bool can_be_healed(const Tables& tables, const Chain& chain) {
  if (!is_at_rest(tables, chain) || (!chain.over() && chain.change_id() != 0)) return false;
  const std::optional<Need> need = need_of(tables, chain);
  if (need && need->kind == Need::readmission) return !drained_host_of(tables, *chain.spec);
  return chain.state == State::running && can_stay(need);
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
    for (const GrantPtr& grant : grants_of({&nomination, 1})) {
      for (const Hop& hop : grant->hops) by_resource_[hop.resource].push_back(grant);
    }
    for (const Put& put : nomination->puts) by_id_.emplace(put.spec->id, nomination);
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
  const std::vector<GrantPtr> own = grants_of(nominated_.of(decide));
  const std::vector<GrantPtr> rivals = without(nominated_.rivals(grants), own);
  // Its own nominated grants were checked when they were made. Later nominations may overlap the chains that are
  // still leaving, which would count that room twice.
  if (rivals.empty() || std::ranges::equal(own, grants, [](const auto& a, const auto& b) { return *a == *b; }))
    return true;
  for (const GrantPtr& grant : rivals) occupancy_.book(grant);
  const bool fits = book_instead(grants, yielding);
  for (const GrantPtr& grant : fits ? grants : std::span<const GrantPtr>()) occupancy_.release(*grant);
  for (const GrantPtr& grant : rivals) occupancy_.release(*grant);
  return fits;
}

void Ledger::end_nominations(absl::FunctionRef<bool(const Nomination&)> ends) {
  std::vector<std::string> exposed;  // by moves for a plant that has not come
  for (const NominationPtr& nomination : tables_.nominations) {
    if (nomination->puts.empty() && nomination->until_us <= tables_.time_us && ends(*nomination))
      std::ranges::copy(nomination->moved, std::back_inserter(exposed));
  }
  if (std::erase_if(tables_.nominations, [&](const NominationPtr& nomination) { return ends(*nomination); }) == 0)
    return;
  nominated_ = NominationIndex(tables_.nominations);
  ++tables_.openings;
  Ways ways(plant());
  for (const std::string& id : exposed) {
    const ChainPtr before = find(id);
    if (!before || before->over()) continue;
    Draft chain(*before);
    for (const SetPlant::WaysAround& change : lacking_marks(ways, *before)) {
      for (Version* version : chain.all_versions()) mark_ways(*version, change);
    }
    publish(before, std::move(chain));
  }
}

void Ledger::end_nominations_of(const Decide& decide) {
  for (const NominationPtr& own : nominated_.of(decide))
    end_nominations([&](const Nomination& nomination) { return &nomination == own.get(); });
}

// Books its grants if the move can be made now.
bool Ledger::book_move(const Move& move, const Decide& decide) {
  const ChainPtr chain = find(move.id);
  if (!chain || chain->revision != move.revision || move.grants.empty()) return false;
  if (move.is_upcoming ? !chain->timed || !chain->next().spec : chain->is_waiting()) return false;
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
  Draft draft(*before);
  Version& chain = move.is_upcoming ? *draft.timed->version : draft.committed;
  const std::size_t first_new = chain.grants.size();
  for (Holding& holding : chain.grants) holding.superseded = true;
  add_grants(draft, chain, move.grants);
  chain.grants[first_new].purpose = purpose;
  // Healing does not undo what was moved on purpose, and owes a chain that yields its place as good a one.
  if (!heals(purpose)) chain.home.clear();
  if (purpose == Purpose::yield && chain.home.empty()) chain.home = place_of(*before);
  return publish(before, std::move(draft));
}

Outcome Ledger::move_each(const Decide& decide) {
  Outcome outcome;
  if (decide.plant_version != tables_.plant_version) return outcome;
  // A move for another plant may be exposed to a part that has a way around in this one. Protecting it again would undo
  // the move, so that waits until the change has had its time. A nomination without puts stands for that wait.
  Nomination wait;
  Ways ways(plant());
  for (auto move = decide.moves.begin(); move != decide.moves.end(); ++move) {
    if (!book_move(*move, decide)) continue;
    // A chain's timed change may move with it. That was planned for the same status, so it is booked first.
    const auto next = std::next(move);
    const bool has_second = next != decide.moves.end() && next->id == move->id && next->is_upcoming &&
                            !move->is_upcoming && book_move(*next, decide);
    outcome.statuses.push_back(begin_move(*move, move->purpose));
    if (has_second) outcome.statuses.back() = begin_move(*++move, next->purpose);
    if (heals(move->purpose)) continue;
    const Chain& moved = *outcome.statuses.back();
    wait.until_us = std::max(wait.until_us, tables_.time_us + longest_move(*moved.spec) + micros(timers::kPromise));
    if (!lacking_marks(ways, moved).empty()) wait.moved.push_back(move->id);
  }
  if (!wait.moved.empty()) {
    tables_.nominations.push_back(std::make_shared<const Nomination>(std::move(wait)));
    nominated_ = NominationIndex(tables_.nominations);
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
  std::ranges::copy(old_room_for(decide), std::back_inserter(yielding));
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

}  // namespace hollowmere::ledger
