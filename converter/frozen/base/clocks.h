#pragma once

// Types that keep durations and the two kinds of instant apart. Stored structs hold the same values as plain Micros.

#include <chrono>

#include "converter/frozen/base/time.h"

namespace frozen {

using Duration = std::chrono::microseconds;

// On one host's monotonic clock, so it means nothing to another host.
using HostTime = std::chrono::time_point<struct HostEpoch, Duration>;
// On the cluster's own clock, which the leader keeps.
using PlantTime = std::chrono::time_point<struct PlantEpoch, Duration>;

constexpr Micros micros(Duration duration) { return duration.count(); }
constexpr Micros micros(HostTime instant) { return instant.time_since_epoch().count(); }
constexpr Micros micros(PlantTime instant) { return instant.time_since_epoch().count(); }

}  // namespace frozen
