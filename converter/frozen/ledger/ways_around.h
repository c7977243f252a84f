#pragma once

// A grant is exposed to a part, or shares it with its standby, only while the topology has no way around that part.

#include <absl/container/btree_map.h>
#include <string>
#include <tuple>
#include <vector>

#include "converter/frozen/ledger/tables.h"

namespace frozen::ledger {

// Each question walks the plant, so chains that must get the same answer share it.
class Ways {
 public:
  // The plant must outlive this.
  explicit Ways(const Plant& plant) : plant_(plant) {}

  // One for each of the chain's grants whose marks are not right for this plant.
  std::vector<SetPlant::WaysAround> changes_for(const Chain& chain);
  // Whether the two share an edge node, or a part with a way around.
  bool are_too_close(const Spec& spec, const Grant& standby, const Grant& twin);

 private:
  using Key = std::tuple<PartIndex, std::vector<NodeIndex>,
                         std::vector<std::pair<std::vector<std::string>, std::vector<NodeIndex>>>>;

  bool exist(const Spec& spec, PartIndex part);
  bool is_too_close(const Chain& chain, const Holding& standby);

  const Plant& plant_;
  absl::btree_map<Key, bool> known_;
};

void mark_ways(Chain& chain, const SetPlant::WaysAround& ways);

}  // namespace frozen::ledger
