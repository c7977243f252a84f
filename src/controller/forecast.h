#pragma once

// Questions about a frozen ledger. They can take a while on a large plant, so they run off the controller's thread.

#include <variant>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::controller {

struct Forecast {
  struct Loss {
    ChainPtr chain;
    RefusalPtr why;
  };
  std::vector<ChainPtr> covered;   // their standby carries them
  std::vector<ChainPtr> replaced;  // they would find another place
  std::vector<Loss> lost;
};

// What would become of the chains on these parts if they failed now, or were drained.
// In a drain a chain keeps its old grant until the new one runs, and one that is "lost" stays where it is.
Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain);

}  // namespace hollowmere::controller
