#pragma once

#include <cstddef>

namespace hollowmere::repair {

// The sizes by which the leader divides its repairs. Tests and the simulation make these smaller.
struct Sizes {
  // With more plain chains out than this, they are a *crowd*. There is then no time to search for them on one thread,
  // or to search again whenever a little room opens.
  std::size_t few = 64;
  // The most places for a crowd in one entry, which must not hold up the thread that applies it for long.
  std::size_t largest_entry = 256;
  // So many chains leave degraded links at once, which is enough for a trunk. Further ones get 50 moves a second.
  std::size_t escapes_at_once = 1'000;
};

}  // namespace hollowmere::repair
