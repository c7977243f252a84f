#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "model/chain.h"
#include "model/machine.h"

namespace hollowmere::analysis {

struct Audit {
  std::vector<std::string> faults;  // each names a chain or a resource
  std::size_t chains = 0;           // admitted or running
  std::size_t grants = 0;
  std::size_t fallbacks = 0;
  std::size_t protected_chains = 0;  // they survive every single failure that they asked to
  std::size_t lacking_protection = 0;
  std::size_t cutting_frames = 0;  // grants that are proven under that rule
  double worst_miss_bound = 0;
  double compute_booked = 0;  // the share of all lanes' slots, the reserve included
};

// Checks a whole ledger: every path is legal, every grant proves its deadline, no slot is overbooked whichever one
// part fails, each protected chain survives those failures or says that it does not, and each agent has time for its
// real frames.
Audit audit(const Plant& plant, std::span<const ChainPtr> chains, const Machines& machines = {});

}  // namespace hollowmere::analysis
