#include "ledger/changes/old_room.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <algorithm>
#include <functional>
#include <ranges>

#include "analysis/service.h"
#include "base/sorted.h"
#include "ledger/failures/ways_around.h"
#include "ledger/ledger.h"
#include "model/chain_diff.h"
#include "model/draw.h"
#include "model/loans.h"
#include "model/segment.h"
#include "model/ways.h"

namespace hollowmere::ledger {
namespace {

// With a key of its own, a rest shares no slot, pacer or program with any other grant.
ChainKey next_key(const OldRoom& room) {
  return key_of_name(fmt::format("rest {} of {}", room.rest.size(), room.grants.front()->chain));
}

// How much of one resource is in use, in each slot of the hyperperiod.
struct Level {
  std::vector<std::int32_t> amounts;
  std::int64_t memory_mb = 0;
};

std::int32_t amount_within_capacity(const Occupancy& occupancy, const Plant& plant, ResourceIndex resource,
                                    std::int32_t slot) {
  const std::span<const std::int32_t> row = occupancy.row(resource);
  return row.empty() ? 0 : std::min(row[slot % row.size()], plant.capacity(resource));
}

std::int64_t memory_within_capacity(const Occupancy& occupancy, const Plant& plant, ResourceIndex resource) {
  if (is_link_resource(resource)) return 0;
  const NodeIndex node = index_of_resource(resource);
  return std::min<std::int64_t>(occupancy.programs().used_mb(node), plant.nodes()[node].memory_mb.value_or(INT32_MAX));
}

Level level_within_capacity(const Occupancy& occupancy, const Plant& plant, ResourceIndex resource) {
  Level level{.memory_mb = memory_within_capacity(occupancy, plant, resource)};
  for (std::int32_t slot = 0; slot < plant.timing().slots(); ++slot)
    level.amounts.push_back(amount_within_capacity(occupancy, plant, resource, slot));
  return level;
}

// The slots of the hyperperiod in which the room's grants use the resource. Ascending.
std::vector<std::int32_t> slots_of(const OldRoom& room, ResourceIndex resource, const Timing& timing) {
  std::vector<std::int32_t> slots;
  for (const GrantPtr& grant : room.grants) {
    for (const Hop& hop : grant->hops) {
      if (hop.resource != resource || hop.is_paced()) continue;
      for_each_draw(*grant, timing.slot_us, resource, hop.runs, [&](const Draw& draw, std::int32_t /*instance*/) {
        for_each_slot(draw, timing.slots(),
                      [&](std::uint32_t slot) { slots.push_back(static_cast<std::int32_t>(slot)); });
      });
    }
  }
  sort_and_drop_repeats(slots);
  return slots;
}

// The room's grants have just been booked. Raises `held` to what is now in use, and adds the difference to the rest.
void keep_slots(Level& held, const Occupancy& occupancy, const Plant& plant, ResourceIndex resource, OldRoom& room) {
  const Timing& timing = plant.timing();
  Hop hop{.resource = resource};
  for (const std::int32_t slot : slots_of(room, resource, timing)) {
    const std::int32_t more = amount_within_capacity(occupancy, plant, resource, slot) - held.amounts[slot];
    if (more <= 0) continue;
    held.amounts[slot] += more;
    Run* last = hop.runs.empty() ? nullptr : &hop.runs.back();
    if (last != nullptr && last->first + last->count == slot && last->amount == more) {
      ++last->count;
    } else {
      hop.runs.push_back({slot, 1, more});
    }
  }
  const auto more_mb = static_cast<std::int32_t>(memory_within_capacity(occupancy, plant, resource) - held.memory_mb);
  held.memory_mb += std::max(0, more_mb);
  if (hop.runs.empty() && more_mb <= 0) return;
  if (hop.runs.empty()) hop.runs.push_back({0, 1, 0});  // planners expect every job to have a run
  Grant rest{.period_us = timing.hyperperiod_us, .hops = {hop}, .chain = next_key(room)};
  if (more_mb > 0) rest.programs.push_back({index_of_resource(resource), rest.chain, more_mb});
  room.rest.push_back(std::make_shared<const Grant>(std::move(rest)));
}

// Gives the hop the shortest `queue_us` with which `fits` holds, but no less than was stated.
void allow_the_least(Hop& hop, std::uint16_t stated_us, const auto& fits) {
  const auto is_too_short = [&](std::int32_t us) {
    hop.queue_us = static_cast<std::uint16_t>(us);
    return !fits();
  };
  const auto stays = std::views::iota(std::int32_t{stated_us}, std::int32_t{kMaxQueueUs});
  if (is_too_short(stated_us))
    hop.queue_us = static_cast<std::uint16_t>(*std::ranges::partition_point(stays, is_too_short));
}

// Queues do not add up as slots do. So at each port this keeps as much of the segment's rate as fits, and books that.
// If its frames then stay longer than the segment's proof allows, the rest allows just that, so nobody makes it longer
// still.
void keep_segment(Occupancy& occupancy, const Grant& old, const Segment& segment, OldRoom& room) {
  Grant rest{.period_us = old.period_us, .hops = {segment.hops.begin(), segment.hops.end()}, .chain = next_key(room)};
  const auto fits = [&] {
    const bool is_within = occupancy.book(std::make_shared<const Grant>(rest));
    occupancy.release(rest);
    return is_within;
  };
  if (!fits()) {
    for (Hop& hop : rest.hops) {
      hop.runs.front().amount = 0;
      if (hop.queue_us > 0) hop.queue_us = kMaxQueueUs;
    }
    for (Hop& hop : rest.hops) {
      const auto fits_at = [&](std::int32_t rate) {
        hop.runs.front().amount = rate;
        return fits();
      };
      const std::uint16_t stated_us = segment.hops[&hop - rest.hops.data()].queue_us;
      if (!fits_at(segment.run().amount))
        fits_at(*std::ranges::partition_point(std::views::iota(1, segment.run().amount + 1), fits_at) - 1);
      if (segment.lists_its_queues()) allow_the_least(hop, stated_us, fits);
    }
    if (!segment.lists_its_queues()) allow_the_least(rest.hops.front(), segment.hops.front().queue_us, fits);
  }
  occupancy.book(room.rest.emplace_back(std::make_shared<const Grant>(std::move(rest))));
}

// The programs that only the successors load, by node. The successors are not booked.
using Loans = absl::flat_hash_map<NodeIndex, std::vector<ProgramUse>>;

Loans loans_of(const Occupancy& occupancy, std::span<const GrantPtr> successors) {
  Loans loans;
  for (const GrantPtr& grant : successors) {
    for (const ProgramUse& use : grant->programs) {
      if (occupancy.programs().find(use.node, use.program).value_or(0) < use.memory_mb)
        loans[use.node].push_back({use.node, mark_of_loan(use.program)});
    }
  }
  return loans;
}

void add_marks(OldRoom& room, std::vector<ProgramUse> marks) {
  const ResourceIndex node = node_resource(marks.front().node);
  room.rest.push_back(std::make_shared<const Grant>(Grant{.period_us = room.grants.front()->period_us,
                                                          .hops = {{node, {{0, 1, 0}}}},
                                                          .chain = next_key(room),
                                                          .programs = std::move(marks)}));
}

// Adds the marks of the programs for which the grant has a seat in a batch, each once for a node.
void note_batches(const Grant& grant, Loans& batches) {
  for (const Seat& seat : grant.seats) {
    const ProgramUse mark{index_of_resource(grant.hops[seat.hop].resource), mark_of_lent_batches(seat.program)};
    if (std::ranges::count(batches[mark.node], mark) == 0) batches[mark.node].push_back(mark);
  }
}

// Moves the marks for the nodes on which the room has a job into its rest.
void mark_batches(Loans& batches, OldRoom& room) {
  for (const GrantPtr& grant : room.grants) {
    for (const Hop& hop : grant->hops) {
      if (!is_link_resource(hop.resource) && batches.contains(index_of_resource(hop.resource)))
        add_marks(room, batches.extract(index_of_resource(hop.resource)).mapped());
    }
  }
}

// Moves the marks for the nodes on which the room has memory into its rest.
void mark_loans(Loans& loans, OldRoom& room) {
  for (const GrantPtr& grant : room.grants) {
    for (const ProgramUse& use : grant->programs) {
      if (use.memory_mb > 0 && loans.contains(use.node)) add_marks(room, loans.extract(use.node).mapped());
    }
  }
}

bool has_same_rest(const OldRoom& one, const OldRoom& other) {
  return std::ranges::equal(one.rest, other.rest, [](const GrantPtr& a, const GrantPtr& b) { return *a == *b; });
}

// For each of the chains, whether its old grant would fit once those grants are gone.
std::vector<bool> who_would_return(Occupancy& occupancy, std::span<const ChainPtr> chains,
                                   std::span<const GrantPtr> gone) {
  for (const GrantPtr& grant : gone) occupancy.release(*grant);
  std::vector<bool> fits;
  for (const ChainPtr& chain : chains) fits.push_back(occupancy.book((*chain->old_room)->grants.front()));
  for (const ChainPtr& chain : chains) occupancy.release(*(*chain->old_room)->grants.front());
  for (const GrantPtr& grant : gone) occupancy.book(grant);
  return fits;
}

// Its old spec is wanted now: no change is about to retire it, and no newer spec has taken the frames.
bool wants_its_room(const Chain& chain) {
  const Candidate* own = chain.immediate();
  return own == nullptr || (own->kind == Candidate::put && !own->has_switched);
}

// The room is the chain's own, so a cordon does not keep it out. A part that is drained may be switched off by now.
bool may_return_to(const Tables& tables, const Grant& grant) {
  const auto is_closed = [&](PartIndex part) {
    const Health health = tables.health_on(grant, part);
    return !is_well(health.condition) || is_draining(health.mode);
  };
  return (!tables.plant->has_segments() || keeps_to_ways(*tables.plant, grant)) && tables.programs->can_run(grant) &&
         !any_part(*tables.plant, grant, is_closed);
}

}  // namespace

bool takes_old_room(const Decide& decide, const Wish& wish) {
  if (decide.at || !wish.chain || !wish.chain->old_room || !wish.is_last_word()) return false;
  const bool is_taken_already = wish.candidate != nullptr && wish.candidate->change == (*wish.chain->old_room)->change;
  return is_taken_already || wish.put == nullptr || wish.put->interrupt || wish.is_paired;
}

std::vector<GrantPtr> old_room_for(const Decide& decide, const Wishes& wishes) {
  std::vector<GrantPtr> grants;
  for (const Wish& wish : wishes) {
    if (takes_old_room(decide, wish)) std::ranges::copy(rest_of_old_room(wish.chain.get()), std::back_inserter(grants));
  }
  return grants;
}

void work_out_rests(Occupancy& occupancy, const Plant& plant, std::span<OldRoom> rooms,
                    std::span<const GrantPtr> successors) {
  const auto for_each_resource_with_slots = [](const OldRoom& room, auto visit) {
    for (const GrantPtr& grant : room.grants) {
      for (const Hop& hop : grant->hops) {
        if (!hop.is_paced()) visit(hop.resource);
      }
    }
  };
  absl::flat_hash_map<ResourceIndex, Level> held;
  for (OldRoom& room : rooms) {
    room.rest.clear();
    for_each_resource_with_slots(room, [&](ResourceIndex resource) {
      if (!held.contains(resource)) held.emplace(resource, level_within_capacity(occupancy, plant, resource));
    });
    for (const GrantPtr& grant : room.grants) {
      for (const Segment& segment : segments_of(grant->hops)) keep_segment(occupancy, *grant, segment, room);
    }
  }
  for (const OldRoom& room : rooms) {
    for (const GrantPtr& segment : room.rest) occupancy.release(*segment);
  }
  // The abort is played through, one chain at a time.
  for (const GrantPtr& grant : successors) occupancy.release(*grant);
  Loans loans = loans_of(occupancy, successors);
  Loans batches;
  for (const GrantPtr& grant : successors) note_batches(*grant, batches);
  for (const OldRoom& room : rooms) {
    for (const GrantPtr& grant : room.grants) note_batches(*grant, batches);
  }
  for (OldRoom& room : rooms) {
    mark_loans(loans, room);
    mark_batches(batches, room);
    for (const GrantPtr& grant : room.grants) occupancy.book(grant);
    for_each_resource_with_slots(
        room, [&](ResourceIndex resource) { keep_slots(held.at(resource), occupancy, plant, resource, room); });
  }
  for (const OldRoom& room : rooms) {
    for (const GrantPtr& grant : room.grants) occupancy.release(*grant);
  }
  for (const GrantPtr& grant : successors) occupancy.book(grant);
}

std::vector<GrantPtr> successors_in(const Ledger& ledger, ChangeId id) {
  std::vector<GrantPtr> successors;
  const ChangePtr change = ledger.find_change(id);
  for (const std::string& name : change ? change->chains : std::span<const std::string>()) {
    const ChainPtr chain = ledger.find(name);
    for (const Holding& holding : chain ? chain->grants : std::span<const Holding>()) {
      if (holding.is_candidate && !chain->is_upcoming(holding)) successors.push_back(holding.grant);
    }
  }
  return successors;
}

RefusalPtr harm_to_old_room(const Ledger& ledger, Occupancy& occupancy, const OldRoomIndex& old_rooms,
                            const Decide& decide, std::span<const GrantPtr> booked,
                            const absl::flat_hash_set<GrantPtr>& leaving) {
  absl::flat_hash_set<std::string_view> named;
  bool names_a_candidate = false;
  for (const Step& step : decide.steps) {
    const ChainPtr chain = ledger.find(id_of(step));
    names_a_candidate |= chain && std::ranges::any_of(chain->grants, &Holding::is_candidate);
    if (!decide.at) named.insert(id_of(step));
  }
  if (!names_a_candidate) return nullptr;
  for (const auto& [change, rooms] : old_rooms.by_change()) {
    if (std::ranges::none_of(booked, std::bind_front(&OldRoomIndex::Rooms::share_a_resource_with, &rooms),
                             [](const GrantPtr& grant) -> const Grant& { return *grant; }))
      continue;
    std::vector<ChainPtr> chains;
    for (const std::string& id : rooms.chains) {
      if (!named.contains(id)) chains.push_back(ledger.find(id));
    }
    std::vector<GrantPtr> gone = successors_in(ledger, change);
    std::erase_if(gone, [&](const GrantPtr& grant) { return leaving.contains(grant); });
    gone.insert(gone.end(), leaving.begin(), leaving.end());
    for (const ChainPtr& chain : chains) std::ranges::copy(rest_of_old_room(chain.get()), std::back_inserter(gone));
    const std::vector<bool> with_it = who_would_return(occupancy, chains, gone);
    gone.insert(gone.end(), booked.begin(), booked.end());
    const std::vector<bool> without_it = who_would_return(occupancy, chains, gone);
    for (std::size_t index = 0; index < chains.size(); ++index) {
      if (with_it[index] || !without_it[index]) continue;
      return make_refusal(
          Reason::change_open,
          fmt::format("it would keep the room that change {0} has taken from chain {1}; wait until that "
                      "change is committed or {1} is back, or retire {1} first",
                      change, chains[index]->id()));
    }
  }
  return nullptr;
}

RefusalPtr lack_of_old_room(Occupancy& occupancy, const Decide& decide, const Wishes& wishes,
                            const absl::flat_hash_set<GrantPtr>& leaving) {
  std::vector<ChainPtr> returning;
  std::vector<GrantPtr> gone;
  for (const Wish& wish : wishes) {
    if (!wish.chain || !wish.is_last_word()) continue;
    const bool is_withdrawn = wish.supersedes && !wish.is_carried_over();
    if (is_withdrawn && takes_old_room(decide, wish) && needs_no_plan(decide, wish)) returning.push_back(wish.chain);
    for (const Holding& one : wish.chain->grants) {
      const bool is_aborted = is_withdrawn && one.is_candidate && !wish.chain->is_upcoming(one);
      if (is_aborted || one.phase == Phase::draining || leaving.contains(one.grant)) gone.push_back(one.grant);
    }
  }
  if (returning.empty()) return nullptr;
  const std::vector<bool> fits = who_would_return(occupancy, returning, gone);
  const auto misfit = std::find(fits.begin(), fits.end(), false);
  if (misfit == fits.end()) return nullptr;
  const Chain& chain = *returning[misfit - fits.begin()];
  return make_refusal(Reason::no_room,
                      fmt::format("chain {} cannot stay, since this request keeps the room that change {} has taken "
                                  "from it; put it again when that change has ended",
                                  chain.id(), (*chain.old_room)->change));
}

std::vector<GrantPtr> Ledger::old_room_for(const Decide& decide) const {
  return old_rooms_.empty() ? std::vector<GrantPtr>() : ledger::old_room_for(decide, wishes_of(*this, decide));
}

void Ledger::rebook_old_room(const Chain* before, const Chain& after) {
  if (before != nullptr ? before->old_room == after.old_room : !after.old_room) return;
  for (const GrantPtr& rest : rest_of_old_room(before)) {
    count_opening();
    occupancy_.release(*rest);
  }
  for (const GrantPtr& rest : rest_of_old_room(&after)) occupancy_.book(rest);
  old_rooms_.update(before, after);
}

// A change's old rooms depend on each other, and on the grants that its abort takes away.
void Ledger::note_due_old_rooms(const Chain& before, const Chain& after) {
  if (old_rooms_.empty()) return;
  if (before.old_room != after.old_room || wants_its_room(before) != wants_its_room(after)) {
    if (before.old_room) old_rooms_.mark_due((*before.old_room)->change);
    if (after.old_room) old_rooms_.mark_due((*after.old_room)->change);
  }
  for (const Holding& gone : before.grants) {
    if (std::ranges::count(after.grants, gone.id, &Holding::id) > 0) continue;
    if (gone.is_candidate && before.immediate() != nullptr) old_rooms_.mark_due(before.immediate()->change);
    // A grant that drains no longer says which change it was made for.
    const bool was_aborted = gone.is_candidate && gone.phase == Phase::draining;
    // No rest has the memory of a program that another chain keeps loaded.
    const bool unloads = std::ranges::any_of(gone.grant->programs, [&](const ProgramUse& use) {
      return occupancy_.programs().find(use.node, use.program).value_or(0) < use.memory_mb;
    });
    if (!was_aborted && !unloads) continue;
    for (const auto& [change, rooms] : old_rooms_.by_change()) {
      bool is_touched = was_aborted && (!is_undecided(change) || rooms.share_a_resource_with(*gone.grant));
      for (const ProgramUse& use : gone.grant->programs)
        is_touched |= unloads && rooms.hops.contains(node_resource(use.node));
      if (is_touched) old_rooms_.mark_due(change);
    }
  }
}

ChainPtr Ledger::set_old_room(const ChainPtr& before, std::optional<OldRoom> room) {
  Draft chain(*before);
  chain.old_room.reset();
  if (room) chain.old_room = std::make_shared<const OldRoom>(std::move(*room));
  return publish(before, std::move(chain), Telling::nothing);
}

// False if its old grants do not fit yet, or their path takes no grants. The reserve is shared, so others may have come
// to rely on a fallback's part of it. At the last chance the chain therefore does without the twins that it cannot
// have, and takes its own grant's slots back from fallbacks that had shared them with a successor's.
bool Ledger::return_to_old_room(const ChainPtr& before, bool is_last_chance) {
  const OldRoom& room = **before->old_room;
  const auto book_before_idle_fallbacks = [&](const GrantPtr& grant) {
    for (const GrantPtr& rest : room.rest) occupancy_.release(*rest);
    const bool fits = book_from_reserve({.is_needed = false, .priority = INT32_MIN}, grant);
    for (const GrantPtr& rest : room.rest) occupancy_.book(rest);
    return fits;
  };
  std::vector<GrantPtr> grants;
  for (const GrantPtr& grant : room.grants) {
    const bool comes_first = grants.empty() && is_last_chance;
    // Release 0.5.0 let the plant change under the fallbacks of an old room.
    const bool is_proven = !grant->is_fallback() || !analysis::grant_fault(plant(), *before->committed().spec, *grant);
    if (is_proven && may_return_to(tables_, *grant) &&
        (comes_first ? book_before_idle_fallbacks(grant) : book_instead({grant}, room.rest))) {
      grants.push_back(grant);
    } else if (grants.empty() || !is_last_chance) {
      for (const GrantPtr& booked : grants) occupancy_.release(*booked);
      return false;
    }
  }
  const ChainPtr present = find(before->id());
  Draft chain(*present);
  chain.old_room.reset();
  add_grants(chain, chain.committed, grants);
  // The plant may have gained a way around one of their parts while no chain held them.
  const auto no_plan = [](const Chain& /*chain*/, const Holding& /*standby*/) { return false; };
  for (const SetPlant::WaysAround& change : Ways(plant()).changes_for(Chain{chain.committed}, no_plan))
    mark_ways(chain.committed, change);
  publish(present, std::move(chain));
  return true;
}

// Brings the old rooms up to date, after a change has been made or aborted, one of its grants has gone, or the plant
// has changed.
void Ledger::tend_old_rooms() {
  for (std::vector<ChangeId> due = old_rooms_.due(); !due.empty(); due = old_rooms_.due()) {
    for (const ChangeId change : due) {
      if (const auto rooms = old_rooms_.by_change().find(change); rooms != old_rooms_.by_change().end()) {
        std::vector<ChainPtr> chains;
        for (const std::string& id : rooms->second.chains) chains.push_back(find(id));
        tend_old_rooms(change, std::move(chains));
      }
      old_rooms_.mark_done(change);
    }
    advance_changes();
  }
}

void Ledger::tend_old_rooms(ChangeId id, std::vector<ChainPtr> chains) {
  const std::vector<GrantPtr> successors = successors_in(*this, id);
  // One that returns may cost another a fallback, and so give it a new status.
  std::erase_if(chains, [&](const ChainPtr& listed) {
    const ChainPtr chain = find(listed->id());
    if (!chain->old_room) return true;
    const bool is_proven = std::ranges::none_of((*chain->old_room)->grants, [&](const GrantPtr& grant) {
      return any_part(plant(), *grant, [&](PartIndex part) { return !plant().has_part(part); }) ||
             (!grant->is_fallback() && analysis::grant_fault(plant(), *chain->committed().spec, *grant));
    });
    const bool is_back = wants_its_room(*chain);
    if (is_proven && is_back && chain->committed().has_no_place && return_to_old_room(chain, successors.empty()))
      return true;
    // With nothing left to wait for, a repair may use that room.
    if (is_proven && !(is_back && successors.empty())) return false;
    set_old_room(chain, std::nullopt);
    return true;
  });
  for (ChainPtr& chain : chains) chain = find(chain->id());
  std::erase_if(chains, [](const ChainPtr& chain) { return !chain->old_room; });
  std::vector<OldRoom> rooms;
  for (const ChainPtr& chain : chains) {
    for (const GrantPtr& rest : rooms.emplace_back(**chain->old_room).rest) occupancy_.release(*rest);
  }
  work_out_rests(occupancy_, plant(), rooms, successors);
  for (std::size_t index = 0; index < chains.size(); ++index) {
    const OldRoom& present = **chains[index]->old_room;
    for (const GrantPtr& rest : present.rest) occupancy_.book(rest);
    if (!has_same_rest(present, rooms[index])) set_old_room(chains[index], std::move(rooms[index]));
  }
}

}  // namespace hollowmere::ledger
