#pragma once

// Undoes what failures have left behind, by moves that lose no cycle.

#include <absl/container/flat_hash_set.h>
#include <string>

#include "healing/itinerary.h"
#include "job_pool/progress.h"
#include "planner/planner.h"

namespace hollowmere::healing {

// A part that has come back may fail again at once. So moves that only shorten a path or a gap wait for this long.
inline constexpr Micros kWaitToRestore = 2 * kSecond;

enum class Scope : std::uint8_t {
  homecoming,  // chains that lack something go home (ledger/failures/home.h), and those in their way make way
  all,         // also searches for other places, shortens paths and gaps, and relieves agents that are too slow
};

// Chains that were healed onto a path which then lost their frames. Keep-alives pass where pictures are lost, so only a
// chain can find out whether such a path is sound again.
using Misled = absl::flat_hash_set<std::string>;

struct Healing {
  Itinerary itinerary;
  bool is_worn = false;        // some chain is worse off than before its failure, and more room might help it
  bool awaits_a_part = false;  // some chain has left a part that is not back yet
};

// The node's agent has timed itself, and has less processor time than its chains were given.
bool has_become_too_slow(const Occupancy& booked, const ledger::Tables& tables, NodeIndex node);

// Each errand gives a chain back what it lacks, takes it off such an agent, or else shortens the sum of all paths and
// gaps. So healing comes to an end. The planner must hold the tables' grants, and is left as it was.
// The paths and gaps of the chains in `misled` are not shortened.
Healing plan_healing(planner::Planner& planner, const ledger::Tables& tables, Scope scope, job_pool::Progress& progress,
                     const Misled& misled = {});

}  // namespace hollowmere::healing
