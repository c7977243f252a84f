#pragma once

// An open changeover may take the room of simulated chains that it retires. Their grants are then freed whole, so that
// no revision is overbooked. The rest of that room, which the new grants do not use, is kept from other requests in
// case the change is aborted.
//
// It is kept as a nomination with no time limit. For each such chain, `later` has the grants that it lost, and `puts`
// has the rest of them, at the same index. A rest is a set of grants that only hold room: no chain could run on them.

#include <span>
#include <vector>

#include "ledger/tables.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

inline bool is_old_room(const Nomination& nomination) { return nomination.until_us == kNever; }
// Its committed version would have no place after an abort, or has none since one.
inline bool needs_old_room(const ChainPtr& chain) { return chain && chain->committed().state == State::displaced; }

// The rests that the request may use: those of the chains that it names. A timed request gets none.
std::vector<GrantPtr> old_room_for(std::span<const NominationPtr> nominations, const Decide& decide);
// Takes those rests out of the nominations, and gives the grants that their chains had lost.
std::vector<Move> take_old_room(std::vector<NominationPtr>& nominations, const Decide& decide);
// Nominates the slots and the memory that the `lost` grants need beyond those of `successors`, which an abort frees.
// Only the successors are booked, before and after.
NominationPtr nominate_old_room(Occupancy& occupancy, const Timing& timing, std::span<const Put> lost,
                                std::span<const GrantPtr> successors);

}  // namespace hollowmere::ledger
