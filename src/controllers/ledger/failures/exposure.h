#pragma once

// Which single failures would stop a protected chain, and how long a gap the others would leave.

#include "ledger/grants/roster.h"

namespace hollowmere::ledger {

// Adds to `version` what the owner's grants leave open. Unless they are `in_service`, it is what they are going to.
void add_exposure(const Tables& tables, const Version& owner, const Roster& roster, bool in_service, Version& version);

// The frames that left before a move are on the owner's old grants, which may have a longer gap than `version` states.
void note_gap_of_draining(const Tables& tables, const Version& owner, Version& version);

}  // namespace hollowmere::ledger
