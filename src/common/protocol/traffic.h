#pragma once

#include <xxhash.h>

#include <string_view>

#include "simulator/physics.h"

namespace hollowmere::protocol {

// Whether a chain is in the share that carries simulated frames. Every process gives the same answer.
inline bool carries_frames(std::string_view chain, double traffic) {
  return simulator::uniform(XXH3_64bits(chain.data(), chain.size())) <= traffic;
}

}  // namespace hollowmere::protocol
