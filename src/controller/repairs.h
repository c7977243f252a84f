#pragma once

#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "controller/doubts.h"
#include "controller/earmarks.h"
#include "ledger/lifecycle.h"
#include "planner/planner.h"

namespace hollowmere::controller {

// Lower goes first: chains without a path, then by priority, then those with the fewest places, which are the tightest.
using Urgency = std::tuple<ledger::Need::Kind, int, std::int32_t, std::string>;
Urgency urgency_of(const Chain& chain, const ledger::Need& need);

// Those of the chains that need something, most urgent first.
std::vector<ChainPtr> most_urgent_first(const ledger::Tables& tables, std::span<const ChainPtr> chains);

struct Round {
  ledger::Repair repair;
  std::vector<GrantPtr> booked;  // left booked in the planner
  // Beside the chains given: why each got no grant, or null.
  std::vector<RefusalPtr> refusals;
  std::vector<std::string> short_of_room;  // displaced chains that were left out, though they have a way
};

// Plans for the chains in the order given. One whose path has failed for good is re-placed or revoked; any other that
// finds no place is left out of the command, and keeps the grants that it has.
// `explain` asks for the numbers in their refusals too.
// With `earmarks`, none takes the room that a waiting chain of a higher priority will need.
Round plan_repairs(const ledger::Tables& tables, planner::Planner& planner, std::span<const ChainPtr> chains,
                   const Doubts& doubts = {}, bool explain = false, Earmarks* earmarks = nullptr);

}  // namespace hollowmere::controller
