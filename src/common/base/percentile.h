#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace hollowmere {

// By nearest rank, so it is always one of the values. `sorted` is not empty, and `percent` is from 1 to 100.
template <class Value>
Value percentile(const std::vector<Value>& sorted, std::int64_t percent) {
  return sorted[ceil_div(std::ssize(sorted) * percent, 100) - 1];
}

}  // namespace hollowmere
