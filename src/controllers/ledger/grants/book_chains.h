#pragma once

#include <span>

#include "model/chain.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// While it lives, ports are not checked and must not be read, and their levels move only at the next settling. Most of
// the work of a booking across passive switches is in that.
class Unsettled {
 public:
  explicit Unsettled(Occupancy& occupancy);
  Unsettled(const Unsettled&) = delete;
  Unsettled& operator=(const Unsettled&) = delete;
  ~Unsettled();

  // Ends it early.
  void settle();

 private:
  Levels& levels_;
};

// Whether a booked grant adds to a queue that passes a limit. The levels must be settled.
bool overbooks_a_port(const Occupancy& occupancy, const Grant& grant);

// Books all their grants, and says whether those fit.
bool book_chains(std::span<const ChainPtr> chains, const Plant& plant, Occupancy& occupancy);

}  // namespace hollowmere::ledger
