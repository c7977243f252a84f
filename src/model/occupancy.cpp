#include "model/occupancy.h"

namespace hollowmere {

Occupancy::Occupancy(PlantPtr plant) { set_plant(std::move(plant)); }

void Occupancy::set_plant(PlantPtr plant) {
  plant_ = std::move(plant);
  rows_.resize(plant_->resource_bound());
  for (ResourceIndex resource = 0; resource < rows_.size(); ++resource)
    rows_[resource].capacity = plant_->capacity(resource);
}

bool Occupancy::book(const Grant& grant) { return add(grant, 1); }

void Occupancy::release(const Grant& grant) { add(grant, -1); }

std::span<const std::int32_t> Occupancy::row(ResourceIndex resource) const {
  const std::int32_t* amounts = rows_[resource].amounts.get();
  return {amounts, amounts != nullptr ? static_cast<std::size_t>(plant_->timing().slots()) : 0};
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
      if (row == nullptr) continue;
      for (const Run& run : hop.runs) {
        const std::int32_t first = run.first % period;
        const std::int32_t count = std::min(run.count, kMostSlots);
        hollowmere::prefetch<Access::write>(row + first, std::min(count, period - first));
        if (first + count > period) hollowmere::prefetch<Access::write>(row, first + count - period);
      }
    }
  }
}

bool Occupancy::add(const Grant& grant, std::int32_t sign) {
  const std::int32_t slots = plant_->timing().slots();
  const std::int32_t period = grant.period_us / plant_->timing().slot_us;
  bool within = true;
  for (const Hop& hop : grant.hops) {
    auto& row = rows_[hop.resource].amounts;
    if (!row) row = std::make_unique<std::int32_t[]>(slots);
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
