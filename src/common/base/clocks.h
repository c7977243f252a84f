#pragma once

// Types that keep durations and the two kinds of instant apart. Stored structs hold the same values as plain Micros.

#include <chrono>

#include "base/time.h"

namespace hollowmere {

using Duration = std::chrono::microseconds;

// On one host's monotonic clock, so it means nothing to another host.
using HostTime = std::chrono::time_point<struct HostEpoch, Duration>;
// On the cluster's own clock, which the leader keeps.
using PlantTime = std::chrono::time_point<struct PlantEpoch, Duration>;

constexpr HostTime host_time(Micros us) { return HostTime(Duration(us)); }
constexpr PlantTime plant_time(Micros us) { return PlantTime(Duration(us)); }

constexpr Micros micros(Duration duration) { return duration.count(); }
constexpr Micros micros(HostTime instant) { return instant.time_since_epoch().count(); }
constexpr Micros micros(PlantTime instant) { return instant.time_since_epoch().count(); }

inline constexpr HostTime kLongAgo = host_time(-kNever);

}  // namespace hollowmere
