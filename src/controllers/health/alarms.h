#pragma once

#include <absl/container/flat_hash_map.h>
#include <span>

#include "health/evidence.h"
#include "ledger/tables.h"

namespace hollowmere::health {

// The silences that agents have reported to this controller, and that its ledger does not know of yet.
class Alarms {
 public:
  // Returns whether any of the reports is of a silence for which chains may still be out.
  bool note(const ledger::Tables& tables, std::span<const protocol::LinkReport> reports, PlantTime now);
  // Drops those that the ledger knows by now, and those that are over. One that the leader has not shared within the
  // two seconds must not hold up the plant either.
  void drop_settled(const ledger::Tables& tables, const Evidence& evidence, PlantTime now);

  [[nodiscard]] bool empty() const { return cables_.empty() && ways_.empty(); }
  // Those at the ends of the silent cables and ways, ascending.
  [[nodiscard]] std::vector<NodeIndex> nodes(const Plant& plant) const;
  [[nodiscard]] bool concern(const Plant& plant, const Grant& grant) const;

 private:
  absl::flat_hash_map<LinkIndex, PlantTime> cables_;  // when each was first heard of
  absl::flat_hash_map<Way, PlantTime> ways_;          // the same, by their undirected names
  PlantTime ways_checked_at_;
};

}  // namespace hollowmere::health
