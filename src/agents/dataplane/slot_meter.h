#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>
#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "model/seats.h"
#include "model/timers.h"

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

// The same for all seats that sit together if they start together.
inline std::uint64_t kind_of(const Seat& seat) { return absl::HashOf(seat.program, seat.lengths); }

// How many frames the recent batches of one node have really held.
class BatchMeter {
 public:
  // Takes from the lanes what one more frame adds to the batches that start in that slot. Whether they had that much.
  bool seat(const Seat& seat, std::int64_t first, Micros slot_us, SlotMeter& lanes, std::int32_t capacity) {
    const std::int64_t end = first + seat.lengths.back();
    const std::int64_t forgotten = end - 2 * micros(timers::kMaxLag) / slot_us;
    while (!frames_.empty() && frames_.begin()->first.first < forgotten) frames_.erase(frames_.begin());
    std::int32_t& frames = frames_[{end, kind_of(seat)}];
    for (const Run& run : lanes_added(seat.lengths, frames, frames + 1)) {
      for (std::int64_t slot = first + run.first; slot < first + run.first + run.count; ++slot) {
        if (!lanes.spend(slot, run.amount, capacity)) return false;
      }
    }
    ++frames;
    return true;
  }

 private:
  absl::btree_map<std::pair<std::int64_t, std::uint64_t>, std::int32_t> frames_;  // by the end of the run, and the kind
};

// What the recent instances of one chain have taken of one resource, over all its grants with one period and phase.
// An instance passes a slot once, so a second copy takes only what it needs beyond the first.
class SharedSlots {
 public:
  // No copy is served more than so many instances after another.
  explicit SharedSlots(std::size_t instances) : ring_(instances) {}

  void prefetch(std::int64_t instance) const {
    hollowmere::prefetch<Access::write>(&ring_[static_cast<std::uint64_t>(instance) % ring_.size()]);
  }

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
