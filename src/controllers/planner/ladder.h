#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <span>
#include <vector>

#include "planner/effort.h"
#include "planner/transit.h"

namespace hollowmere::planner {

// How many chances one hop gets.
struct Richness {
  static constexpr std::uint16_t kEverySlot = 0xffff;

  std::uint16_t chances = 1;  // that lie apart, or kEverySlot in which a message can come
  std::uint16_t stretch = 0;  // or one chance that is widened by this many slots, which suits work of many slots

  [[nodiscard]] bool single() const { return chances == 1 && stretch == 0; }
  bool operator==(const Richness&) const = default;
};

// The chances on every hop of a route, with the service times taken out. It depends only on the transits.
// Moving a hop and all that follow to a later slot, or serving a chance sooner, keeps the proof.
struct Ladder {
  struct Rung {
    // From the end of the first chance on the hop before, or from the release, to the first chance here.
    Slots lead = 0;
    absl::InlinedVector<std::int32_t, 8> offsets{0};  // of the chances from the first, ascending
  };

  std::vector<Rung> rungs;  // one for each hop, and one for the deadline
  Slots span = kForever;    // the sum of the leads: the time lost to delays and jitter
};

// A ladder with one chance on each hop. Its proof holds under any correlation.
Ladder guarded_ladder(std::span<const Slots> guards);

// A ladder that misses with a chance of at most `risk` under independent jitter, with one richness for each transit but
// the last. Its span is kForever if there is none, or if its tails are too long to work through.
Ladder build_ladder(std::span<const Transit* const> transits, std::span<const Richness> richness, double risk,
                    Effort& effort);

}  // namespace hollowmere::planner
