#pragma once

// A grant is exposed to a part, or shares it with its standby, only while the topology has no way around that part.

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Each question walks the plant, so chains that must get the same answer share it.
class Ways {
 public:
  // The plant must outlive this.
  explicit Ways(const Plant& plant) : plant_(plant) {}

  // Not every way around can be taken at once, as on a ring. This says whether a standby which shares a part with its
  // twin, and has no mark yet, could do better.
  using CanPart = absl::FunctionRef<bool(const Chain&, const Holding& standby)>;

  // One for each of the chain's grants whose marks are not right for this plant.
  std::vector<SetPlant::WaysAround> changes_for(const Chain& chain, CanPart can_part);
  bool is_too_close(const Chain& chain, const Holding& standby);
  // Whether the two share an edge node, or a part with a way around.
  bool are_too_close(const Spec& spec, const Grant& standby, const Grant& twin);

 private:
  using Key = std::tuple<PartIndex, std::vector<NodeIndex>,
                         std::vector<std::pair<std::vector<std::string>, std::vector<NodeIndex>>>>;

  // The chain's hosted devices keep the stretches that they have in that grant.
  bool exist(const Spec& spec, const Grant& grant, PartIndex part);

  const Plant& plant_;
  absl::btree_map<Key, bool> known_;
};

// The changes of all chains.
std::vector<SetPlant::WaysAround> changed_ways_around(const Tables& tables, const Plant& next, Ways::CanPart can_part);

void mark_ways(Version& chain, const SetPlant::WaysAround& ways);

}  // namespace hollowmere::ledger
