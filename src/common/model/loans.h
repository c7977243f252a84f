#pragma once

#include "model/grant.h"

namespace hollowmere {

// A program may be loaded in memory that an abort must give back to a retired chain (ledger/old_room.h). No further
// chain may share it then, since that would keep it loaded. The node says so by listing this key too, with no memory.
constexpr ProgramKey mark_of_loan(ProgramKey program) { return ~program; }

}  // namespace hollowmere
