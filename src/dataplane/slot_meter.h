#pragma once

#include <absl/container/btree_map.h>
#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/prefetch.h"
#include "model/plant.h"

namespace hollowmere::dataplane {

// What the recent slots of one resource have really carried, whatever the grants say.
class SlotMeter {
 public:
  // Whether the slot still had that much. One too old to be remembered has.
  bool spend(std::int64_t slot, std::int64_t amount, std::int32_t capacity) {
    if (ring_.empty()) ring_.resize(kSlots);
    const auto number = static_cast<std::uint32_t>(slot);
    Slot& kept = ring_[number % kSlots];
    if (kept.number != number) {
      if (kept.used > 0 && static_cast<std::int32_t>(number - kept.number) < 0) return true;
      kept = {number, 0};
    }
    if (amount > capacity - kept.used) return false;
    kept.used += static_cast<std::int32_t>(amount);
    return true;
  }

  // So many slots before `end`.
  void prefetch(std::int64_t end, std::size_t count) const {
    if (ring_.empty()) return;
    const std::size_t after = static_cast<std::uint32_t>(end - 1) % kSlots + 1;
    count = std::min(count, after);
    hollowmere::prefetch<Access::write>(ring_.data() + after - count, count);
  }

 private:
  static constexpr std::size_t kSlots = 256;

  struct Slot {
    std::uint32_t number = 0;  // its low bits
    std::int32_t used = 0;
  };
  std::vector<Slot> ring_;
};

// What the recent instances of one chain have taken of each slot, over all its grants with one period and phase.
// An instance passes a slot once, so a second copy takes only what it needs beyond the first.
class SharedSlots {
 public:
  // `slot` counts from the start of plant time. No frame is served more than `memory` slots late.
  std::int64_t beyond_other_copies(Micros release_us, ResourceIndex resource, std::int64_t slot, std::int64_t amount,
                                   std::int64_t memory) {
    const std::int64_t forgotten = slot - memory;
    while (!taken_.empty() && std::get<0>(taken_.begin()->first) < forgotten) taken_.erase(taken_.begin());
    std::int64_t& taken = taken_[{slot, resource, release_us}];
    const std::int64_t more = std::max<std::int64_t>(0, amount - taken);
    taken += more;
    return more;
  }

 private:
  absl::btree_map<std::tuple<std::int64_t, ResourceIndex, Micros>, std::int64_t> taken_;
};

}  // namespace hollowmere::dataplane
