#pragma once

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "model/grant.h"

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

// What the recent instances of one chain have taken of one resource, over all its grants with one period and phase.
// An instance passes a slot once, so a second copy takes only what it needs beyond the first.
class SharedSlots {
 public:
  // No copy is served more than so many instances after another.
  explicit SharedSlots(std::size_t instances) : ring_(instances) {}

  // `slot` counts from the start of the instance's period.
  std::int32_t beyond_other_copies(std::int64_t instance, std::int32_t slot, std::int32_t amount) {
    Instance& kept = ring_[static_cast<std::uint64_t>(instance) % ring_.size()];
    if (std::exchange(kept.number, instance) != instance) kept.taken.clear();
    std::int32_t taken = 0;
    for (const Run& run : kept.taken) {
      if (run.first <= slot && slot - run.first < run.count) taken = std::max(taken, run.amount);
    }
    if (amount <= taken) return 0;
    Run* last = kept.taken.empty() ? nullptr : &kept.taken.back();
    if (last != nullptr && last->amount == amount && slot - last->first == last->count) {
      ++last->count;
    } else {
      kept.taken.push_back({slot, 1, amount});
    }
    return amount - taken;
  }

 private:
  struct Instance {
    std::int64_t number = 0;
    absl::InlinedVector<Run, 2> taken;
  };
  std::vector<Instance> ring_;
};

}  // namespace hollowmere::dataplane
