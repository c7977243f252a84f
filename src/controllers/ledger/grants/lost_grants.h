#pragma once

// After a restore, an agent that has yet to be heard may still run grants that the backup lacks, and no passive switch
// stops their frames. Any room on the switches that they can reach may be theirs, so every grant across those awaits
// its room (ledger/grants/freed_room.h). An agent that has marked a grant's frames all along goes on, since the lost
// history had booked that grant too.

#include "ledger/tables.h"

namespace hollowmere::ledger {

[[nodiscard]] bool may_meet_lost_grants(const Tables& tables, const Grant& grant);
// On every passive switch.
[[nodiscard]] bool may_lost_grants_be_anywhere(const Tables& tables);
// For each chain of a ledger that begins an epoch.
[[nodiscard]] ChainPtr awaiting_lost_grants(Tables& tables, const ChainPtr& chain);

}  // namespace hollowmere::ledger
