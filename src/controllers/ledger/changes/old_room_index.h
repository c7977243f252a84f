#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <string>
#include <vector>

#include "model/chain.h"

namespace hollowmere::ledger {

// The chains that have old room (ledger/changes/old_room.h), by the change that has taken it. Working out the rooms of
// one change costs as much as that change is large, so the ledger does it only for those that a command has touched.
class OldRoomIndex {
 public:
  struct Rooms {
    absl::btree_set<std::string> chains;
    absl::flat_hash_map<ResourceIndex, std::int64_t> hops;  // how many of their old grants' hops each resource has

    [[nodiscard]] bool share_a_resource_with(const Grant& grant) const;
  };

  // Call it for each status whose old room is not that of the one before, which may be null.
  void update(const Chain* before, const Chain& after);

  [[nodiscard]] bool empty() const { return by_change_.empty(); }
  [[nodiscard]] const absl::btree_map<ChangeId, Rooms>& by_change() const { return by_change_; }

  // A change is due if its rooms have to be worked out again. None stays so past the end of a log entry.
  void mark_due(ChangeId change);
  void mark_all_due();
  void mark_done(ChangeId change) { due_.erase(change); }
  [[nodiscard]] std::vector<ChangeId> due() const { return {due_.begin(), due_.end()}; }

 private:
  void count(const Chain& chain, std::int64_t sign);

  absl::btree_map<ChangeId, Rooms> by_change_;
  absl::btree_set<ChangeId> due_;
};

}  // namespace hollowmere::ledger
