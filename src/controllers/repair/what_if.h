#pragma once

#include <vector>

#include "job_pool/job.h"
#include "ledger/tables.h"

namespace hollowmere::repair {

class Rehearsal;

struct Forecast {
  struct Loss {
    ChainPtr chain;
    RefusalPtr why;
    bool unavoidable = false;  // the topology has no way around the failed parts, so no amount of room would help
  };
  struct Gap {
    ChainPtr chain;
    Micros us = 0;
  };
  struct Reduced {
    ChainPtr chain;
    std::vector<NodeIndex> without;
    bool unavoidable = false;  // as for a loss
  };
  std::vector<ChainPtr> covered;   // their standby, second copy or fallback carries them
  std::vector<ChainPtr> replaced;  // they would find another place
  std::vector<Reduced> reduced;    // graphs that would run on without more of their sources and sinks
  std::vector<Loss> lost;
  std::vector<Gap> gaps;  // in results, after a failure: of the covered and the replaced

  [[nodiscard]] Micros longest_gap_us() const;
};

// What would become of the chains on these parts if they failed now, or were drained. In a drain a chain keeps its old
// grant until the new one runs, and one that is "lost" stays where it is.
// It can take a while on a large plant. If `progress` abandons it, the result means nothing.
Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain,
                 job_pool::Progress* progress = nullptr, Mode kind_of_drain = Mode::draining);

// The same for a failure, on a rehearsal that is then put back as it was.
Forecast forecast_failure(Rehearsal& rehearsal, const std::vector<PartIndex>& parts);

}  // namespace hollowmere::repair
