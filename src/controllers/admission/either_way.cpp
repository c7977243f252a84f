#include "admission/either_way.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

#include "admission/make_room.h"
#include "planner/grant_search.h"
#include "repair/trial.h"

namespace hollowmere::admission {
namespace {

// A chain that is moved back loses no cycle only if it has both places. So its new one counts as free only if they
// cannot be had together anyway.
Grants freed_by_undo(planner::Planner& planner, const ledger::OldRoom& room) {
  const auto is_overbooked = [&](const Hop& hop) { return planner.search().bookings().is_overbooked(hop.resource); };
  absl::flat_hash_set<ChainKey> interrupted;
  for (const GrantPtr& grant : room.changed) {
    if (std::ranges::any_of(grant->hops, is_overbooked)) interrupted.insert(grant->chain);
  }
  Grants freed = room.added;
  std::ranges::copy_if(room.changed, std::back_inserter(freed),
                       [&](const GrantPtr& grant) { return interrupted.contains(grant->chain); });
  return freed;
}

// As if the changeover stood. With `spares_slots`, only the memory of its old grants is free.
Grants plan_without(planner::Planner& planner, const Spec& spec, const ledger::OldRoom& room, bool spares_slots) {
  const Unbooked old(planner, room.kept);
  repair::Trial trial(planner);
  for (const GrantPtr& grant : spares_slots ? room.kept : std::span<const GrantPtr>()) {
    Grant slots = *grant;
    for (ProgramUse& use : slots.programs) use.memory_mb = 0;
    trial.book(std::make_shared<const Grant>(std::move(slots)));
  }
  return try_plan(planner, spec, {.is_new_spec = true});
}

bool fits_after_undo(planner::Planner& planner, const Grants& grants, const ledger::OldRoom& room) {
  const Unbooked freed(planner, freed_by_undo(planner, room));
  if (!book_all(planner, grants)) return false;
  release_all(planner, grants);
  return true;
}

}  // namespace

Grants EitherWay::place(const Spec& spec, Refusal& refusal) {
  if (!lacks_room(refusal)) return {};
  const ledger::OldRoom* in_the_way = nullptr;
  for (const ledger::OldRoom& room : rooms_) {
    for (const bool spares_slots : {true, false}) {
      Grants grants = plan_without(planner_, spec, room, spares_slots);
      if (grants.empty()) continue;
      in_the_way = &room;
      if (!fits_after_undo(planner_, grants, room)) continue;
      rooms_ = {&room, 1};
      return grants;
    }
  }
  if (in_the_way != nullptr) {
    refusal.message +=
        fmt::format("; room is kept for now, to take a changeover back if {} fails its trial", in_the_way->tried);
  }
  return {};
}

}  // namespace hollowmere::admission
