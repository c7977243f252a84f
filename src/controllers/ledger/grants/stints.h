#pragma once

// A hosted device has a program on each of its hosts, and those know nothing of each other. So the ledger gives each
// instance of an attached chain to one host at each such end, and no other gives the camera a turn for it or tells the
// sink of it, whatever grants it has.
//
// The stints follow the best grant of each time. What the hosts could not hear of in time is never changed. A drain or
// a new spec names its instant so far ahead anyway, and loses nothing. A repair's frames count from the first instant
// that is still open.

#include "ledger/draft.h"

namespace hollowmere::ledger {

// Call it when the grants have their terms.
void give_stints(const Tables& tables, const Chain* before, Draft& chain);

}  // namespace hollowmere::ledger
