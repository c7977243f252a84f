#include "model/occupancy.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "model/sharing.h"

namespace hollowmere {

Occupancy::Occupancy(PlantPtr plant) { set_plant(std::move(plant)); }

void Occupancy::set_plant(PlantPtr plant) {
  plant_ = std::move(plant);
  rows_.resize(plant_->resource_bound());
  for (ResourceIndex resource = 0; resource < rows_.size(); ++resource)
    rows_[resource].capacity = plant_->capacity(resource);
}

bool Occupancy::book(const GrantPtr& grant) {
  bool within = add_beside(*grant, booked_for(grant->chain), 1);
  if (grant->chain != kNoChain) by_chain_[grant->chain].push_back(grant);
  for (const ProgramUse& use : grant->programs) {
    programs_.add(use);
    within &= has_memory(use.node);
  }
  return within;
}

void Occupancy::release(const Grant& grant) {
  for (const ProgramUse& use : grant.programs) programs_.remove(use);
  if (grant.chain == kNoChain) {
    add(grant.hops, grant.period_us, -1);
    return;
  }
  const auto chain = by_chain_.find(grant.chain);
  CHECK(chain != by_chain_.end());
  auto& booked = chain->second;
  const auto own =
      std::ranges::find_if(booked, [&](const GrantPtr& one) { return one.get() == &grant || *one == grant; });
  CHECK(own != booked.end());
  const GrantPtr kept_alive = std::move(*own);
  booked.erase(own);
  add_beside(grant, booked, -1);
  if (booked.empty()) by_chain_.erase(chain);
}

std::span<const GrantPtr> Occupancy::booked_for(ChainKey chain) const {
  const auto found = by_chain_.find(chain);
  return found == by_chain_.end() ? std::span<const GrantPtr>() : found->second;
}

bool Occupancy::has_memory(NodeIndex node) const {
  const std::optional<std::int32_t> limit = plant_->nodes()[node].memory_mb;
  return !limit || programs_.used_mb(node) <= *limit;
}

bool Occupancy::is_overbooked(ResourceIndex resource) const {
  if (!is_link_resource(resource) && !has_memory(index_of_resource(resource))) return true;
  return std::ranges::any_of(row(resource), [&](std::int32_t amount) { return amount > rows_[resource].capacity; });
}

std::span<const std::int32_t> Occupancy::row(ResourceIndex resource) const {
  return {rows_[resource].amounts.get(), static_cast<std::size_t>(rows_[resource].slots)};
}

void Occupancy::prefetch(std::span<const Grant* const> grants) const {
  for (const Grant* grant : grants) {
    for (const Hop& hop : grant->hops) {
      hollowmere::prefetch(&rows_[hop.resource]);
      hollowmere::prefetch(hop.runs.data());
    }
  }
  // A long run is read in order, which the processor notices by itself.
  constexpr std::int32_t kMostSlots = 64;
  for (const Grant* grant : grants) {
    const std::int32_t period = grant->period_us / plant_->timing().slot_us;
    for (const Hop& hop : grant->hops) {
      const std::int32_t* row = rows_[hop.resource].amounts.get();
      if (rows_[hop.resource].slots < period) continue;
      for (const Run& run : hop.runs) {
        const std::int32_t first = run.first % period;
        const std::int32_t count = std::min(run.count, kMostSlots);
        hollowmere::prefetch<Access::write>(row + first, std::min(count, period - first));
        if (first + count > period) hollowmere::prefetch<Access::write>(row, first + count - period);
      }
    }
  }
}

bool Occupancy::add_beside(const Grant& grant, std::span<const GrantPtr> siblings, std::int32_t sign) {
  absl::InlinedVector<const Grant*, 4> sharers;
  for (const GrantPtr& sibling : siblings) {
    if (can_share(grant, *sibling)) sharers.push_back(sibling.get());
  }
  return sharers.empty() ? add(grant.hops, grant.period_us, sign)
                         : add(budget_beyond(grant, sharers), grant.period_us, sign);
}

void Occupancy::Row::make_room_for(std::int32_t period) {
  if (slots == period || (slots > 0 && slots % period == 0)) return;
  const std::int32_t longer = slots == 0 ? period : std::lcm(slots, period);
  auto repeated = std::make_unique<std::int32_t[]>(longer);
  for (std::int32_t start = 0; slots > 0 && start < longer; start += slots)
    std::copy_n(amounts.get(), slots, repeated.get() + start);
  amounts = std::move(repeated);
  slots = longer;
}

bool Occupancy::add(std::span<const Hop> hops, std::int32_t period_us, std::int32_t sign) {
  const std::int32_t period = period_us / plant_->timing().slot_us;
  bool within = true;
  for (const Hop& hop : hops) {
    rows_[hop.resource].make_room_for(period);
    std::int32_t* row = rows_[hop.resource].amounts.get();
    const std::int32_t slots = rows_[hop.resource].slots;
    const std::int64_t capacity = rows_[hop.resource].capacity;
    for (const Run& run : hop.runs) {
      for (std::int32_t start = run.first % period; start < slots; start += period) {
        std::int32_t slot = start;
        for (std::int32_t left = run.count; left > 0; --left) {
          // Summed in 64 bits, so that an overflow shows as overbooking. The narrowing wraps, and release undoes it.
          const std::int64_t sum = std::int64_t{row[slot]} + sign * run.amount;
          within &= sum <= capacity;
          row[slot] = static_cast<std::int32_t>(sum);
          if (++slot == slots) slot = 0;
        }
      }
    }
  }
  return within;
}

}  // namespace hollowmere
