#include "converter/frozen/ledger/way_back.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>
#include <algorithm>
#include <ranges>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/remnant.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

using Member = WayBack::Member;

// Beyond what the specs need: for a grant to be installed, and for the leader to act.
constexpr Micros kHoldFor = micros(timers::kPromise) + kSecond;

bool is_in_force(const ChainPtr& chain) { return chain && !chain->over() && !chain->is_waiting(); }

bool has_trial(const Change& change) { return change.after->handover_us && change.after->spec->attached; }

bool is_switch(const Change& change) {
  return change.before && change.before->timed && change.before->next().at.plant_us <= change.after->changed_us;
}

// No request can make a chain wait to be readmitted again, and a retire would lose it.
bool can_be_undone(const Change& change) {
  const SpecPtr lost = change.before ? revoked_spec(*change.before) : nullptr;
  const bool was_waiting = change.before && change.before->is_waiting() && !is_switch(change);
  return is_in_force(change.before) || ((!change.after->over() || was_waiting) && !(lost && lost->readmit));
}

bool is_edit(const Change& change) {
  return is_in_force(change.before) && is_in_force(change.after) &&
         change.before->generation == change.after->generation;
}

std::vector<GrantPtr> grants_of_generation(const Chain& chain, Revision generation) {
  std::vector<GrantPtr> grants;
  for (const Holding& holding : chain.grants) {
    if (holding.generation == generation && holding.phase != Phase::draining) grants.push_back(holding.grant);
  }
  return grants;
}

Member member_for(const Change& change) {
  const auto& [before, after] = change;
  Member member{.id = after->id(), .spec_revision = after->spec_revision, .was_retired = after->over()};
  if (before && before->timed && !is_switch(change)) {
    member.timed = before->timed;
    if (before->next().spec) member.upcoming = grants_of_generation(*before, before->next().generation);
  }
  if (!is_in_force(before)) return member;
  member.spec = before->spec;
  member.grants = grants_of_generation(*before, before->generation);
  if (before->earlier && **before->earlier != *before->spec && !is_edit(change))
    member.earlier = {*before->earlier, grants_of_generation(*before, before->duty->generation)};
  return member;
}

// A chain that has never run has nothing to lose by its trial, unless it may be the successor of one that has gone.
void open(WaysBack& ways, const Ledger& ledger, std::span<const Change> changes, bool interrupts) {
  if (std::ranges::none_of(changes, has_trial)) return;
  absl::btree_map<std::string_view, Change> net;
  for (const Change& change : changes) net.try_emplace(change.after->id(), change).first->second.after = change.after;
  absl::erase_if(net, [](const auto& one) { return !can_be_undone(one.second); });
  const bool retires = std::ranges::any_of(net, [](const auto& one) { return one.second.after->over(); });
  WayBack way{.revision = changes.front().after->revision, .plant_version = ledger.tables().plant_version};
  bool is_needed = false;
  for (const auto& [id, change] : net) {
    Member& member = way.members.emplace_back(member_for(change));
    if (!has_trial(change) || is_edit(change) || !(retires || (change.before && change.before->duty))) continue;
    member.tried = change.after->generation;
    // A trial that waits for a program or a frame may never end.
    if (const Chain& tried = *change.after; !tried.source_missing && !tried.sink_missing) {
      way.held_until_us =
          std::max(way.held_until_us, tried.changed_us + startup_of(*tried.spec) + trial_us(*tried.spec) + kHoldFor);
    }
    is_needed |= net.size() > 1 || (interrupts && !change.after->earlier);
  }
  if (is_needed) ways.push_back(std::make_shared<const WayBack>(std::move(way)));
}

bool ends_a_trial(const Change& change) {
  return change.before && change.before->handover_us &&
         (!change.after->handover_us || change.after->generation != change.before->generation);
}

// Null if it has passed, or has had no verdict: a request has ended it, or the program of one of its ends is away.
RefusalPtr failure_in(const Change& change, const Command* cause) {
  const auto& [before, after] = change;
  if (cause == nullptr || std::holds_alternative<Decide>(cause->action)) return nullptr;
  if (after->failed_change && after->failed_change != before->failed_change) return (*after->failed_change)->why;
  if (after->state == State::revoked)
    return make_refusal(Reason::no_result, "the new spec was revoked before it ran: " + (*after->trouble)->message);
  const auto* failure = std::get_if<FailTrial>(&cause->action);
  if (failure == nullptr || after->source_missing || after->sink_missing) return nullptr;
  return make_refusal(Reason::no_result, "the new spec gave no good result, so it is taken back: " + failure->cause);
}

bool has_open_trial(const Ledger& ledger, const WayBack& way) {
  return std::ranges::any_of(std::views::reverse(way.members), [&](const Member& member) {
    const ChainPtr chain = member.tried != 0 ? ledger.find(member.id) : nullptr;
    return chain && chain->handover_us && chain->generation == member.tried;
  });
}

// A chain that a failed trial has taken back by itself, before the undo or after it, still gets its sequels.
bool stands(const Ledger& ledger, const WayBack& way, const Member& member) {
  const ChainPtr chain = ledger.find(member.id);
  if (!chain) return member.was_retired;
  const bool is_taken_back =
      way.is_made && chain->failed_change && (*chain->failed_change)->spec_revision == member.spec_revision;
  return (chain->spec_revision == member.spec_revision || is_taken_back) &&
         (chain->state == State::retired) == member.was_retired;
}

bool has_sequel(const Ledger& ledger, const WayBack& way, const Member& member) {
  return stands(ledger, way, member) && (member.spec || timed_sequel(ledger, way, member) != nullptr);
}

// A put would supersede the spec that has come back, so it waits until that has the frames. If that may take for ever,
// it waits only to keep them from the spec that was undone.
bool can_follow(const Tables& tables, const Chain& chain, const Spec& spec) {
  if (chain.over() ||
      (chain.duty ? chain.duty->generation == chain.generation : !chain.handover_us && chain.spec->attached))
    return true;
  const bool is_idle = (chain.source_missing || chain.sink_missing) && !is_on_trial(chain);
  if (!is_idle && !has_stalled_trial(tables, chain)) return false;
  return !chain.earlier || **chain.earlier == *chain.spec ||
         !(tables.programs->lacks(spec, ProgramRole::source) || tables.programs->lacks(spec, ProgramRole::sink));
}

// The changes that were set for one time go together, and before the puts.
std::vector<const Member*> next_sequels(const Ledger& ledger, const WayBack& way) {
  std::vector<const Member*> timed;
  std::vector<const Member*> puts;
  for (const Member& member : way.members) {
    if (!has_sequel(ledger, way, member)) continue;
    if (const Timed* next = timed_sequel(ledger, way, member)) {
      if (timed.empty() || (*timed.front()->timed)->at.wall_us == next->at.wall_us) timed.push_back(&member);
    } else if (can_follow(ledger.tables(), *ledger.find(member.id), **member.spec)) {
      puts.push_back(&member);
    }
  }
  return timed.empty() ? puts : timed;
}

bool names(const Cancel& cancel, const Member& member) { return member.timed && cancel.names(**member.timed); }

WayBack without(WayBack way, const Cancel& timed_changes) {
  for (Member& member : way.members) {
    if (names(timed_changes, member)) member.timed.reset();
  }
  return way;
}

// A retire also ends a timed change. That must be the one which the chain was waiting for, with time to set it again.
bool can_be_retired(const Ledger& ledger, const Member& member) {
  const ChainPtr chain = ledger.find(member.id);
  if (!chain->timed) return true;
  const Timed& next = chain->next();
  return member.timed && (*member.timed)->generation == next.generation && next.spec &&
         leaves_time(ledger.tables(), **next.spec, next.at.plant_us - 2 * kHoldFor);
}

// What is left to do after the undo, or a sequel, has been admitted or given up.
WayBack after_undo(const Ledger& ledger, WayBack way, const Command& command) {
  const auto* undo = std::get_if<Decide>(&command.action);
  absl::flat_hash_set<std::string_view> named;
  if (undo == nullptr) named.insert(std::get<Refuse>(command.action).sequel_of);
  for (const Step& step : undo != nullptr ? undo->steps : std::span<const Step>()) named.insert(id_of(step));
  if (undo == nullptr && !way.is_made) way.members.clear();
  // A timed changeover is all or none too.
  if (const Member* refused = undo == nullptr ? way.find(*named.begin()) : nullptr) {
    if (const Timed* lost = timed_sequel(ledger, way, *refused))
      return without(way, {lost->at.wall_us, lost->changeover});
  }
  for (Member& member : way.members) {
    const ChainPtr chain = ledger.find(member.id);
    if (!named.contains(member.id)) {
      if (!way.is_made && !member.earlier) member.spec.reset();
    } else if (undo != nullptr && undo->at) {
      member.timed.reset();
    } else if (undo == nullptr) {
      member.spec.reset();
    } else {
      if (member.spec && **member.spec == *chain->spec) member.spec.reset();
      member.spec_revision = chain->spec_revision;
      member.was_retired = chain->state == State::retired;
    }
    member.earlier.reset();
  }
  way.is_made = true;
  return way;
}

void drop_finished(WaysBack& ways, const Ledger& ledger) {
  std::erase_if(ways, [&](const WayBackPtr& way) {
    return way->is_made &&
           std::ranges::none_of(way->members, [&](const Member& member) { return has_sequel(ledger, *way, member); });
  });
}

// A cancel also holds for the changes of that time which a changeover has ended.
void leave_cancelled(WaysBack& ways, const Cancel& cancel) {
  for (WayBackPtr& way : ways) {
    if (std::ranges::any_of(way->members, [&](const Member& member) { return names(cancel, member); }))
      way = std::make_shared<const WayBack>(without(*way, cancel));
  }
}

void follow_trials(WaysBack& ways, const Ledger& ledger, std::span<const Change> changes, const Command* cause) {
  for (WayBackPtr& way : ways) {
    bool has_news = false;
    for (const Change& change : changes) {
      const Member* member = !way->is_due() && ends_a_trial(change) ? way->find(change.after->id()) : nullptr;
      if (member == nullptr || member->tried != change.before->generation) continue;
      has_news = true;
      if (RefusalPtr why = failure_in(change, cause)) {
        WayBack due = *way;
        due.culprit = member->id;
        due.why = std::move(why);
        due.held_until_us = change.after->changed_us + latest_deadline_us(*change.before->spec) + kHoldFor;
        way = std::make_shared<const WayBack>(std::move(due));
      }
    }
    const auto is_left = [&](const Member& member) { return stands(ledger, *way, member); };
    if (has_news && (way->is_due() ? std::ranges::none_of(way->members, is_left) : !has_open_trial(ledger, *way)))
      way = nullptr;
  }
  std::erase(ways, nullptr);
}

// A client that asks for a chain's state after the failure has been told that it stands, even if it changed nothing.
void leave_named_chains(WaysBack& ways, const Decide& decide) {
  for (WayBackPtr& way : ways) {
    if (!way->is_due()) continue;
    absl::flat_hash_set<std::string_view> named;
    for (const Step& step : decide.steps) {
      if (way->find(id_of(step)) != nullptr) named.insert(id_of(step));
    }
    if (named.empty()) continue;
    WayBack rest = *way;
    std::erase_if(rest.members, [&](const Member& member) { return named.contains(member.id); });
    way = std::make_shared<const WayBack>(std::move(rest));
  }
}

Revision undone_by(const Command& command) {
  if (const auto* decide = std::get_if<Decide>(&command.action)) return decide->undoes;
  const auto* refuse = std::get_if<Refuse>(&command.action);
  return refuse != nullptr ? refuse->undoes : 0;
}

bool may_interrupt(const Decide& decide) {
  return decide.changeover || std::ranges::any_of(decide.steps, [](const Step& step) {
           return std::holds_alternative<Put>(step) && std::get<Put>(step).interrupt;
         });
}

// Null if it holds nothing.
NominationPtr old_room_of(const Ledger& ledger, const WayBack& way) {
  if (way.held_until_us <= ledger.tables().time_us || way.plant_version != ledger.tables().plant_version)
    return nullptr;
  Nomination room{.until_us = way.held_until_us};
  for (const Member& member : way.members) {
    if (!member.spec || !stands(ledger, way, member)) continue;
    const ChainPtr chain = ledger.find(member.id);
    if (is_in_force(chain) && chain->generation < way.revision) continue;  // an edit has kept the grants
    Put& put = room.puts.emplace_back(Put{.spec = *member.spec, .grants = member.grants});
    if (member.earlier)
      put.grants.insert(put.grants.end(), member.earlier->grants.begin(), member.earlier->grants.end());
  }
  return room.puts.empty() ? nullptr : std::make_shared<const Nomination>(std::move(room));
}

}  // namespace

bool hold_old_room(std::vector<NominationPtr>& nominations, const Ledger& ledger) {
  const std::size_t ended = std::erase_if(nominations, [](const NominationPtr& one) { return is_of_a_way_back(*one); });
  const std::size_t others = nominations.size();
  for (const WayBackPtr& way : ledger.tables().ways_back) {
    // A chain is in one nomination at a time, and room that is being made for it comes first.
    const auto names_a_member = [&](const NominationPtr& other) {
      return std::ranges::any_of(other->puts, [&](const Put& put) { return way->find(put.spec->id) != nullptr; });
    };
    if (std::ranges::any_of(std::span(nominations).first(others), names_a_member)) continue;
    if (NominationPtr room = old_room_of(ledger, *way)) nominations.push_back(std::move(room));
  }
  return ended > 0 || nominations.size() > others;
}

const Member* WayBack::find(std::string_view id) const {
  const auto found = std::ranges::lower_bound(members, id, std::less<>(), &Member::id);
  return found != members.end() && found->id == id ? &*found : nullptr;
}

bool is_tried_for_others(const WaysBack& ways, const Chain& chain) {
  return std::ranges::any_of(ways, [&](const WayBackPtr& way) {
    const Member* member = way->is_due() ? nullptr : way->find(chain.id());
    return member != nullptr && member->tried == chain.generation;
  });
}

WayBackPtr due_way_back(const WaysBack& ways, Revision revision) {
  const auto found = std::ranges::find(ways, revision, &WayBack::revision);
  return found != ways.end() && (*found)->is_due() ? *found : nullptr;
}

std::vector<const Member*> left_to_undo(const Ledger& ledger, const WayBack& way) {
  if (way.is_made) return next_sequels(ledger, way);
  std::vector<const Member*> left;
  for (const Member& member : way.members) {
    if (stands(ledger, way, member) && (member.spec || (!member.was_retired && can_be_retired(ledger, member))))
      left.push_back(&member);
  }
  return left;
}

const Timed* timed_sequel(const Ledger& ledger, const WayBack& way, const Member& member) {
  const ChainPtr chain = ledger.find(member.id);
  if (!way.is_made || !member.timed || (chain && chain->timed)) return nullptr;
  // One to the spec that has come back would be no change, until the put that was waiting has followed.
  const std::optional<SpecPtr>& next = (*member.timed)->spec;
  return member.spec && chain && next && **next == *chain->spec ? nullptr : member.timed->get();
}

bool is_outdated_undo(const Ledger& ledger, const Command& command) {
  if (undone_by(command) == 0) return false;
  const WayBackPtr way = due_way_back(ledger.tables().ways_back, undone_by(command));
  const auto* undo = std::get_if<Decide>(&command.action);
  if (!way) return true;
  const std::vector<const Member*> left = left_to_undo(ledger, *way);
  if (undo == nullptr) {
    const std::string& id = std::get<Refuse>(command.action).sequel_of;
    return way->is_made ? std::ranges::count(left, id, &Member::id) == 0 : !id.empty();
  }
  const Timed* timed = left.empty() ? nullptr : timed_sequel(ledger, *way, *left.front());
  // Only the undo itself may reuse room, as a changeover does.
  if (undo->changeover == way->is_made ||
      (undo->at ? undo->at->wall_us : 0) != (timed != nullptr ? timed->at.wall_us : 0))
    return true;
  std::vector<std::string_view> ids;
  for (const Step& step : undo->steps) {
    if (ids.empty() || ids.back() != id_of(step)) ids.push_back(id_of(step));
  }
  return !std::ranges::equal(ids, left, {}, {}, &Member::id);
}

void note_command(WaysBack& ways, const Ledger& ledger, const Command& command, const Outcome& outcome,
                  std::span<const Change> changes) {
  follow_trials(ways, ledger, changes, &command);
  const auto* decide = std::get_if<Decide>(&command.action);
  if (decide != nullptr && (outcome.again || outcome.refusal)) return;
  if (const Revision undone = undone_by(command); undone != 0) {
    WayBackPtr& way = *std::ranges::find(ways, undone, &WayBack::revision);
    way = std::make_shared<const WayBack>(after_undo(ledger, *way, command));
  } else if (const auto* cancel = std::get_if<Cancel>(&command.action)) {
    if (!outcome.refusal || (*outcome.refusal)->reason == Reason::not_found) leave_cancelled(ways, *cancel);
  } else if (decide != nullptr && !decide->at && !decide->steps.empty()) {
    leave_named_chains(ways, *decide);
    open(ways, ledger, changes, may_interrupt(*decide));
  }
  drop_finished(ways, ledger);
}

// Clients that chose the same time have each made a changeover of their own.
void note_switches(WaysBack& ways, const Ledger& ledger, std::span<const Change> changes) {
  follow_trials(ways, ledger, changes, nullptr);
  absl::btree_map<Revision, std::vector<Change>> changeovers;
  for (const Change& change : changes) {
    if (is_switch(change) && change.before->next().changeover != 0)
      changeovers[change.before->next().changeover].push_back(change);
  }
  drop_finished(ways, ledger);
  for (const auto& [revision, own] : changeovers) open(ways, ledger, own, false);
}

}  // namespace frozen::ledger
