#pragma once

#include <type_traits>
#include <utility>
#include <vector>

#include "model/grant.h"
#include "model/plant.h"

namespace hollowmere {

// `wanted`, renumbered so that it keeps the indices of `present`. What it leaves out is marked removed. A node that
// changes its kind, or a link that changes its ends, counts as a new part. So does a link that has to go
// behind another, for its device to have the Plant::home that it has in `wanted`.
Layout renumber(const Plant& present, const Layout& wanted);

// Whether a node or a link has changed. Profiles are numbered afresh by each change, so they are compared by content.
template <class Part>
bool differs(const Layout& present, Part before, const Layout& next, const Part& after) {
  const auto renumber_profile = [&](JitterIndex& old_index, JitterIndex new_index) {
    if (old_index == kNoJitter || new_index == kNoJitter) return true;
    return present.profiles[std::exchange(old_index, new_index)] == next.profiles[new_index];
  };
  if constexpr (std::is_same_v<Part, Node>) {
    if (before.stall && after.stall && !renumber_profile(*before.stall, *after.stall)) return true;
  }
  return !renumber_profile(before.jitter, after.jitter) || before != after;
}

// A trunk of both plants whose trees differ although `wanted` does not state them, if there is one. Its switches were
// configured with the old ones. `next` is the plant of `wanted`, with the indices of `present`.
std::optional<LinkIndex> trunk_with_other_trees(const Plant& present, const Layout& wanted, const Plant& next);

// The parts of `present` on which a proof may no longer hold in `next`, which keeps its indices.
std::vector<PartIndex> altered_parts(const Plant& present, const Plant& next);
// Those with another Plant::home. An added link is enough for that.
std::vector<PartIndex> devices_changing_homes(const Plant& present, const Plant& next);

// Tells which grants may book something else in another plant with the same indices, or have other limits there. What a
// grant books follows from the plant's settings, its hops' links, and the nodes at their ends with their homes.
class Rebooking {
 public:
  Rebooking(const Plant& present, const Plant& next);

  [[nodiscard]] bool concerns_any() const { return concerns_any_; }
  [[nodiscard]] bool concerns(const Grant& grant) const;

 private:
  std::vector<bool> is_kept_;  // by resource
  bool concerns_any_ = false;
};

}  // namespace hollowmere
