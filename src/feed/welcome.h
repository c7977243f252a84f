#pragma once

// What agents are told when they join. Those that come together share one scan of the ledger.

#include <span>
#include <string>
#include <vector>

#include "delivery/store.h"
#include "ledger/ledger.h"

namespace hollowmere::feed {

struct Joiner {
  std::span<const NodeIndex> hosted;  // no two have a node in common
  Micros informed_until = kNever;     // it may have missed the duties that ended from then on
};

// For each, encoded: its Slice, its Table, and the duties that it may have missed.
std::vector<std::string> welcome(const ledger::Ledger& ledger, std::span<const Joiner> joiners,
                                 const delivery::Store& counts);

}  // namespace hollowmere::feed
