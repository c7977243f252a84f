#pragma once

// Moves of healthy chains, and the room that is kept for the request that they make way for.

#include <absl/container/flat_hash_map.h>
#include <span>
#include <string_view>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Whether one of its grants is starting or draining.
bool is_changing(const Chain& chain);
// Only a chain that runs, lacks nothing, is not changing and is in no open change is moved.
bool is_movable(const Tables& tables, const Chain& chain);
// A change of the plant also moves one that is on cordoned parts, or lacks its standby, its protection or some ends.
bool can_make_way(const Tables& tables, const Chain& chain);
// Healing also moves one that lacks its standby, its protection or some ends, and readmits one that is revoked.
bool can_be_healed(const Tables& tables, const Chain& chain);
// How long the chain's move can take if nothing fails.
Micros longest_move(const Spec& spec);

std::vector<GrantPtr> grants_of(std::span<const NominationPtr> nominations);

// An index over Tables::nominations.
class NominationIndex {
 public:
  NominationIndex() = default;
  explicit NominationIndex(std::span<const NominationPtr> nominations);

  // Those that name one of the request's ids.
  [[nodiscard]] std::vector<NominationPtr> of(const Decide& decide) const;
  // The nominated grants on resources that these grants use.
  [[nodiscard]] std::vector<GrantPtr> rivals(std::span<const GrantPtr> grants) const;
  [[nodiscard]] Micros first_end() const { return first_end_; }

 private:
  absl::flat_hash_map<std::string_view, NominationPtr> by_id_;
  absl::flat_hash_map<ResourceIndex, std::vector<GrantPtr>> by_resource_;
  Micros first_end_ = kNever;
};

}  // namespace hollowmere::ledger
