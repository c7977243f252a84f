#pragma once

// A chain leaves a program once its own frames have failed there. So when a program falls sick, the chain with the
// shortest period is the first to look for room, whatever its priority. This keeps room for the higher priorities on
// the same copy of the program, until their own frames have had the time to fail too. They do not move meanwhile.

#include <span>
#include <vector>

#include "ledger/ledger.h"
#include "repair/trial.h"

namespace hollowmere::repair {

// A chain whose frames have yet to show whether a doubted program fails on them too.
struct UntriedChain {
  ChainPtr chain;
  GrantPtr grant;  // that calls the program
  NodeIndex node = 0;
  ProgramKey program = 0;
  Micros until_us = 0;  // by then it is doubted itself, if all its frames fail
};

// Those of a higher priority, on the programs that the need's chain is to leave.
std::vector<UntriedChain> untried_before(const ledger::Ledger& ledger, const ledger::Need& need);

// Books in the trial the place that each would get if it had to leave, in that order. False if none has a place.
bool keep_room_for(const ledger::Tables& tables, Trial& trial, std::span<const UntriedChain> chains);

}  // namespace hollowmere::repair
