#pragma once

#include <absl/container/btree_map.h>
#include <optional>
#include <span>
#include <utility>

#include "frames/orders.h"

namespace hollowmere::agent {

// Says on which ways, and for how long, the carrier may give real frames the reserved mark.
//
// The ledger does not wait for a sender that it takes for failed before it gives that sender's room away
// (ledger/grants/freed_room.h). So an agent marks nothing once it has been stalled, or a way has been silent, for
// nearly as long as such a verdict takes. It begins again only when a controller serves it. Meanwhile its frames go as
// ordinary traffic. An agent that has only lost its controllers goes on marking.
class Marking {
 public:
  // A way by the direction that leaves here, and the local time since which it has been silent.
  using Silence = std::pair<ResourceIndex, Micros>;

  [[nodiscard]] bool is_due(Micros now_local) const;
  // `is_current` if a controller serves the agent, and it has that one's table. The times in the result are local too.
  carrier::MayMark renew(std::span<const Silence> silences, bool is_current, Micros now_local);

 private:
  Micros renewed_ = -kNever;
  bool has_stalled_ = false;
  absl::btree_map<ResourceIndex, Micros> limits_;  // of the ways that are silent, or have been for too long
};

}  // namespace hollowmere::agent
