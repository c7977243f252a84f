#pragma once

#include <cstdint>
#include <string>

#include "measured/delays.h"

namespace hollowmere::cli {

// Prints the jitter profile that bounds these delays, and whether they are enough for a chain with so many such hops.
void print_profile(const measured::Delays& delays, std::string name, double confidence, std::int64_t hops,
                   bool as_json);

}  // namespace hollowmere::cli
