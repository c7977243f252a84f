#include "ledger/old_room.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::ledger {
namespace {

using Ids = absl::flat_hash_set<std::string_view>;

Ids ids_with_a_claim(std::span<const NominationPtr> nominations, const Decide& decide) {
  Ids ids;
  if (decide.at || std::ranges::none_of(nominations, [](const NominationPtr& one) { return is_old_room(*one); }))
    return ids;
  for (const Step& step : decide.steps) ids.insert(id_of(step));
  return ids;
}

// How much of one resource is in use. The amounts repeat, as in Occupancy::row.
struct Level {
  std::vector<std::int32_t> amounts;
  std::int64_t memory_mb = 0;
};

Level level_of(const Occupancy& occupancy, ResourceIndex resource) {
  const std::span<const std::int32_t> row = occupancy.row(resource);
  return {{row.begin(), row.end()},
          is_link_resource(resource) ? 0 : occupancy.programs().used_mb(index_of_resource(resource))};
}

// Raises `held` to `needed`, and gives a grant for the difference. Null if there is none.
GrantPtr top_up(Level& held, Level needed, ResourceIndex resource, const std::string& id, const Timing& timing) {
  Hop hop{.resource = resource};
  const auto slots = static_cast<std::int32_t>(needed.amounts.size());
  for (std::int32_t slot = 0; slot < slots; ++slot) {
    const std::int32_t present = held.amounts.empty() ? 0 : held.amounts[slot % held.amounts.size()];
    const std::int32_t more = needed.amounts[slot] - present;
    Run* last = hop.runs.empty() ? nullptr : &hop.runs.back();
    if (more <= 0) {
      needed.amounts[slot] = present;
    } else if (last != nullptr && last->first + last->count == slot && last->amount == more) {
      ++last->count;
    } else {
      hop.runs.push_back({slot, 1, more});
    }
  }
  const auto more_mb = static_cast<std::int32_t>(needed.memory_mb - held.memory_mb);
  held = {std::move(needed.amounts), std::max(held.memory_mb, needed.memory_mb)};
  if (hop.runs.empty() && more_mb <= 0) return nullptr;
  if (hop.runs.empty()) hop.runs.push_back({0, 1, 0});  // planners expect every job to have a run
  // With a key of its own, it shares no slot and no program with any other grant.
  const auto key = key_of_name(fmt::format("old room of {} on {}", id, resource));
  Grant rest{.period_us = (slots > 0 ? slots : timing.slots()) * timing.slot_us, .hops = {hop}, .chain = key};
  if (more_mb > 0) rest.programs.push_back({index_of_resource(resource), key, more_mb});
  return std::make_shared<const Grant>(std::move(rest));
}

}  // namespace

std::vector<GrantPtr> old_room_for(std::span<const NominationPtr> nominations, const Decide& decide) {
  const Ids ids = ids_with_a_claim(nominations, decide);
  std::vector<GrantPtr> grants;
  for (const NominationPtr& nomination : nominations) {
    if (!is_old_room(*nomination)) continue;
    for (const Put& rest : nomination->puts) {
      if (ids.contains(rest.spec->id)) grants.insert(grants.end(), rest.grants.begin(), rest.grants.end());
    }
  }
  return grants;
}

std::vector<Move> take_old_room(std::vector<NominationPtr>& nominations, const Decide& decide) {
  const Ids ids = ids_with_a_claim(nominations, decide);
  const auto is_named = [&](const Move& lost) { return ids.contains(lost.id); };
  std::vector<Move> taken;
  std::vector<NominationPtr> reduced;
  std::erase_if(nominations, [&](const NominationPtr& nomination) {
    if (!is_old_room(*nomination) || std::ranges::none_of(nomination->later, is_named)) return false;
    Nomination others{.until_us = kNever};
    for (std::size_t index = 0; index < nomination->later.size(); ++index) {
      const Move& lost = nomination->later[index];
      (is_named(lost) ? taken : others.later).push_back(lost);
      if (!is_named(lost)) others.puts.push_back(nomination->puts[index]);
    }
    if (!others.puts.empty()) reduced.push_back(std::make_shared<const Nomination>(std::move(others)));
    return true;
  });
  nominations.insert(nominations.end(), reduced.begin(), reduced.end());
  return taken;
}

NominationPtr nominate_old_room(Occupancy& occupancy, const Timing& timing, std::span<const Put> lost,
                                std::span<const GrantPtr> successors) {
  const auto for_each_resource = [](const Put& old, auto visit) {
    for (const GrantPtr& grant : old.grants) {
      for (const Hop& hop : grant->hops) visit(hop.resource);
    }
  };
  absl::flat_hash_map<ResourceIndex, Level> held;
  for (const Put& old : lost) {
    for_each_resource(old, [&](ResourceIndex resource) {
      if (!held.contains(resource)) held.emplace(resource, level_of(occupancy, resource));
    });
  }
  Nomination nomination{.until_us = kNever};
  // The abort is played through, one chain at a time.
  for (const GrantPtr& grant : successors) occupancy.release(*grant);
  for (const Put& old : lost) {
    for (const GrantPtr& grant : old.grants) occupancy.book(grant);
    nomination.later.push_back({.id = old.spec->id, .grants = old.grants});
    Put& rest = nomination.puts.emplace_back(Put{.spec = old.spec});
    for_each_resource(old, [&](ResourceIndex resource) {
      if (GrantPtr more = top_up(held.at(resource), level_of(occupancy, resource), resource, old.spec->id, timing))
        rest.grants.push_back(std::move(more));
    });
  }
  for (const Put& old : lost) {
    for (const GrantPtr& grant : old.grants) occupancy.release(*grant);
  }
  for (const GrantPtr& grant : successors) occupancy.book(grant);
  return std::make_shared<const Nomination>(std::move(nomination));
}

}  // namespace hollowmere::ledger
