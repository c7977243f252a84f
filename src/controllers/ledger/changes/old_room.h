#pragma once

// An open changeover may take the room of simulated chains that it retires. Their grants are then freed whole, so that
// no revision is overbooked. The rest of that room, which the new grants do not use, stays booked in the chain's
// `old_room`. After an abort the ledger gives the chain its old grants again, as soon as the new ones have drained.

#include <absl/container/flat_hash_set.h>
#include <span>
#include <vector>

#include "ledger/changes/old_room_index.h"
#include "ledger/requests/request.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// Whether the request may use the old room of that chain, which then passes to its change. A plain put after an abort
// may not, since the old spec is to run again until the new one is ready. Nor may a timed request.
bool takes_old_room(const Decide& decide, const Wish& wish);
// The rests of those rooms, each once.
std::vector<GrantPtr> old_room_for(const Decide& decide, const Wishes& wishes);

// Sets the rest of each: what its grants need beyond those of `successors`, which an abort frees, as far as that is
// free. The successors are booked, and the rests are not, before and after.
void work_out_rests(Occupancy& occupancy, const Plant& plant, std::span<OldRoom> rooms,
                    std::span<const GrantPtr> successors);

// The grants that an abort of the change takes away.
std::vector<GrantPtr> successors_in(const Ledger& ledger, ChangeId id);

// A chain's grants share their slots, so a successor's next spec fits in the room that the successor has taken, and
// would stay there after an abort. Gives the refusal for a request whose `booked` grants would, or null. `leaving` has
// the grants that the request frees at once.
RefusalPtr harm_to_old_room(const Ledger& ledger, Occupancy& occupancy, const OldRoomIndex& old_rooms,
                            const Decide& decide, std::span<const GrantPtr> booked,
                            const absl::flat_hash_set<GrantPtr>& leaving);

// A put of the spec that a superseded change retires gets no new grants, since it counts on the old ones. Gives the
// refusal if those would not fit beside what the request keeps or has booked, or null. The chains' rests are not
// booked.
RefusalPtr lack_of_old_room(Occupancy& occupancy, const Decide& decide, const Wishes& wishes,
                            const absl::flat_hash_set<GrantPtr>& leaving);

}  // namespace hollowmere::ledger
