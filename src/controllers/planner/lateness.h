#pragma once

#include <cstdint>
#include <vector>

#include "planner/effort.h"
#include "planner/transit.h"

namespace hollowmere::planner {

// The most slots over which a distribution is followed.
inline constexpr Slots kLongestTail = 40'000;

// The chance that a message leaves a hop in each of some slots, counted from the first.
struct Departures {
  std::vector<std::int32_t> offsets{0};
  std::vector<double> chances{1};
};

// Sets late[t] to the chance that the message ends the transit more than t slots after the earliest that it can. `late`
// must reach past the last departure.
void find_lateness(const Departures& departures, const Transit& transit, std::vector<double>& late, Effort& effort);

}  // namespace hollowmere::planner
