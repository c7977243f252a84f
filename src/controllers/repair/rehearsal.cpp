#include "repair/rehearsal.h"

#include <absl/container/btree_set.h>
#include <algorithm>

#include "base/check.h"
#include "job_pool/mirror.h"
#include "ledger/grants/roster.h"
#include "model/timers.h"

namespace hollowmere::repair {
namespace {

ledger::SetHealth verdict_on(const ledger::Tables& tables, const std::vector<PartIndex>& parts, Condition condition,
                             Micros since_us) {
  ledger::SetHealth set;
  for (const PartIndex part : parts) {
    if (condition == Condition::healthy || tables.health[part].condition < condition)
      set.verdicts.push_back({part, condition, since_us});
  }
  return set;
}

}  // namespace

std::vector<PartIndex> silenced_by(const Plant& plant, const std::vector<PartIndex>& broken) {
  absl::btree_set<PartIndex> silent;
  const auto is_cut_off = [&](NodeIndex node) {
    bool has_neighbour = false;
    for (const Plant::Port& port : plant.ports(node)) {
      if (!silent.contains(link_part(port.link))) return false;
      has_neighbour |= plant.home(port.to) != node;
    }
    return has_neighbour;
  };
  for (std::vector<PartIndex> next = broken; !next.empty();) {
    const PartIndex part = next.back();
    next.pop_back();
    if (!silent.insert(part).second) continue;
    const std::uint32_t index = index_of_part(part);
    if (is_link_part(part)) {
      for (const NodeIndex end : {plant.links()[index].a, plant.links()[index].b}) {
        if (plant.home(end) == end && is_cut_off(end)) next.push_back(node_part(end));
      }
      continue;
    }
    for (const Plant::Port& port : plant.ports(index)) {
      next.push_back(link_part(port.link));
      if (plant.home(port.to) == index) next.push_back(node_part(port.to));
    }
  }
  return {silent.begin(), silent.end()};
}

ledger::Tables scratch_copy(const ledger::Tables& tables, bool with_displaced) {
  ledger::Tables copy = ledger::genesis(tables.plant, tables.epoch, true);
  copy.revision = tables.revision;
  copy.time_us = tables.time_us;
  copy.next_grant = tables.next_grant;
  copy.programs = tables.programs;
  copy.bad_ways = tables.bad_ways;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && (with_displaced || chain->state != State::displaced)) copy.chains.push_back(chain);
  });
  tables.open_changes.for_each([&](const ledger::ChangePtr& change) { copy.open_changes.push_back(change); });
  for (PartIndex part = 0; part < tables.health.size(); ++part) copy.set_health(part, tables.health[part]);
  return copy;
}

Rehearsal::Rehearsal(ledger::Tables tables, job_pool::Progress& progress, std::size_t explanations)
    : ledger_(std::move(tables)),
      planner_(job_pool::planner_for(ledger_.tables())),
      progress_(progress),
      explanations_(explanations) {}

ledger::Outcome Rehearsal::apply(const ledger::Command& command) {
  ledger::Outcome outcome = commit(command);
  // With no clock to pace them, retries after each of a scenario's requests could take for ever.
  std::holds_alternative<ledger::Decide>(command.action) ? drain() : settle();
  return outcome;
}

std::vector<ChainPtr> Rehearsal::fail(const std::vector<PartIndex>& parts) {
  broken_.insert(broken_.end(), parts.begin(), parts.end());
  std::vector<PartIndex> fresh;
  const std::vector<PartIndex> before = std::exchange(silent_, silenced_by(ledger_.plant(), broken_));
  std::ranges::set_difference(silent_, before, std::back_inserter(fresh));

  const Micros since_us = ledger_.tables().time_us;
  std::vector<ChainPtr> hit = ledger_.chains_on(fresh);
  commit({verdict_on(ledger_.tables(), fresh, Condition::suspect, since_us)});
  for (ChainPtr& chain : hit) chain = ledger_.find(chain->id());
  repair();
  for (const auto& [condition, after] :
       {std::pair(Condition::down, timers::kDownAfter), std::pair(Condition::failed, timers::kFailAfter)}) {
    ledger_.advance(since_us + micros(after));
    commit({verdict_on(ledger_.tables(), fresh, condition, since_us)});
    repair();
  }
  settle();
  return hit;
}

void Rehearsal::pass_until(Micros time_us) {
  while (ledger_.tables().time_us < time_us) {
    ledger_.advance(std::min(time_us, ledger_.next_expiry()));
    // A leader waits for the old specs to drain before it revokes a timed change.
    drain();
    waits_for_drains_ = true;
    settle();
    waits_for_drains_ = false;
  }
}

void Rehearsal::restore(const std::vector<PartIndex>& parts) {
  std::erase_if(broken_, [&](PartIndex part) { return std::ranges::count(parts, part) > 0; });
  std::vector<PartIndex> back = std::exchange(silent_, silenced_by(ledger_.plant(), broken_));
  back.insert(back.end(), parts.begin(), parts.end());
  std::erase_if(back, [&](PartIndex part) { return std::ranges::binary_search(silent_, part); });
  apply({verdict_on(ledger_.tables(), back, Condition::healthy, ledger_.tables().time_us)});
}

void Rehearsal::mark() {
  CHECK(broken_.empty());
  journal_ = {.start = ledger_.view()};
}

std::optional<Micros> Rehearsal::made_at(GrantId grant) const {
  const auto& made = journal_.value().made_at;
  const auto found = made.find(grant);
  return found == made.end() ? std::nullopt : std::optional(found->second);
}

void Rehearsal::undo() {
  follow_changes();
  Journal journal = std::exchange(journal_, std::nullopt).value();
  ledger_.rewind(*journal.start, journal.changes, silent_);
  std::ranges::reverse(journal.changes);
  for (ledger::StatusChange& change : journal.changes) std::swap(change.before, change.after);
  job_pool::follow(planner_, journal.changes);
  for (const PartIndex part : silent_) planner_.set_open(part, ledger_.tables().health[part].takes_grants());
  queue_ = Queue(explanations_, false);
  broken_.clear();
  silent_.clear();
}

ledger::Outcome Rehearsal::commit(const ledger::Command& command) {
  ledger::Outcome outcome = ledger_.apply(command);
  const std::vector<PartIndex> parts = ledger::parts_changed_by(command, ledger_.plant());
  for (const PartIndex part : parts) planner_.set_open(part, ledger_.tables().health[part].takes_grants());
  planner_.set_attached(ledger_.tables().programs);
  follow_changes();
  queue_.on_parts(ledger_, parts);
  return outcome;
}

void Rehearsal::follow_changes() {
  for (auto changes = ledger_.take_changes(); !changes.empty(); changes = ledger_.take_changes()) {
    job_pool::follow(planner_, changes);
    if (journal_) journal_->changes.insert(journal_->changes.end(), changes.begin(), changes.end());
    for (const ledger::StatusChange& change : changes) queue_.on_change(ledger_.tables(), *change.after);
    for (const ledger::StatusChange& change : changes) {
      const Chain& chain = *change.after;
      if (!chain.unconfirmed.empty()) ledger_.apply({ledger::Confirm{chain.id(), chain.order, chain.unconfirmed}});
      for (const Holding& holding : chain.grants) {
        // Every program is taken to work, once it could have a frame.
        const bool is_releasing = !holding.is_held && !chain.is_upcoming(holding);
        for (const Check check : entries_of(is_releasing ? holding.checklist.untested : 0))
          ledger_.apply({ledger::Checked{chain.id(), holding.id, check}});
        if (holding.phase != Phase::installing) continue;
        if (journal_) journal_->made_at.try_emplace(holding.id, change.after->changed_us);
        const Grant& grant = *holding.grant;
        const Micros period_start_us = Cycles(grant).first_release(0, ledger_.tables().time_us);
        if (holding.repairs || rank(ledger_.tables(), *change.after, holding).own_grade < ledger::Grade::carried)
          ledger_.apply({ledger::Started{change.after->id(), holding.id, period_start_us + grant.release_us}});
      }
    }
  }
}

// No time passes, so a retry never has to rest.
void Rehearsal::repair() {
  while (!progress_.abandoned) {
    const std::shared_ptr<Round> round = queue_.next_round(ledger_, HostTime());
    if (!round) return;
    const ledger::View view = ledger_.view();
    job_pool::Workspace workspace{planner_, view, progress_};
    round->plan(workspace);
    ledger::Repair repair = round->take_command();
    progress_.done += repair.items.size();
    queue_.on_refused(round->take_refused());
    queue_.on_round(ledger_, *round, commit({std::move(repair)}).waits, HostTime());
    if (waits_for_drains_) drain();
  }
}

void Rehearsal::drain() {
  // A nomination outlasts its moves, and ends with its request.
  for (follow_changes(); ledger_.next_drained() != kNever; follow_changes()) {
    while (ledger_.next_drained() != kNever) ledger_.advance(ledger_.next_drained());
  }
}

void Rehearsal::settle() {
  for (repair(); ledger_.next_drained() != kNever; repair()) drain();
}

}  // namespace hollowmere::repair
