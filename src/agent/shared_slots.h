#pragma once

#include <absl/container/btree_map.h>
#include <algorithm>
#include <cstdint>
#include <tuple>

#include "model/plant.h"
#include "model/timers.h"

namespace hollowmere::agent {

// What the recent instances of one chain have taken of each slot, over all its grants with one period and phase.
// An instance passes a slot once, so a second copy takes only what it needs beyond the first.
class SharedSlots {
 public:
  // `slot` counts from the start of plant time.
  std::int64_t beyond_other_copies(Micros release_us, ResourceIndex resource, std::int64_t slot, std::int64_t amount,
                                   Micros slot_us) {
    // No frame is served that late.
    const std::int64_t forgotten = slot - 2 * micros(timers::kMaxLag) / slot_us;
    while (!taken_.empty() && std::get<0>(taken_.begin()->first) < forgotten) taken_.erase(taken_.begin());
    std::int64_t& taken = taken_[{slot, resource, release_us}];
    const std::int64_t more = std::max<std::int64_t>(0, amount - taken);
    taken += more;
    return more;
  }

 private:
  absl::btree_map<std::tuple<std::int64_t, ResourceIndex, Micros>, std::int64_t> taken_;
};

}  // namespace hollowmere::agent
