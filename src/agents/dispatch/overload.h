#pragma once

#include <absl/container/flat_hash_map.h>
#include <string_view>
#include <utility>

#include "dispatch/exits.h"
#include "dispatch/shedder.h"
#include "dispatch/table.h"

namespace hollowmere::carrier {

// Keeps the frames of a shed chain from passing between two agents, whichever of them has shed it. Reading and opening
// a frame is most of its cost, so a receiver asks the sender to keep the next ones. The sender's news of those is
// answered likewise, for as long as the chain is shed.
class Overload {
 public:
  Overload(Table& table, Shedder& shedder, Exits& exits, Counters& counters)
      : table_(table), shedder_(shedder), exits_(exits), counters_(counters) {}

  // Whether this agent has no time for the message that the parcel begins. If so, its sender is told.
  bool refuses(const Flow& flow, const ParcelHead& head);
  void take_refusal(std::string_view from, const protocol::Frame& frame);
  // Whether this agent, or the one at the far end of the message's hop, has no time for it.
  bool is_unwanted(const Flow& flow, const Message& message);
  [[nodiscard]] bool is_refused(const protocol::Frame& frame) const {
    return refused_.contains({frame.grant, frame.hop});
  }
  void sweep();

 private:
  Table& table_;
  Shedder& shedder_;
  Exits& exits_;
  Counters& counters_;
  // By grant and hop: the local time until which the agent at the far end wants no frames.
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Micros> refused_;
};

}  // namespace hollowmere::carrier
