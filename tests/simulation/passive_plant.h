#pragma once

#include <cstdint>

#include "model/plant.h"

namespace hollowmere::simulation {

// Makes all or some of a small plant's switches passive, and gives some of its devices one or two hosts. It draws from
// a random stream of its own, so the seed has the same features and the same cables as without this.
Layout with_passive_switches(Layout layout, std::uint64_t seed);

}  // namespace hollowmere::simulation
