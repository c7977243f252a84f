#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace hollowmere {

// A duration, or an instant on a host's monotonic clock or in plant time. Nothing decides by the wall clock.
using Micros = std::int64_t;

inline constexpr Micros kMillisecond = 1'000;
inline constexpr Micros kSecond = 1'000'000;
// Far enough from the type's limit that adding a duration cannot overflow.
inline constexpr Micros kNever = std::numeric_limits<Micros>::max() / 4;

// Whether a time that came from outside is safe to calculate with.
constexpr bool is_instant(Micros us) { return us > -kNever / 4 && us < kNever / 4; }

// For shells only: cores take the time as an argument.
inline Micros monotonic_now() {
  return std::chrono::duration_cast<std::chrono::microseconds>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

// Rounds towards plus infinity. The divisor is positive.
constexpr std::int64_t ceil_div(std::int64_t a, std::int64_t b) { return a / b + (a % b > 0 ? 1 : 0); }

}  // namespace hollowmere
