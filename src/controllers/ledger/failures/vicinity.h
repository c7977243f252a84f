#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <string>

#include "ledger/tables.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// The part of a plant in which some chains will find their places, if anywhere. A hosted device's frames must pass one
// of its hosts. So while there are plenty of idle lanes in the hosts' zones, no other zone's room can help its chain.
class Vicinity {
 public:
  Vicinity(const Tables& tables, const Occupancy& occupancy, const absl::flat_hash_map<std::string, SpecPtr>& specs);

  [[nodiscard]] bool contains(ResourceIndex resource) const;

 private:
  const Plant& plant_;
  bool is_whole_plant_ = false;
  absl::flat_hash_set<PartIndex> zones_;  // of the chains' ends and their hosts
};

}  // namespace hollowmere::ledger
