#pragma once

// A message passes a slot once, however many of its chain's grants name that slot for it. So a camera sends each frame
// once during a move, or with a standby, and the slot holds the largest of the amounts. Different messages add up.

#include <absl/functional/function_ref.h>
#include <optional>
#include <span>
#include <vector>

#include "model/walk.h"

namespace hollowmere {

// Whether the two grants carry the same instances.
inline bool can_share(const Grant& a, const Grant& b) {
  return a.chain != kNoChain && a.chain == b.chain && a.period_us == b.period_us && a.rate == b.rate &&
         a.release_us == b.release_us;
}

// Tells which hops of two grants carry the same message.
class Sharing {
 public:
  // The plant must outlive this.
  explicit Sharing(const Plant& plant) : plant_(&plant) {}
  // For who has no plant. It gives the source of a line, and must outlive this.
  using SourceOf = absl::FunctionRef<NodeIndex(const Grant&)>;
  explicit Sharing(SourceOf source_of) : source_of_(source_of) {}
  // For grants that are known to have the same sources.
  Sharing() = default;

  // What the grant needs beyond the most that any of the `others` holds for the same instance and message. The hops
  // form no path. Seats in a batch are left as they are, and count for nothing in the others. Segments are left out.
  [[nodiscard]] std::vector<Hop> budget_beyond(const Grant& grant, std::span<const Grant* const> others) const;
  // The same, as the runs that are left of each hop.
  using Visit = absl::FunctionRef<void(const Hop& hop, std::span<const Run> runs)>;
  void for_each_beyond(const Grant& grant, std::span<const Grant* const> others, Visit visit) const;
  // The grant's hops, each with the message by which it is compared.
  [[nodiscard]] Walk hops_of(const Grant& grant) const;

 private:
  const Plant* plant_ = nullptr;
  std::optional<SourceOf> source_of_;
};

// For the grants of one spec.
inline std::vector<Hop> budget_beyond(const Grant& grant, std::span<const Grant* const> others) {
  return Sharing().budget_beyond(grant, others);
}

}  // namespace hollowmere
