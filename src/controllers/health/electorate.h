#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <string>
#include <vector>

#include "health/plant_clock.h"
#include "ledger/tables.h"
#include "protocol/management.h"

namespace hollowmere::health {

// Who has a vote on plant time: one process for each agent that the ledger has registered. A process chooses its own
// boot number, so one agent could otherwise vote as often as it likes. Agents call before a controller has caught up
// with the log, so their votes are taken first, and are struck before any is counted.
class Electorate {
 public:
  // Call it before each vote of that process.
  void note(const protocol::Hello& hello);
  [[nodiscard]] bool is_struck(std::uint64_t boot) const;
  // The tables must have caught up.
  void strike_extra_votes(const ledger::Tables& tables, PlantClock& clock, HostTime now);

 private:
  struct Claim {
    std::uint64_t boot = 0;
    std::vector<std::string> nodes;
  };

  std::vector<Claim> unchecked_;
  absl::flat_hash_map<std::uint64_t, bool> is_struck_;      // of each process that has called
  absl::flat_hash_map<std::string, std::uint64_t> voters_;  // by the agent's registered address
};

}  // namespace hollowmere::health
