#pragma once

#include "ledger/requests/request.h"

namespace hollowmere::ledger {

// The planner keeps a hosted camera's pictures from overlapping at a switch (planner/camera_phase.h), but cannot tell
// which of a chain's grants has the camera now and which at a set time. Gives the refusal for a put on a chain with a
// timed change whose phase does not fit between those, or null.
RefusalPtr clash_with_timed_phase(const Ledger& ledger, const Decide& decide, const Wish& wish);

}  // namespace hollowmere::ledger
