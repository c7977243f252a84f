#pragma once

// An open changeover may take the room of simulated chains that it retires. Their grants are then freed whole, so that
// no revision is overbooked. The rest of that room, which the new grants do not use, stays booked in the chain's
// `old_room`. After an abort the ledger gives the chain its old grants again, as soon as the new ones have drained.

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <span>
#include <vector>

#include "ledger/request.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// The rests that a request may use: those of the chains that it names. A timed request gets none.
std::vector<GrantPtr> old_room_for(const Decide& decide, const Wishes& wishes);

// Sets the rest of each: what its grants need beyond those of `successors`, which an abort frees, as far as that is
// free. The successors are booked, and the rests are not, before and after.
void work_out_rests(Occupancy& occupancy, const Plant& plant, std::span<OldRoom> rooms,
                    std::span<const GrantPtr> successors);

// The grants that an abort of the change takes away.
std::vector<GrantPtr> successors_in(const Ledger& ledger, ChangeId id);

// A chain's grants share their slots, so a successor's next spec fits in the room that the successor has taken, and
// would stay there after an abort. Gives the refusal for a request whose `booked` grants would, or null. `retired` has
// the chains with an old room, and `leaving` the grants that the request frees at once.
RefusalPtr harm_to_old_room(const Ledger& ledger, Occupancy& occupancy, const absl::btree_set<std::string>& retired,
                            const Decide& decide, std::span<const GrantPtr> booked,
                            const absl::flat_hash_set<GrantPtr>& leaving);

}  // namespace hollowmere::ledger
