#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "converter/frozen/model/draw.h"

namespace frozen {

// What one chain's fallbacks need beyond its grants, for each part that they cover, apart from seats. Sorted.
std::vector<Draw> draws_of(std::span<const Grant* const> grants, std::int32_t slot_us, Sharing sharing);

// The reserve of one resource: in each slot, the most that the failure of any one part would draw on it. Failures are
// taken one at a time, so all of them share it.
class Reserve {
 public:
  // The draws are sorted. `booked` is the resource's row, which includes the reserve and changes with it. Each draw's
  // period divides its length, which never shrinks.
  void add(std::span<const Draw> draws, std::span<std::int32_t> booked);
  void remove(std::span<const Draw> draws, std::span<std::int32_t> booked);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  // It repeats over the hyperperiod.
  [[nodiscard]] std::span<const std::int32_t> row() const { return most_; }
  [[nodiscard]] std::int64_t total() const { return total_; }
  // Starts fetching from memory what a change will read.

 private:
  // A bit for each slot of the row, modulo 64. Draws without a common bit have no common slot.
  using Slots = std::uint64_t;
  struct Entry {
    Draw draw;
    Slots slots = 0;
  };

  [[nodiscard]] std::span<const Entry> entries_for(PartIndex part) const;
  [[nodiscard]] Slots slots_of(const Draw& draw) const;
  void erase_entries(std::span<const Draw> draws);
  void lengthen(std::size_t slots);
  void set(std::int32_t slot, std::int32_t amount, std::span<std::int32_t> booked);
  std::span<const Entry> raise_to_first(std::span<const Entry> entries, Slots changed, std::span<std::int32_t> booked);

  // Sorted by part. A row for each would be mostly zeros, and a large plant has millions of pairs of a part and a
  // resource.
  std::vector<Entry> entries_;
  std::vector<std::int32_t> most_;
  std::int64_t total_ = 0;
};

}  // namespace frozen
