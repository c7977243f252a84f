#pragma once

#include <boost/json/value.hpp>

#include "model/plant.h"

namespace hollowmere::cli {

// About how long a running chain gives no result if it is stopped, and started again as in the second status.
Micros expected_gap(const boost::json::value& before, const boost::json::value& after, const Plant& plant);

// A sink hears its results in order. So many of the first ones of an attached chain's new spec, at most, pass their
// deadline while they wait for the last result of the status before.
std::int64_t most_late_results(const boost::json::value& before, const boost::json::value& new_spec,
                               const Plant& plant);

}  // namespace hollowmere::cli
