#pragma once

#include "model/grant.h"

namespace hollowmere {

// A program may be loaded in memory that an abort must give back to a retired chain (ledger/changes/old_room.h). No
// further chain may share it then, since that would keep it loaded. The node says so by listing this key too, with no
// memory.
constexpr ProgramKey mark_of_loan(ProgramKey program) { return ~program; }

// The same for the program's batches on a node. A chain that took a seat would keep its batch in slots that an abort
// must give back, or would have the seat of the retired chain.
constexpr ProgramKey mark_of_lent_batches(ProgramKey program) { return ~program ^ 1; }

}  // namespace hollowmere
