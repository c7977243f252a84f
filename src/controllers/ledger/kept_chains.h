#pragma once

// A timed change only notes the chains that are as it asks (Change::as_they_are). One joins it when a put alters it.

#include "ledger/request.h"

namespace hollowmere::ledger {

// The timed change that the step's chain has to join, since the step alters it. Null if there is none.
ChangePtr change_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish);

// Whether the chain's agents could still be ready for the change's instant.
bool has_time_to_join(const Tables& tables, const Change& timed, const Chain& chain);
// The refusal of a step whose chain would have to join a change, and could not. Otherwise null.
RefusalPtr too_late_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish);

// Such a change counts on the chain's present room. This is the refusal if the request takes that.
RefusalPtr room_is_kept(const std::string& id, const Change& timed);

}  // namespace hollowmere::ledger
