#pragma once

#include <boost/json/value.hpp>

#include "model/plant.h"

namespace hollowmere::cli {

// About how long a running chain gives no result if it is stopped, and started again as in the second status.
Micros expected_gap(const boost::json::value& before, const boost::json::value& after, const Plant& plant);

}  // namespace hollowmere::cli
