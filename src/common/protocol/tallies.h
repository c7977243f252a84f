#pragma once

// Lists of one process's counts, sorted by id. Nothing that has been told of them ever falls.

#include <vector>

#include "model/delivery.h"

namespace hollowmere::protocol {

// Of two that have been told: the greater of each count.
[[nodiscard]] std::vector<Delivery> merge_tallies(const std::vector<Delivery>& earlier,
                                                  const std::vector<Delivery>& later);

// What to tell next. A cycle that was told as lost stays so, and is not counted again when its sink finds a cause.
[[nodiscard]] std::vector<Delivery> follow_tallies(const std::vector<Delivery>& told,
                                                   const std::vector<Delivery>& fresh);

}  // namespace hollowmere::protocol
