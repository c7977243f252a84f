#pragma once

// Sources that send when a part comes, and not in each period.
//
// Such a chain books an ordinary grant with a standing period, which is no longer than the least gap. Each frame takes
// the first unused instance from its trigger on. The last frame of a burst thus waits for less than `burst` periods,
// and any later frame for less than that, since frames then come no faster than instances. The proof takes that wait
// off the deadline.

#include <cstdint>
#include <string>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere {

inline constexpr Micros kLongestGap = 3'600 * kSecond;
inline constexpr std::int32_t kLargestBurst = 256;
inline constexpr std::int64_t kMostBurstBytes = std::int64_t{1} << 30;  // which the source's agent has to hold
// Each instance shows the sinks that the path works, so this bounds how long they take to notice that it does not.
inline constexpr Micros kLongestStandingPeriod = kSecond;

inline constexpr std::size_t kMaxRecipes = 256;
inline constexpr std::size_t kMaxRecipeNameBytes = 64;
inline constexpr std::size_t kMaxRecipesBytes = 65'536;  // of all together
inline constexpr std::size_t kMaxTagBytes = 64;
// Each message of a triggered, attached chain names its own part and the latest before it, in at most so many bytes.
inline constexpr std::size_t kMostManifestBytes = 512;

// In any time t, at most burst + t / min_gap_us frames. All zero for a chain that has a period or a rate.
struct Trigger {
  Micros min_gap_us = 0;
  std::int32_t burst = 0;
  bool operator==(const Trigger&) const = default;

  explicit operator bool() const { return burst != 0; }

  TAGS(min_gap_us = 1, burst = 2);
};

// Cameras that fire independently of each other, and whose frames one source deals out to `seats` chains in turn.
// Each of those has this declaration, from which its trigger follows (analysis/pool.h). All zero for any other chain.
struct Pool {
  Micros min_gap_us = 0;  // of one camera
  std::int32_t cameras = 0;
  std::int16_t seats = 0;
  std::int16_t seat = 0;  // which of them this chain is
  bool operator==(const Pool&) const = default;

  explicit operator bool() const { return cameras != 0; }

  TAGS(min_gap_us = 1, cameras = 2, seats = 3, seat = 4);
};

// Params that a triggered source can pick for one frame, in place of the spec's own.
struct Recipe {
  std::string name;
  std::string params;  // as in Spec
  bool operator==(const Recipe&) const = default;

  TAGS(name = 1, params = 2);
};

}  // namespace hollowmere
