#pragma once

// No passive switch stops a sender that has not heard that its grant is gone. Its marked frames would overfill the
// queues beside those of whoever got the room next. So the ledger remembers the real segments that it has freed without
// a drain, until their senders confirm that they have stopped. That room can be booked at once, as repairs need. But a
// grant that fits only thanks to it *awaits its room*: its frames are not marked, and only a repair sends any.
//
// A sender that has failed is not waited for, since it stops marking by itself (agent/marking.h).
//
// A hosted camera confirms nothing, and goes on until its source program notices that the turns have ended. So its room
// is kept for some time after its host has confirmed or failed, and after a drain that is shorter than that time.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere {
class Occupancy;
}

namespace hollowmere::ledger {

struct Tables;

// What some segments between two nodes could bring to the ports on their way. They were all freed at one time.
struct FreedRoom {
  // The sum of some PortDraws (model/queues.h).
  struct Share {
    ResourceIndex port = 0;
    ResourceIndex input = 0;
    std::int64_t rate = 0;
    std::int64_t burst_bytes = 0;
    // The ports that its frames pass first, in order. Its burst grows with their delays, beyond `burst_bytes`.
    std::vector<ResourceIndex> before;
    QueueClass queue_class = QueueClass::large;
    TAGS(port = 1, input = 2, rate = 3, burst_bytes = 4, before = 5, queue_class = 6);
  };

  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  Revision revision = 0;  // at which the last of them was freed
  Micros freed_us = 0;
  Micros travel_us = 0;  // the longest that a frame of theirs can be on its way
  std::vector<Share> shares;
  // These two are only for a hosted camera.
  Micros linger_us = 0;  // how long it may send after its last turn
  Micros until_us = 0;   // when it will have stopped, or 0 while its host may still give it turns

  // The node whose agent is asked to confirm.
  [[nodiscard]] NodeIndex confirmer() const { return linger_us > 0 ? receiver : sender; }

  TAGS(sender = 1, receiver = 2, revision = 3, freed_us = 4, travel_us = 5, shares = 6, linger_us = 7, until_us = 8);
};

using FreedRoomPtr = std::shared_ptr<const FreedRoom>;

// Call it for each new status. It notes the grants that are gone, and whether the chain has one that awaits its room.
void note_freed_room(Tables& tables, const Chain* before, const Chain& after);

// Whether a holding of that version, which is booked in `booked`, has to await its room. After a restore a new spec's
// also waits for the agents that have yet to be heard, since any room may be that of a grant which the backup lacks.
bool must_await_room(const Tables& tables, Occupancy& booked, const Version& version, const Holding& holding);

// Whether a Vacated command at that plant time would end a hosted camera's room, or begin its last wait, with no word
// of any agent.
bool is_due(const Tables& tables, const FreedRoom& room, Micros now_us);

}  // namespace hollowmere::ledger
