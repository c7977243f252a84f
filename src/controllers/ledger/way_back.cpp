#include "ledger/way_back.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>
#include <algorithm>
#include <ranges>

#include "ledger/ledger.h"
#include "ledger/timed.h"

namespace hollowmere::ledger {
namespace {

using Member = WayBack::Member;

bool is_in_force(const ChainPtr& chain) { return chain && !chain->over() && !chain->is_waiting(); }

bool has_trial(const Change& change) { return change.after->handover_us && change.after->spec->attached; }

// No request can make a chain wait to be readmitted again, and a retire would lose it.
bool can_be_undone(const Change& change) {
  const SpecPtr lost = change.before ? revoked_spec(*change.before) : nullptr;
  return is_in_force(change.before) || (!change.after->over() && !(lost && lost->readmit));
}

Member member_for(const Change& change) {
  const auto& [before, after] = change;
  Member member{.id = after->id(), .spec_revision = after->spec_revision, .was_retired = after->over()};
  if (!is_in_force(before)) return member;
  member.spec = before->spec;
  for (const Holding& holding : before->grants) {
    if (holding.generation == before->generation && holding.phase != Phase::draining)
      member.grants.push_back(holding.grant);
  }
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
    const bool is_edit = is_in_force(change.before) && change.before->generation == change.after->generation;
    if (!has_trial(change) || is_edit || !(retires || (change.before && change.before->duty))) continue;
    member.tried = change.after->generation;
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
        way = std::make_shared<const WayBack>(std::move(due));
      }
    }
    if (has_news && (way->is_due() ? left_to_undo(ledger, *way).empty() : !has_open_trial(ledger, *way))) way = nullptr;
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

}  // namespace

const Member* WayBack::find(std::string_view id) const {
  const auto found = std::ranges::lower_bound(members, id, std::less<>(), &Member::id);
  return found != members.end() && found->id == id ? &*found : nullptr;
}

WayBackPtr due_way_back(const WaysBack& ways, Revision revision) {
  const auto found = std::ranges::find(ways, revision, &WayBack::revision);
  return found != ways.end() && (*found)->is_due() ? *found : nullptr;
}

std::vector<const Member*> left_to_undo(const Ledger& ledger, const WayBack& way) {
  std::vector<const Member*> left;
  for (const Member& member : way.members) {
    const ChainPtr chain = ledger.find(member.id);
    const bool stands =
        chain ? chain->spec_revision == member.spec_revision && (chain->state == State::retired) == member.was_retired
              : member.was_retired;
    // A retire would also end a timed change that somebody has set for it.
    if (stands && (member.spec || !chain->timed)) left.push_back(&member);
  }
  return left;
}

bool is_outdated_undo(const Ledger& ledger, const Command& command) {
  if (undone_by(command) == 0) return false;
  const WayBackPtr way = due_way_back(ledger.tables().ways_back, undone_by(command));
  const auto* undo = std::get_if<Decide>(&command.action);
  if (!way || undo == nullptr) return !way;
  std::vector<std::string_view> ids;
  for (const Step& step : undo->steps) {
    if (ids.empty() || ids.back() != id_of(step)) ids.push_back(id_of(step));
  }
  return !std::ranges::equal(ids, left_to_undo(ledger, *way), {}, {}, &Member::id);
}

RefusalPtr why_undone(const WayBack& way, std::string_view id) {
  if (id == way.culprit) return *way.why;
  return make_refusal(Reason::undone,
                      fmt::format("its changeover is all or nothing, and {} failed its trial", way.culprit));
}

void note_command(WaysBack& ways, const Ledger& ledger, const Command& command, const Outcome& outcome,
                  std::span<const Change> changes) {
  follow_trials(ways, ledger, changes, &command);
  const auto* decide = std::get_if<Decide>(&command.action);
  if (decide != nullptr && (outcome.again || outcome.refusal)) return;
  if (const Revision undone = undone_by(command); undone != 0) {
    std::erase_if(ways, [&](const WayBackPtr& way) { return way->revision == undone; });
  } else if (decide != nullptr && !decide->at && !decide->steps.empty()) {
    leave_named_chains(ways, *decide);
    open(ways, ledger, changes, may_interrupt(*decide));
  }
}

// Clients that chose the same time have each made a changeover of their own.
void note_switches(WaysBack& ways, const Ledger& ledger, std::span<const Change> changes) {
  follow_trials(ways, ledger, changes, nullptr);
  absl::btree_map<Revision, std::vector<Change>> changeovers;
  for (const Change& change : changes) {
    const Timed* timed = change.before->timed ? &change.before->next() : nullptr;
    if (timed != nullptr && timed->changeover != 0 && timed->at.plant_us <= change.after->changed_us)
      changeovers[timed->changeover].push_back(change);
  }
  for (const auto& [revision, own] : changeovers) open(ways, ledger, own, false);
}

}  // namespace hollowmere::ledger
