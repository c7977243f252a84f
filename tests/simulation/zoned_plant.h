#pragma once

#include <cstdint>

#include "model/plant.h"

namespace hollowmere::simulation {

// A small plant whose edge nodes lie in two or three rooms. Each switch and its devices lie in the same room as its
// edge node, in a zone of their own, or in none. It draws from a random stream of its own.
Layout with_zones(Layout layout, std::uint64_t seed);

}  // namespace hollowmere::simulation
