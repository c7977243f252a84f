#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/occupancy.h"

namespace hollowmere::planner {

// Booked room that a fallback or a second copy can use at no cost: the slots of its chain's own grants, and the reserve
// that the parts which it covers do not draw on yet.
class Borrowing {
 public:
  // `own` is what the chain's grants hold for one instance. All must outlive this.
  Borrowing(const Occupancy& occupancy, std::span<const Hop> own, std::span<const PartIndex> covers, bool adds_compute)
      : occupancy_(occupancy), own_(own), covers_(covers), adds_compute_(adds_compute) {}

  // Whether jobs may also take lanes that are free.
  [[nodiscard]] bool adds_compute() const { return adds_compute_; }
  [[nodiscard]] std::span<const PartIndex> covers() const { return covers_; }
  [[nodiscard]] bool has_own(ResourceIndex resource) const;
  [[nodiscard]] bool has_any(ResourceIndex resource) const;
  // Adds it to each slot of a period.
  void add_to(ResourceIndex resource, const Rate& rate, std::span<std::int32_t> free) const;
  // No less than that, in all.
  [[nodiscard]] std::int64_t most(ResourceIndex resource, std::int32_t period) const;
  // The frames that the batch has when the worst of the covered parts has failed.
  [[nodiscard]] std::int32_t frames_in(const Batch& batch) const;
  // Whether the chain sits in such a batch already.
  [[nodiscard]] bool has_seat(NodeIndex node, std::int32_t seats, std::int32_t start, std::int32_t period) const;

 private:
  [[nodiscard]] const Reserve* reserve(ResourceIndex resource) const {
    return covers_.empty() ? nullptr : occupancy_.reserve(resource);
  }

  const Occupancy& occupancy_;
  std::span<const Hop> own_;
  std::span<const PartIndex> covers_;
  bool adds_compute_;
  mutable std::vector<std::int32_t> drawn_;
  mutable std::vector<std::int32_t> left_;
};

}  // namespace hollowmere::planner
