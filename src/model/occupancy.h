#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "model/grant.h"

namespace hollowmere {

// The amount booked in every slot of every resource, over one hyperperiod.
class Occupancy {
 public:
  explicit Occupancy(PlantPtr plant);

  // Keeps the bookings. The new plant has the same slots, and keeps the indices of the old one.
  void set_plant(PlantPtr plant);

  // Books even past the capacity, and says whether every slot that it touched is still within it.
  bool book(const Grant& grant);
  void release(const Grant& grant);
  // Starts fetching from memory what booking or releasing a wave of grants will touch.
  void prefetch(std::span<const Grant* const> grants) const;

  // One amount for each slot; empty if nothing was ever booked there.
  [[nodiscard]] std::span<const std::int32_t> row(ResourceIndex resource) const;

 private:
  struct Row {
    std::unique_ptr<std::int32_t[]> amounts;
    std::int32_t capacity = 0;  // the plant's, kept here to save a cache miss
  };

  bool add(const Grant& grant, std::int32_t sign);

  PlantPtr plant_;
  std::vector<Row> rows_;
};

}  // namespace hollowmere
