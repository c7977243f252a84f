#pragma once

#include <cstddef>

namespace hollowmere::repair {

// The sizes by which the leader divides its repairs. Tests and the simulation make these smaller.
struct Sizes {
  // More plain chains than this get the free room in a pass on all threads, and leave each other headroom.
  std::size_t few = 64;
  // The most places of a pass in one entry, which must not hold up the thread that applies it for long.
  std::size_t largest_entry = 256;
  // So many chains leave degraded links at once, which is enough for a trunk. Further ones get 50 moves a second.
  std::size_t escapes_at_once = 1'000;
};

}  // namespace hollowmere::repair
