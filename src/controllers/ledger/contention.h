#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "ledger/tables.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// The displaced chains that wait for a place or a verdict, and the room that they contend for. Room is contested if one
// of them could use it, and there is not plenty more like it nearby. Only a repair may take such room.
//
// It is an index over the tables, so every replica gives the same answers. It looks at a bounded neighbourhood, and
// plans nothing.
class Contention {
 public:
  // After any change of the chain, or of the health of its path. True if it has stopped waiting.
  bool update(const Tables& tables, const Chain& chain);
  void on_new_plant(const Plant& plant);

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_priority_above(int priority) const {
    return priorities_.upper_bound(priority) != priorities_.end();
  }
  [[nodiscard]] bool is_contested(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const;

 private:
  // Amounts are summed over the hyperperiod: bytes, or slots of one lane.
  using Amounts = absl::flat_hash_map<NodeIndex, std::int64_t>;
  // The waiting stages that may run on the same edge nodes.
  struct Pool {
    Stage stage;  // any one of them
    std::int64_t total = 0;
    Amounts by_home;  // of their chains' sources
  };

  void count(const Plant& plant, const Spec& spec, std::int64_t sign);
  [[nodiscard]] static bool is_short(const Tables& tables, const Occupancy& occupancy, const Pool& pool,
                                     NodeIndex edge);
  [[nodiscard]] bool is_link_contested(const Plant& plant, const Occupancy& occupancy, ResourceIndex link) const;

  absl::flat_hash_map<std::string, SpecPtr> waiting_;
  absl::btree_map<std::pair<std::vector<std::string>, std::vector<NodeIndex>>, Pool> pools_;
  Amounts bytes_at_;                                   // the chains' sources and sinks, and the homes of those
  absl::btree_map<std::int64_t, std::int64_t> sizes_;  // how many chains send each amount
  absl::btree_map<int, std::int64_t> priorities_;      // how many have each
};

}  // namespace hollowmere::ledger
