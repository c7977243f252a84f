#pragma once

#include <cstddef>

namespace hollowmere::repair {

// How the leader's repairs change with the size of a failure. Tests and the simulation make these smaller.
struct Sizes {
  // With more chains out than this, a failure is *large*. Its zones are drafted side by side on separate nodes, and a
  // round is planned while the one before it is committed.
  std::size_t large_above = 64;
  // The work of one such round, in plain chains.
  std::size_t large_round = 512;
  // With more than this it is *huge*, until every chain has had its turn. There is then no time to search for a
  // chain twice, so a search in vain is final even if a little room has opened beside it.
  std::size_t huge_above = 512;
  // So many chains leave degraded links at once, which is enough for a trunk. Further ones get 50 moves a second.
  std::size_t escapes_at_once = 1'000;
};

}  // namespace hollowmere::repair
