#pragma once

// An instance passes a slot once, however many of its chain's grants name that slot. So a camera sends each frame once
// during a move, or with a standby, and the slot holds the largest of the amounts instead of their sum.

#include <span>
#include <vector>

#include "model/grant.h"

namespace hollowmere {

// Whether the two grants carry the same instances.
inline bool can_share(const Grant& a, const Grant& b) {
  return a.chain != kNoChain && a.chain == b.chain && a.period_us == b.period_us && a.rate == b.rate &&
         a.release_us == b.release_us;
}

// What the grant needs beyond the most that any of the `others` holds for the same instance. The hops form no path.
std::vector<Hop> budget_beyond(const Grant& grant, std::span<const Grant* const> others);

}  // namespace hollowmere
