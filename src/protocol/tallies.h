#pragma once

#include <vector>

#include "model/delivery.h"

namespace hollowmere::protocol {

// Merges two tallies of one process, each sorted by id, by taking the greater of each number. `lost` is what remains
// of the cycles, so it alone can fall: when a sink that was given up reports what it saw.
[[nodiscard]] std::vector<Delivery> merge_tallies(const std::vector<Delivery>& earlier,
                                                  const std::vector<Delivery>& later);

}  // namespace hollowmere::protocol
