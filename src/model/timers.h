#pragma once

// Every timer of failure handling, the agents' too, and how they depend on each other.

#include "base/clocks.h"

namespace hollowmere::timers {

using namespace std::chrono_literals;

// --- A link's silence, as the agent at one end measures it.

// A host that is later than this with a frame drops it. A shorter stall loses nothing.
inline constexpr Duration kMaxLag = 250ms;
// An agent reports a silence after a few ticks. On a busy host it waits longer, but never more than this.
inline constexpr Duration kMostPatience = 400ms;
// A link that has been silent for so long is down, and then failed.
inline constexpr Duration kDownAfter = 270ms;
inline constexpr Duration kFailAfter = 900ms;
// A link that flaps takes no new grant for this long.
inline constexpr Duration kHoldFor = 5s;

static_assert(kDownAfter > kMaxLag, "a link that is down has surely lost frames");
static_assert(kFailAfter > 2 * kMostPatience, "every link of a dead node is reported before the first has failed");

}  // namespace hollowmere::timers
