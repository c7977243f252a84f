// How the ledger takes its changes through their states.

#include <fmt/core.h>
#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/changes/checks.h"
#include "ledger/changes/kept_chains.h"
#include "ledger/ledger.h"
#include "model/graph.h"

namespace hollowmere::ledger {
namespace {

// A timed change needs no member while it asks for some other chain as it is. But one that has put all its members back
// to their present specs was meant as a cancel.
bool keeps_other_chains(const Change& change) {
  const absl::flat_hash_set<std::string_view> members(change.chains.begin(), change.chains.end());
  const auto is_member = [&](const std::string& id) { return members.contains(id); };
  return change.chains.empty() || (change.done_at_once.empty() && !std::ranges::all_of(change.as_they_are, is_member));
}

// What the change's chains have to say together, if anything.
std::optional<Event> next_event(const Change& change, const ChangeStore::Tally& tally, Micros now_us) {
  if (change.state == ChangeState::aborting) {
    return tally.aborting == 0 ? std::optional(Event{Event::confirmed}) : std::nullopt;
  }
  // The chains of one that is made in any case may have left it with their new specs. But nothing is left of an
  // interruption whose chains have all gone before any gave a result.
  const bool has_left_no_trace = change.knows_who_left && change.has_programs && change.first_result_us == 0 &&
                                 change.done_at_once.empty() && tally.unproven == 0;
  const bool is_made = change.interrupts ? !has_left_no_trace : change.state == ChangeState::trial && change.at;
  if (tally.members == 0 && !is_made && !keeps_other_chains(change))
    return Event{.kind = Event::cancel, .why = make_refusal(Reason::superseded, "all of its chains have left it")};
  if (change.due_us() <= now_us) return Event{Event::time};
  if (change.state == ChangeState::preparing && tally.unready == 0) return Event{Event::ready};
  if (change.state == ChangeState::trial && tally.unproven == 0) return Event{Event::proven};
  return std::nullopt;
}

RefusalPtr no_such_change(ChangeId id) {
  return make_refusal(Reason::not_found, fmt::format("there is no change {}, or it ended long ago", id));
}

RefusalPtr out_of_step(const Change& change, std::string_view why) {
  return make_refusal(Reason::out_of_step, fmt::format("change {} {}", change.id, why));
}

// Null if it can be cancelled, or has been.
RefusalPtr why_it_stands(const Change& change) {
  if (change.state == ChangeState::committed) return out_of_step(change, "is committed; put the old specs again");
  if (change.interrupts && change.state < ChangeState::committed)
    return out_of_step(change, "has taken its chains' old room, so there is no way back; put the old specs again");
  return nullptr;
}

}  // namespace

ChangePtr Ledger::find_change(ChangeId id) const {
  const ChangePtr open = change_store_.find_open(tables_, id);
  return open ? open : tables_.find_ended_change(id);
}

ChangePtr Ledger::change_that_keeps(const Chain& chain) const {
  // The devices of a revoked spec can be taken out of the plant, and then no client could ask for it either.
  const auto is_gone = [&](NodeIndex end) { return !plant().has_part(node_part(end)); };
  if (chain.committed().state == State::revoked && std::ranges::any_of(ends_of(*chain.committed().spec), is_gone))
    return nullptr;
  for (const auto& [wall_us, id] : change_store_.keeping()) {
    ChangePtr change = change_store_.find_open(tables_, id);
    if (keeps(*change, chain) && !is_served_by_its_own(*change, chain)) return change;
  }
  return nullptr;
}

bool Ledger::is_undecided(ChangeId id) const {
  const ChangePtr change = change_store_.find_open(tables_, id);
  return change && change->state < ChangeState::committed;
}

// Null if the event changes nothing. The change's chains have yet to follow.
ChangePtr Ledger::take_step(const Change& change, Event event) {
  event.now_us = tables_.time_us;
  std::optional<Change> next = step(change, event);
  if (!next) return nullptr;
  if (next->state != change.state) next->changed_wall_us = stamp_.wall_us;
  const bool is_by_hand =
      event.kind == Event::commit || (event.kind == Event::cancel && event.why->reason == Reason::cancelled);
  if (is_by_hand) next->decided = stamp_;
  if (next->state >= ChangeState::committed && change.id != being_made_) {
    // No abort takes back what an interrupting change has put in place of the old specs, so those chains leave it.
    const bool keeps_specs = change.interrupts && change.state < ChangeState::committed &&
                             next->state == ChangeState::aborting && change.knows_who_left;
    std::optional<Change> undone = keeps_specs ? std::optional(change) : std::nullopt;
    if (undone) undone->done_at_once.clear();
    next->left = chains_that_left(undone ? *undone : change, [&](const std::string& name) {
      const ChainPtr chain = find(name);
      return chain && is_in(*chain, change.id) && !(keeps_specs && chain->immediate()->kind == Candidate::interruption);
    });
  }
  if (next->state != change.state || next->reason != change.reason) chronicle().record_change(*next);
  return change_store_.store(tables_, std::move(*next));
}

// Gives the change the event, and brings its chains into line. False if its state stays the same.
bool Ledger::drive(ChangeId id, Event event) {
  const ChangePtr before = change_store_.find_open(tables_, id);
  if (!before) return false;
  const auto for_each_member = [&](auto visit) {
    for (const std::string& name : before->chains) {
      if (const ChainPtr chain = find(name); chain && is_in(*chain, id)) visit(chain);
    }
  };
  if (event.kind == Event::ready && !before->at) {
    for_each_member([&](const ChainPtr& chain) {
      event.instant_us = std::max(event.instant_us, earliest_switch(tables_, **chain->versions));
    });
    bool stops_a_line = false;
    for_each_member(
        [&](const ChainPtr& chain) { stops_a_line |= is_cut_short(plant(), **chain->versions, event.instant_us); });
    if (stops_a_line) return false;
  }
  if (event.kind == Event::ready && before->at) {
    // A slow camera may have had its turn for the instant already. The change then stays unarmed, and is aborted.
    Micros notice_us = 0;
    for_each_member([&](const ChainPtr& chain) { notice_us = std::max(notice_us, notice_for(*chain)); });
    if (tables_.time_us + notice_us > before->at->plant_us) return false;
  }
  if (faulty_) {
    // A chain that cannot follow the change leaves it first, so that the change names it as having left.
    event.now_us = tables_.time_us;
    const std::optional<Change> next = step(*before, event);
    for_each_member([&](const ChainPtr& chain) {
      if (next && next->state != before->state && is_passed_over(chain->id())) expel(chain);
    });
  }
  const Stamp stamp = stamp_;
  const bool is_instant = event.kind == Event::time && before->at && before->state == ChangeState::armed;
  if (is_instant) {
    for_each_member([&](const ChainPtr& chain) { overtake(chain, id); });
    stamp_ = stamp_of_switch(*before);
  }
  std::vector<ChainPtr> members;
  if (before->at && before->state <= ChangeState::armed && !change_store_.keeping().empty())
    for_each_member([&](const ChainPtr& chain) { members.push_back(chain); });
  const ChangePtr change = is_instant ? take_step(with_overruled_chains(*this, *before), std::move(event))
                                      : take_step(*before, std::move(event));
  const bool has_moved_on = change && change->state != before->state;
  if (has_moved_on) for_each_member([&](const ChainPtr& chain) { publish_following(chain, *change); });
  if (has_moved_on && change->state == ChangeState::aborting) await_former_chains(*change);
  if (has_moved_on && change->state == ChangeState::trial) {
    // A version that has come from a superseded change has reported its first result already.
    for_each_member([&](const ChainPtr& chain) {
      if (const Version& leading = chain->leading(); leading.is_candidate && has_result(leading))
        drive(id, {Event::result});
    });
  }
  if (has_moved_on && change->state > ChangeState::armed) pass_on_kept_chains(*before, members);
  stamp_ = stamp;
  return has_moved_on;
}

// The time of the chain's timed change has come, which ends its part in an immediate one.
void Ledger::overtake(const ChainPtr& chain, ChangeId timed) {
  const Candidate* own = chain->immediate();
  if (own == nullptr) return;
  if (const ChangePtr change = find_change(own->change); change && !change->interrupts) {
    const std::string why = fmt::format("the time of change {} has come", timed);
    return void(drive(change->id, {.kind = Event::cancel, .why = make_refusal(Reason::superseded, why)}));
  }
  // A change with no way back cannot be aborted. So only this chain leaves it, with the spec that has the frames.
  Draft draft(*chain);
  const bool has_taken_over = own->version && own->has_switched;
  if ((has_taken_over || own->kind == Candidate::interruption) && !own->is_proven) draft.timed->overtaken = own->change;
  has_taken_over ? commit(tables_, draft) : withdraw(tables_, draft, draft.immediate);
  publish(chain, std::move(draft));
}

// A chain may have left the change by a retire that its source has yet to hear of.
void Ledger::await_former_chains(const Change& change) {
  for (const std::string& name : change.chains) {
    const ChainPtr before = find(name);
    if (!before || before->unconfirmed.empty() || std::ranges::count(before->aborting, change.id) > 0) continue;
    Draft chain(*before);
    chain.aborting.push_back(change.id);
    publish(before, std::move(chain));
  }
}

void Ledger::publish_following(const ChainPtr& before, const Change& change) {
  Draft chain(*before);
  follow(tables_, chain, change);
  publish(before, std::move(chain));
}

// The sources have not waited for a controller, so neither does the date.
Stamp Ledger::stamp_of_switch(const Change& timed) const {
  Stamp stamp = stamp_;
  stamp.author = timed.made.author;
  if (stamp.wall_us == 0) return stamp;
  const Micros made_us = stamp.wall_us - (tables_.time_us - timed.at->plant_us);
  const bool was_on_time = made_us < timed.at->wall_us + plant().timing().hyperperiod_us + kLeastNotice;
  stamp.wall_us = was_on_time ? timed.at->wall_us : made_us;
  return stamp;
}

// After each command, and whenever time has passed.
void Ledger::advance_changes() {
  for (;;) {
    if (!setbacks_.empty()) {
      for (auto& [id, event] : std::exchange(setbacks_, {})) drive(id, std::move(event));
    } else if (const std::optional<ChangeId> id = change_store_.take_touched()) {
      const ChangePtr change = change_store_.find_open(tables_, *id);
      if (!change) continue;
      if (auto event = next_event(*change, change_store_.tally(*id), tables_.time_us)) drive(*id, std::move(*event));
    } else {
      break;
    }
  }
}

// A change of one chain moves on within that chain's revision, which halves the revisions of a plain move.
// While a request takes effect, any other change than its own waits: the request has been checked against that change
// as it stood, and may be half way through superseding it.
void Ledger::advance_alone(const Chain* before, Draft& chain) {
  while (chain.immediate && chain.immediate->is_alone) {
    const Candidate& own = *chain.immediate;
    const ChangePtr change = change_store_.find_open(tables_, own.change);
    if (!change || (being_made_ != 0 && being_made_ != own.change)) return;
    std::optional<Event> event = next_event(*change, {1, own.is_ready ? 0 : 1, own.is_proven ? 0 : 1}, tables_.time_us);
    if (!event) return;
    if (event->kind == Event::ready) {
      event->instant_us = earliest_switch(tables_, chain);
      if (is_cut_short(plant(), chain, event->instant_us)) return;
    }
    const ChangePtr next = take_step(*change, std::move(*event));
    if (!next) return;
    follow(tables_, chain, *next);
    settle(tables_, before, chain);
  }
}

std::vector<ChangePtr> Ledger::changes_set_for(Micros wall_us) const {
  std::vector<ChangePtr> changes;
  const auto& timed = change_store_.timed();
  for (auto one = timed.lower_bound({wall_us, 0}); one != timed.end() && one->first == wall_us; ++one)
    changes.push_back(change_store_.find_open(tables_, one->second));
  return changes;
}

Outcome Ledger::run(const Cancel& request) {
  std::vector<ChangePtr> changes;
  if (request.wall_us) {
    changes = changes_set_for(*request.wall_us);
    if (changes.empty()) return {.refusal = make_refusal(Reason::not_found, "no change is set for that time")};
    std::erase_if(changes, [&](const ChangePtr& one) { return one->id != request.change.value_or(one->id); });
    if (changes.empty())
      return {.refusal = make_refusal(Reason::not_found, "no changeover with that id is set for that time")};
  } else if (!changes.emplace_back(find_change(request.change.value_or(0)))) {
    return {.refusal = no_such_change(request.change.value_or(0))};
  } else if (RefusalPtr refusal = why_it_stands(*changes.front())) {
    return {.refusal = std::move(refusal)};
  }
  Outcome outcome;
  for (const ChangePtr& change : changes) {
    drive(change->id, {.kind = Event::cancel, .why = make_refusal(Reason::cancelled, "it was cancelled")});
    outcome.changes.push_back(change->id);
  }
  return outcome;
}

Outcome Ledger::run(const Commit& request) {
  const ChangePtr change = find_change(request.change);
  if (!change) return {.refusal = no_such_change(request.change)};
  if (change->state != ChangeState::committed && !drive(change->id, {Event::commit})) {
    return {.refusal = out_of_step(
                *change, fmt::format("is {}, and only one on trial can be committed", name_of(change->state)))};
  }
  return {.changes = {change->id}};
}

std::vector<Instant> Ledger::instants() const {
  std::vector<Instant> all;
  for (const auto& [wall_us, id] : change_store_.timed()) {
    if (all.empty() || all.back().wall_us != wall_us) all.push_back(*change_store_.find_open(tables_, id)->at);
  }
  return all;
}

// Plant time only ever loses on the wall clock, so a change only comes nearer. One that is not armed yet keeps the time
// to get ready.
Outcome Ledger::run(const Retime& retime) {
  const Micros hyperperiod_us = plant().timing().hyperperiod_us;
  for (const ChangePtr& before : changes_set_for(retime.at.wall_us)) {
    const Micros notice_us = before->state == ChangeState::armed ? kLeastNotice : 2 * kLeastNotice;
    const Micros plant_us =
        ceil_div(std::max(retime.at.plant_us, tables_.time_us + notice_us), hyperperiod_us) * hyperperiod_us;
    if (plant_us >= before->at->plant_us) continue;
    Change sooner = *before;
    sooner.at->plant_us = plant_us;
    if (sooner.state == ChangeState::armed) sooner.instant_us = plant_us;
    const ChangePtr change = change_store_.store(tables_, std::move(sooner));
    for (const std::string& name : change->chains) {
      if (const ChainPtr chain = find(name); chain && is_in(*chain, change->id)) publish_following(chain, *change);
    }
  }
  return {};
}

}  // namespace hollowmere::ledger
