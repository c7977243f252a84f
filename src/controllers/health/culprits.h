#pragma once

// Works out which parts are to blame when several ways fail together. It knows nothing of time, or of agents.

#include <span>
#include <vector>

#include "model/plant.h"

namespace hollowmere::health {

// Parts that lie on just the same failed ways, so that nothing tells them apart.
struct Culprit {
  std::vector<PartIndex> parts;   // ascending
  std::vector<std::size_t> ways;  // those that it explains, by their places in the question; ascending
  bool is_needed = false;         // no other culprit explains one of those

  [[nodiscard]] bool is_certain() const { return is_needed && parts.size() == 1; }
};

// Takes for each failed way those of its parts that nothing has cleared. One failure is likelier than two, so a part is
// left out if another explains all of its ways and more, or if the culprits that are needed explain them all.
std::vector<Culprit> find_culprits(std::span<const std::vector<PartIndex>> ways);

}  // namespace hollowmere::health
