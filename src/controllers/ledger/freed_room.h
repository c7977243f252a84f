#pragma once

// No passive switch stops a sender that has not heard that its grant is gone. Its marked frames would overfill the
// queues beside those of whoever got the room next. So the ledger remembers the real segments that it has freed without
// a drain, until their senders confirm that they have stopped. That room can be booked at once, as repairs need. But a
// grant that fits only thanks to it *awaits its room*: its frames are not marked, and only a repair sends any.
//
// A sender that has failed is not waited for, since it stops marking by itself (agent/marking.h).

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere {
class Queues;
}

namespace hollowmere::ledger {

struct Tables;

// What some segments between two agents could bring to the ports on their way. They were all freed at one time.
struct FreedRoom {
  // The sum of some PortDraws (model/queues.h).
  struct Share {
    ResourceIndex port = 0;
    ResourceIndex input = 0;
    std::int64_t rate = 0;
    std::int64_t burst_bytes = 0;
    TAGS(port = 1, input = 2, rate = 3, burst_bytes = 4);
  };

  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  Revision revision = 0;  // at which the last of them was freed
  Micros freed_us = 0;
  Micros travel_us = 0;  // the longest that a frame of theirs can be on its way
  std::vector<Share> shares;
  TAGS(sender = 1, receiver = 2, revision = 3, freed_us = 4, travel_us = 5, shares = 6);
};

using FreedRoomPtr = std::shared_ptr<const FreedRoom>;

// Call it for each new status. It notes the grants that are gone, and whether the chain has one that awaits its room.
void note_freed_room(Tables& tables, const Chain* before, const Chain& after);

// Whether a grant that is booked in `booked` would overfill a port if the freed room were still in use.
bool needs_freed_room(const Tables& tables, const Queues& booked, const Grant& grant);

}  // namespace hollowmere::ledger
