#pragma once

// The arithmetic that the reports share.

#include <boost/json/object.hpp>
#include <vector>

#include "replay/replay.h"

namespace hollowmere::lab {

double milliseconds(Micros duration);

// Gives count, p50, p99 and max, in milliseconds.
boost::json::object summarize(std::vector<Micros> durations);

// What a sink has counted of a chain since the sample.
Delivery counted_between(const Recording::DeliverySample& before, const Delivery& after);

}  // namespace hollowmere::lab
