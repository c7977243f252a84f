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

// Estimates whether room is scarce for some chains: one of them could use it, and there is not plenty more like it
// nearby. It looks at a bounded neighbourhood, and plans nothing.
class Scarcity {
 public:
  // Adds a chain's needs, or with a sign of -1 takes them away.
  void count(const Plant& plant, const Spec& spec, std::int64_t sign);

  [[nodiscard]] bool is_scarce(const Tables& tables, const Occupancy& occupancy, ResourceIndex resource) const;

 private:
  // Amounts are summed over the hyperperiod: bytes, or slots of one lane.
  using Amounts = absl::flat_hash_map<NodeIndex, std::int64_t>;
  // The waiting stages that may run on the same edge nodes.
  struct Pool {
    Stage stage;  // any one of them
    std::int64_t total = 0;
    Amounts by_home;  // of their chains' sources
  };

  [[nodiscard]] static bool is_short(const Tables& tables, const Occupancy& occupancy, const Pool& pool,
                                     NodeIndex edge);
  // Whether it is an edge node that one of the chains may use, for a stage or as a device's host.
  [[nodiscard]] bool may_use(const Plant& plant, NodeIndex edge) const;
  [[nodiscard]] bool are_cables_short(const Tables& tables, const Occupancy& occupancy, NodeIndex edge,
                                      ResourceIndex cable) const;
  [[nodiscard]] bool is_link_scarce(const Tables& tables, const Occupancy& occupancy, ResourceIndex link) const;

  absl::btree_map<std::pair<std::vector<std::string>, std::vector<NodeIndex>>, Pool> pools_;
  Amounts bytes_at_;                                   // the chains' sources and sinks, and their homes and hosts
  absl::btree_map<std::int64_t, std::int64_t> sizes_;  // how many chains send each amount
  std::int64_t total_size_ = 0;
};

}  // namespace hollowmere::ledger
