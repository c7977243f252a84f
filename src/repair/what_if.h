#pragma once

#include <vector>

#include "ledger/tables.h"
#include "planning/job.h"

namespace hollowmere::repair {

struct Forecast {
  struct Loss {
    ChainPtr chain;
    RefusalPtr why;
  };
  std::vector<ChainPtr> covered;   // their standby, second copy or fallback carries them
  std::vector<ChainPtr> replaced;  // they would find another place
  std::vector<Loss> lost;
};

// What would become of the chains on these parts if they failed now, or were drained. In a drain a chain keeps its old
// grant until the new one runs, and one that is "lost" stays where it is.
// It can take a while on a large plant. If `progress` abandons it, the result means nothing.
Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain,
                 planning::Progress* progress = nullptr);

}  // namespace hollowmere::repair
