#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace frozen {

// A duration, or an instant on a host's monotonic clock or in plant time. Nothing decides by the wall clock.
using Micros = std::int64_t;

inline constexpr Micros kMillisecond = 1'000;
inline constexpr Micros kSecond = 1'000'000;
// Far enough from the type's limit that adding a duration cannot overflow.
inline constexpr Micros kNever = std::numeric_limits<Micros>::max() / 4;

// Rounds towards plus infinity. The divisor is positive.
constexpr std::int64_t ceil_div(std::int64_t a, std::int64_t b) { return a / b + (a % b > 0 ? 1 : 0); }

}  // namespace frozen
