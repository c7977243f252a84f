// Whether a client's request can take effect.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/changes/kept_chains.h"
#include "ledger/changes/old_room.h"
#include "ledger/failures/drained_hosts.h"
#include "ledger/failures/shared_copies.h"
#include "ledger/grants/state_rules.h"
#include "ledger/ledger.h"
#include "ledger/requests/conditions.h"
#include "ledger/requests/crowded_out.h"
#include "ledger/requests/timed_phase.h"
#include "model/state.h"
#include "model/state_copy.h"

namespace hollowmere::ledger {
namespace {

// The planner has proven the new spec on just the grants that the chain has now.
bool can_keep(const ChainPtr& chain, const Put& put) { return chain && present_grants(*chain) == put.keeps; }

// Such a grant may prove the new spec, and then the chain is to keep it.
bool has_unseen_grant(const Chain& chain, GrantId seen_below) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) { return holding.id >= seen_below; });
}

RefusalPtr too_late(std::string message) {
  return std::make_shared<const Refusal>(
      Refusal{.reason = Reason::too_late, .message = std::move(message), .field = "at"});
}

RefusalPtr untimely(const Tables& tables, const Decide& decide, const Instant& at, const Wish& wish) {
  if (wish.candidate != nullptr && wish.candidate->at->wall_us != at.wall_us) {
    return make_refusal(
        Reason::already_timed,
        fmt::format("chain {} has a change that is set for another time; cancel that first", wish.chain->id()));
  }
  const Candidate* open = wish.chain ? wish.chain->immediate() : nullptr;
  if (open != nullptr && open->kind == Candidate::retire && wish.chain->stateful_since_us != 0 && wish.put != nullptr &&
      has_state(*wish.put->spec)) {
    return make_refusal(
        Reason::change_open,
        fmt::format("change {} retires chain {}, so it is open whether its state goes on; send this again "
                    "when that change has ended",
                    open->change, wish.chain->id()));
  }
  const Micros startup_us = wish.put != nullptr && !needs_no_plan(decide, wish) ? startup_of(*wish.put->spec) : 0;
  const Micros left_us = at.plant_us - tables.time_us;
  Micros notice_us = wish.chain && !wish.is_met ? notice_for(*wish.chain) : kLeastNotice;
  if (wish.put != nullptr && (!wish.is_met || wish.supersedes))
    notice_us = std::max(notice_us, notice_for(*wish.put->spec));
  // The running spec is about to stop for a new one, and the line would stand unless that gets a frame.
  if (wish.chain && !wish.is_met) notice_us = std::max(notice_us, first_ordered_frame_us(*wish.chain) - tables.time_us);
  if (left_us > notice_us + startup_us) return nullptr;
  if (left_us < 0 || (wish.put == nullptr && !wish.chain)) return too_late("that time has passed");
  return too_late(fmt::format("that time is {:.1f} s away, and chain {} needs {:.1f} s to get ready",
                              static_cast<double>(left_us) / kSecond,
                              wish.put != nullptr ? wish.put->spec->id : wish.chain->id(),
                              static_cast<double>(notice_us + startup_us) / kSecond));
}

RefusalPtr conflict(const Decide& decide, const Wish& wish) {
  const ChangeId id = wish.candidate->change;
  if (decide.at) {
    return make_refusal(Reason::already_timed,
                        fmt::format("chain {} is in change {}, which is set for that time already; cancel that first, "
                                    "or send all of its chains again",
                                    wish.chain->id(), id));
  }
  return make_refusal(
      Reason::change_open,
      fmt::format("chain {} is in change {}, whose state is {}; commit or cancel that first, or send all "
                  "of its chains again in one changeover",
                  wish.chain->id(), id, name_of(wish.candidate->state)));
}

// Only the lack of a place keeps it out, and its chain has nothing to lose.
bool can_wait(const Wish& wish, const Outcome& objection) {
  return wish.put != nullptr && wish.put->may_wait && objection.refusal && objection.refusal == wish.put->refusal &&
         (*objection.refusal)->reason != Reason::impossible &&
         (!wish.chain || (wish.chain->over() && !wish.chain->versions));
}

// A timed change that asks for a chain as it is counts on that chain's present room.
RefusalPtr harm_to_timed_change(const Ledger& ledger, const Wishes& wishes,
                                const absl::flat_hash_set<GrantPtr>& in_the_way) {
  for (const Wish& wish : wishes) {
    if (in_the_way.empty() || wish.put == nullptr || !wish.chain || (wish.is_paired && !wish.put->interrupt)) continue;
    const auto is_taken = [&](const Holding& one) {
      return one.phase != Phase::draining && in_the_way.contains(one.grant);
    };
    const ChangePtr timed = ledger.change_that_keeps(*wish.chain);
    if (!timed || std::ranges::none_of(wish.chain->committed().grants, is_taken)) continue;
    return room_is_kept(wish.chain->id(), *timed);
  }
  return nullptr;
}

// Those of the yielding grants that do not fit beside the new ones. All are booked, before and after.
absl::flat_hash_set<GrantPtr> grants_in_the_way(Occupancy& occupancy, const AttachedPrograms& programs,
                                                const std::vector<GrantPtr>& grants, std::vector<GrantPtr> yielding) {
  absl::flat_hash_set<ResourceIndex> short_of_processes;
  bool is_short_of_time = false;
  for (const GrantPtr& grant : grants) {
    is_short_of_time |= occupancy.lacks_time(*grant, programs.machines);
    if (occupancy.has_processes(*grant, programs)) continue;
    for (const Hop& hop : grant->hops) {
      if (!is_link_resource(hop.resource)) short_of_processes.insert(hop.resource);
    }
  }
  // An old grant may load an agent, or a passive switch's memory, by another link than the new ones do.
  const auto is_contested = [&](const Hop& hop) {
    return short_of_processes.contains(hop.resource) || occupancy.is_overbooked(hop.resource);
  };
  std::erase_if(yielding, [&](const GrantPtr& grant) {
    return std::ranges::none_of(grant->hops, is_contested) &&
           !(is_short_of_time && occupancy.lacks_time(*grant, programs.machines));
  });
  return crowded_out(occupancy, yielding, [&](const Grant& grant) { return occupancy.is_served(grant, programs); });
}

}  // namespace

// After an abort, a candidate's draining grants hold the room that is owed to the chains which its change had retired.
// Only a request that names those too may take it.
std::vector<GrantPtr> Ledger::not_owed(std::vector<GrantPtr> grants, const Wishes& wishes) const {
  if (grants.empty() || old_rooms_.empty()) return grants;
  const auto is_aborted = [](const Holding& one) { return one.is_candidate && one.phase == Phase::draining; };
  absl::flat_hash_map<std::string_view, const Chain*> named;
  bool may_owe = false;
  for (const Wish& wish : wishes) {
    if (!wish.chain) continue;
    named.emplace(wish.chain->id(), wish.chain.get());
    may_owe |= std::ranges::any_of(wish.chain->grants, is_aborted);
  }
  if (!may_owe) return grants;
  const auto is_waiting = [&](const std::string& id) {
    const ChainPtr chain = find(id);
    return !named.contains(id) && !is_in(*chain, (*chain->old_room)->change);
  };
  absl::flat_hash_set<GrantPtr> owed;
  for (const auto& [id, rooms] : old_rooms_.by_change()) {
    const ChangePtr change = std::ranges::any_of(rooms.chains, is_waiting) ? find_change(id) : nullptr;
    for (const std::string& name : change ? change->chains : std::span<const std::string>()) {
      if (!named.contains(name)) continue;
      for (const Holding& holding : named.at(name)->grants) {
        if (is_aborted(holding)) owed.insert(holding.grant);
      }
    }
  }
  std::erase_if(grants, [&](const GrantPtr& grant) { return owed.contains(grant); });
  return grants;
}

std::vector<GrantId> present_grants(const Chain& chain) {
  std::vector<GrantId> ids;
  if (chain.state != State::admitted && chain.state != State::running) return ids;
  if (chain.is_waiting()) return ids;
  for (const Holding& holding : chain.grants) {
    if (holding.generation == chain.generation && holding.phase != Phase::draining) ids.push_back(holding.id);
  }
  return ids;
}

RefusalPtr Ledger::mismatch(const Step& step) const {
  const std::optional<Revision> wanted = std::visit([](const auto& change) { return change.if_match; }, step);
  const bool retires = std::holds_alternative<Retire>(step);
  const auto& spec = std::visit([](const auto& change) -> auto& { return change.if_spec; }, step);
  if (!wanted && !spec && !retires) return nullptr;
  const ChainPtr chain = find(id_of(step));
  if (!chain && retires) return make_refusal(Reason::not_found, fmt::format("there is no chain {}", id_of(step)));
  const Revision revision = chain ? chain->revision : 0;
  const bool absent = !chain || chain->state == State::retired;
  // An open change that retires the chain may have switched since the client read it, which is no change of its spec.
  const bool is_repeated_retire = retires && chain && chain->immediate() != nullptr;
  if (spec && ((absent && !is_repeated_retire) || !are_same_but_for_copy(*chain->spec, **spec))) {
    return make_refusal(Reason::stale_revision, fmt::format("chain {} {}", id_of(step),
                                                            absent ? "is gone" : "has another spec than was expected"));
  }
  if (!wanted || *wanted == revision || (*wanted == 0 && absent)) return nullptr;
  return make_refusal(Reason::stale_revision,
                      fmt::format("chain {} is at revision {}, not {}", id_of(step), revision, *wanted));
}

std::vector<bool> Ledger::unchanged(const Decide& decide) const {
  std::vector<bool> same;
  for (const Wish& wish : wishes_of(*this, decide)) same.push_back(needs_no_plan(decide, wish));
  return same;
}

// A changeover that is sent again keeps the instant that its wall time was first turned into.
Instant Ledger::instant_of(const Decide& decide) const {
  const std::vector<ChangePtr> others = changes_set_for(decide.at->wall_us);
  return others.empty() ? *decide.at : *others.front()->at;
}

RefusalPtr Ledger::untimely(const Decide& decide, std::size_t index) const {
  if (!decide.at) return nullptr;
  const Decide alone{.steps = {decide.steps[index]}, .at = decide.at};
  return ledger::untimely(tables_, alone, instant_of(decide), wishes_of(*this, alone).front());
}

std::optional<Outcome> Ledger::conflict_of(const Decide& decide) const {
  const Wishes wishes = wishes_of(*this, decide);
  const Wish* wish = first_conflict(decide, wishes);
  if (wish == nullptr) return std::nullopt;
  return Outcome{.refusal = conflict(decide, *wish), .refused_step = static_cast<std::uint32_t>(wish - wishes.data())};
}

ChangePtr Ledger::change_in_the_way(const Decide& decide) const {
  if (decide.at) return nullptr;
  const Wishes wishes = wishes_of(*this, decide);
  if (const Wish* wish = first_conflict(decide, wishes)) return find_change(wish->candidate->change);
  for (const Wish& wish : wishes) {
    if (!wish.supersedes || wish.candidate->state == ChangeState::preparing) continue;
    // An interruption that has failed does not end by itself, and its line stands meanwhile.
    if (ChangePtr change = find_change(wish.candidate->change); change && !(change->interrupts && change->reason))
      return change;
  }
  return nullptr;
}

// Everything but capacity that keeps a request from taking effect.
std::optional<Outcome> Ledger::objection(const Decide& decide, const Wishes& wishes,
                                         const std::vector<bool>& same) const {
  const Outcome again{.again = true};
  // Its controller may have read it against an old plant, and then even "unchanged" can be wrong.
  const bool is_outdated = decide.basis && decide.plant_version != tables_.plant_version;
  if (is_outdated && std::ranges::count(same, true) > 0) return again;
  if (decide.if_ledger && *decide.if_ledger != tables_.revision) {
    return Outcome{.refusal = make_refusal(Reason::stale_revision, fmt::format("the ledger is at revision {}, not {}",
                                                                               tables_.revision, *decide.if_ledger))};
  }
  const std::optional<Instant> at = decide.at ? std::optional(instant_of(decide)) : std::nullopt;
  for (std::uint32_t index = 0; index < decide.steps.size(); ++index) {
    if (RefusalPtr refusal = drained_host_of(*this, decide.steps[index]))
      return Outcome{.refusal = refusal, .refused_step = index};
    if (RefusalPtr refusal = lack_of_a_witness(*this, decide.steps[index]))
      return Outcome{.refusal = refusal, .refused_step = index};
    const bool ends_its_states = wishes[index].is_paired && !at;
    if (RefusalPtr refusal = ends_its_states ? nullptr : harm_to_state(*this, decide.steps[index], at.has_value()))
      return Outcome{.refusal = refusal, .refused_step = index};
    if (RefusalPtr refusal = mismatch(decide.steps[index])) return Outcome{.refusal = refusal, .refused_step = index};
    if (RefusalPtr refusal = at ? ledger::untimely(tables_, decide, *at, wishes[index])
                                : why_it_cannot_join(*this, decide, wishes[index]))
      return Outcome{.refusal = refusal, .refused_step = index};
  }
  if (first_conflict(decide, wishes) != nullptr) return conflict_of(decide);
  if (std::optional<Outcome> unmet = unmet_condition(*this, decide)) return unmet;
  for (std::uint32_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put == nullptr || same[index] || !put->refusal) continue;
    // The planner may have missed room that was freed before the client asked.
    if (decide.basis && *decide.basis != tables_.openings) return again;
    return Outcome{.refusal = put->refusal, .refused_step = index};
  }
  for (std::uint32_t index = 0; const RefusalPtr& refusal : unsafe_sharing(*this, decide)) {
    if (refusal) return Outcome{.refusal = refusal, .refused_step = index};
    ++index;
  }
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put == nullptr || same[index]) continue;
    if (decide.plant_version != tables_.plant_version) return again;
    const ChainPtr& chain = wishes[index].chain;
    if (put->seen_generation != 0 && chain && chain->generation != put->seen_generation) return again;
    if (put->saw_it_displaced && chain && !present_grants(*chain).empty()) return again;  // the alarm was false
    if (put->keeps.empty() ? put->grants.empty() : decide.at || wishes[index].is_paired || !can_keep(chain, *put))
      return again;
    if (decide.basis && chain && has_unseen_grant(*chain, decide.seen_below)) return again;
    if (!std::ranges::all_of(put->grants, [&](const GrantPtr& grant) { return tables_.takes_grant(*grant); })) {
      return again;
    }
    if (RefusalPtr refusal = clash_with_timed_phase(*this, decide, wishes[index]))
      return Outcome{.refusal = refusal, .refused_step = static_cast<std::uint32_t>(index)};
  }
  return std::nullopt;
}

std::vector<GrantPtr> Ledger::reusable(const Decide& decide) const {
  const Wishes wishes = wishes_of(*this, decide);
  return not_owed(reusable_by(decide, wishes, true), wishes);
}

// Books the grants, and gives the reusable ones that must make way for them at once. Those stay booked until their
// chains' new statuses are published. Gives nothing, and books nothing, if that is not enough.
std::optional<Ledger::Grants> Ledger::make_room(const Decide& decide, const Wishes& wishes,
                                                const std::vector<GrantPtr>& grants) {
  if (book_all(grants)) return Grants();
  Grants unmissed;
  for (const bool interrupts : {false, true}) {
    std::vector<GrantPtr> yielding = not_owed(reusable_by(decide, wishes, interrupts), wishes);
    if (!interrupts) unmissed.insert(yielding.begin(), yielding.end());
    if (yielding.empty() || !book_instead(grants, yielding)) continue;
    std::ranges::stable_partition(yielding, [&](const GrantPtr& grant) { return !unmissed.contains(grant); });
    return grants_in_the_way(occupancy_, *tables_.programs, grants, std::move(yielding));
  }
  return std::nullopt;
}

ChainPtr Ledger::begin_waiting(const Put& put, const ChainPtr& before) {
  Draft chain = before ? Draft(*before) : Draft(put.spec);
  chain.failed_change.reset();
  if (chain.committed.state == State::retired) forget_states(chain);
  chain.committed = {.spec = put.spec,
                     .state = State::revoked,
                     .generation = tables_.revision + 1,
                     .spec_revision = tables_.revision + 1,
                     .grants = std::move(chain.committed.grants),
                     .trouble = put.refusal};
  return publish(before, std::move(chain));
}

Outcome Ledger::run(const Decide& decide) {
  const Wishes wishes = wishes_of(*this, decide, true);
  std::vector<bool> same;
  for (const Wish& wish : wishes) same.push_back(needs_no_plan(decide, wish));
  if (std::optional<Outcome> outcome = objection(decide, wishes, same)) {
    if (!outcome->again && first_refused(decide) != nullptr) end_nominations_of(decide);
    if (wishes.size() != 1 || !can_wait(wishes[0], *outcome)) return std::move(*outcome);
    const ChangePtr timed = change_to_join(*this, decide, wishes[0]);
    ChainPtr waiting = begin_waiting(*wishes[0].put, wishes[0].chain);
    if (timed) waiting = join(*timed, wishes[0].chain->committed());
    return {.statuses = {waiting}};
  }
  if (!decide.moves.empty()) return decide.steps.empty() ? move_each(decide) : nominate(decide, same);
  std::vector<GrantPtr> grants;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put != nullptr && !same[index]) grants.insert(grants.end(), put->grants.begin(), put->grants.end());
  }
  const std::vector<GrantPtr> own_room = ledger::old_room_for(decide, wishes);
  for (const GrantPtr& rest : own_room) occupancy_.release(*rest);
  std::optional<Grants> in_the_way;
  if (tables_.nominations.empty() || spares_nominations(decide, grants, reusable(decide)))
    in_the_way = make_room(decide, wishes, grants);
  RefusalPtr harm;
  if (in_the_way && !old_rooms_.empty()) {
    harm = harm_to_old_room(*this, occupancy_, old_rooms_, decide, grants, *in_the_way);
    if (!harm) harm = lack_of_old_room(occupancy_, decide, wishes, *in_the_way);
  }
  if (in_the_way && !harm) harm = harm_to_timed_change(*this, wishes, *in_the_way);
  for (const GrantPtr& rest : own_room) occupancy_.book(rest);
  if (!in_the_way) return {.again = true};
  if (harm) {
    for (const GrantPtr& grant : grants) occupancy_.release(*grant);
    return {.refusal = harm};
  }
  if (yields(grants)) return {.again = true, .waits = true};
  end_nominations_of(decide);
  if (wishes.size() == 1 && wishes[0].readmits)
    return {.statuses = {readmit(wishes[0].chain, grants)}, .changes = {wishes[0].candidate->change}};
  return make(decide, wishes, *in_the_way);
}

}  // namespace hollowmere::ledger
