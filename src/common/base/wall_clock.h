#pragma once

#include <absl/time/time.h>
#include <chrono>

#include "base/time.h"

namespace hollowmere {

// For shells only. absl::Now() will not do: it extrapolates, and so misses a step of the clock for up to 2 s.
inline absl::Time wall_now() { return absl::FromChrono(std::chrono::system_clock::now()); }

// Since 1970.
inline Micros wall_now_us() { return absl::ToUnixMicros(wall_now()); }

}  // namespace hollowmere
