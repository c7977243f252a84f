#include "model/load.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <tuple>
#include <vector>

#include "model/pattern.h"
#include "model/reserve.h"
#include "model/seats.h"
#include "model/sharing.h"

namespace hollowmere {
namespace {

// `steps` holds by how much each slot's sum exceeds that of the slot before it.
void add_run(std::vector<std::int64_t>& steps, const Run& run, std::size_t period) {
  // Far past any capacity, and low enough that millions of absurd runs cannot overflow a sum.
  constexpr std::int64_t kCeiling = std::int64_t{1} << 36;
  // Each whole period of a run's length covers every slot once.
  steps[0] += std::min(static_cast<std::int64_t>(run.count / period) * run.amount, kCeiling);
  for (std::size_t first = run.first % period; first < steps.size(); first += period) {
    const std::size_t end = first + run.count % period;
    steps[first] += run.amount;
    if (end >= steps.size()) steps[0] += run.amount;
    steps[end % steps.size()] -= run.amount;
  }
}

// The frames that are seated together on one node, by the part whose failure brings them.
using Together = std::tuple<ProgramKey, std::vector<std::int32_t>, std::int32_t>;  // the lengths, and the first slot
using Seated = std::map<PartIndex, std::map<Together, std::int32_t>>;

void add_batches(std::vector<std::int64_t>& steps, const Together& together, std::int32_t frames, std::int32_t sign) {
  const auto& [program, lengths, first] = together;
  const auto seats = static_cast<std::int32_t>(lengths.size());
  add_run(steps, {first, lengths.back(), sign * (frames / seats)}, steps.size());
  if (frames % seats > 0) add_run(steps, {first, lengths[frames % seats - 1], sign}, steps.size());
}

// What a part's frames add to those of the grants.
void add_seats(std::vector<std::int64_t>& steps, const Seated& seated, PartIndex part) {
  const auto own = seated.find(part);
  const auto granted = part == kGranted ? seated.end() : seated.find(kGranted);
  if (own == seated.end()) return;
  for (const auto& [together, frames] : own->second) {
    const bool joins = granted != seated.end() && granted->second.contains(together);
    const std::int32_t before = joins ? granted->second.at(together) : 0;
    add_batches(steps, together, before + frames, 1);
    add_batches(steps, together, before, -1);
  }
}

}  // namespace

void for_each_load(const Plant& plant, std::span<const Grant* const> grants, const LoadVisitor& visit) {
  struct Users {
    std::vector<std::pair<const Hop*, const Grant*>> hops;
    std::map<PartIndex, std::vector<Draw>> draws;
    Seated seated;
  };
  std::map<ResourceIndex, Users> users;
  absl::flat_hash_map<ChainKey, std::vector<const Grant*>> by_chain;
  std::deque<std::vector<Hop>> unshared;
  for (const Grant* grant : grants) {
    if (grant->is_fallback()) continue;
    std::vector<const Grant*>& siblings = by_chain[grant->chain];
    for (const Hop& hop :
         siblings.empty() ? grant->hops : unshared.emplace_back(Sharing(plant).budget_beyond(*grant, siblings)))
      users[hop.resource].hops.emplace_back(&hop, grant);
    if (grant->chain != kNoChain) siblings.push_back(grant);
  }
  for (const Grant* grant : grants) {
    if (grant->is_fallback()) by_chain[grant->chain].push_back(grant);
  }
  for (const auto& [chain, siblings] : by_chain) {
    for (const Draw& draw : draws_of(siblings, plant.timing().slot_us, Sharing(plant)))
      users[draw.resource].draws[draw.part].push_back(draw);
    for (const TakenSeat& taken : seats_taken_by(siblings, plant.timing().slot_us)) {
      Users& own = users[node_resource(taken.node)];
      if (taken.part != kGranted) own.draws.try_emplace(taken.part);
      for (std::int32_t first = taken.first % taken.period; first < plant.timing().slots(); first += taken.period)
        ++own.seated[taken.part][{taken.seat->program, taken.seat->lengths, first}];
    }
  }

  std::vector<std::int64_t> slots;
  std::vector<std::int64_t> reserve;
  for (const auto& [resource, own] : users) {
    reserve.assign(plant.timing().slots(), 0);
    for (const auto& [part, draws] : own.draws) {
      slots.assign(reserve.size(), 0);
      for (const Draw& draw : draws) add_run(slots, {draw.first, draw.count, draw.amount}, draw.period);
      add_seats(slots, own.seated, part);
      std::partial_sum(slots.begin(), slots.end(), slots.begin());
      std::ranges::transform(reserve, slots, reserve.begin(), std::ranges::max);
    }
    slots.assign(reserve.size(), 0);
    add_seats(slots, own.seated, kGranted);
    for (const auto& [hop, grant] : own.hops) {
      if (hop->seats > 0 || hop->is_paced()) continue;
      const std::size_t period = pattern_slots(*grant, plant.timing().slot_us);
      for_each_in_pattern(grant->rate, hop->runs, [&](const Run& run) { add_run(slots, run, period); });
    }
    std::partial_sum(slots.begin(), slots.end(), slots.begin());
    std::ranges::transform(slots, reserve, slots.begin(), std::plus());
    visit(resource, slots);
  }
}

}  // namespace hollowmere
