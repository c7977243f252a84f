#pragma once

// What the room that is kept for taking changeovers back (ledger/way_back.h) means for one request.

#include <string>
#include <vector>

#include "converter/frozen/ledger/ledger.h"

namespace frozen::ledger {

// Of one changeover. That stands or is taken back, so a request need not fit beside both its old and its new grants.
struct OldRoom {
  std::string tried;           // a chain whose trial it is kept for
  std::vector<GrantPtr> kept;  // from this request
  // The present grants that the undo would free: of the chains that it retires, and of those that it moves back.
  std::vector<GrantPtr> added;
  std::vector<GrantPtr> changed;
};

std::vector<OldRoom> old_rooms(const Ledger& ledger, const Decide& decide);
// The nominated grants whose room the request may take. Of a changeover's old room, that is the part of the chains
// which it changes. It is all of it for the undo, and for a request that replaces every spec that is on trial.
std::vector<GrantPtr> room_of(const Ledger& ledger, const Decide& decide);

}  // namespace frozen::ledger
