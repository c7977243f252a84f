#pragma once

#include <absl/container/flat_hash_map.h>
#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "model/sharing.h"

namespace hollowmere {

// What the failure of one part would take of one resource, for one run of a fallback.
struct Draw {
  ResourceIndex resource = 0;
  PartIndex part = 0;
  std::int32_t period = 0;  // in slots
  std::int32_t first = 0;
  std::int32_t count = 0;
  std::int32_t amount = 0;
  auto operator<=>(const Draw&) const = default;
};

// What one chain's fallbacks need beyond its grants, for each part that they cover, apart from seats. Sorted.
std::vector<Draw> draws_of(std::span<const Grant* const> grants, std::int32_t slot_us, Sharing sharing);

// The reserve of one resource: in each slot, the most that the failure of any one part would draw on it. Failures are
// taken one at a time, so all of them share it.
class Reserve {
 public:
  // The draws are for one part, and each of their periods divides `slots`, which never shrinks.
  void add(std::span<const Draw> draws, std::int32_t slots);
  void remove(std::span<const Draw> draws);

  [[nodiscard]] bool empty() const { return by_part_.empty(); }
  // It repeats over the hyperperiod.
  [[nodiscard]] std::span<const std::int32_t> row() const { return most_; }
  [[nodiscard]] std::int64_t total() const { return total_; }
  // What this part's failure would draw on each slot of the row.
  void read_draws(PartIndex part, std::vector<std::int32_t>& drawn) const;

 private:
  void add_up(std::span<const Draw> draws, std::vector<std::int32_t>& sums) const;

  // A row for each part would be mostly zeros, and a large plant has millions of pairs of a part and a resource.
  absl::flat_hash_map<PartIndex, std::vector<Draw>> by_part_;
  std::vector<std::int32_t> most_;
  std::int64_t total_ = 0;
};

}  // namespace hollowmere
