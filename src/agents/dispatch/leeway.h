#pragma once

#include <absl/container/flat_hash_set.h>
#include <deque>

#include "dispatch/table.h"

namespace hollowmere::carrier {

// Says which frames may leave their booked times, and for how long. A booking is the latest time. So a frame may start
// sooner if it then ends no later, and one that has fallen behind may go on while it is of use. Either takes only room
// that no other frame can claim. LinkStarts and LaneStarts find that room. Each frame names its hop.
class Leeway {
 public:
  // Work outside its booking ends within this time, which is thus the longest that a new grant waits for its room.
  // A change switches no sooner after its grants are ready, so it loses no frame to such work.
  static constexpr Micros kLongestStay = micros(timers::kTimeToHear);

  explicit Leeway(const Table& table) : table_(table) {}

  // That holds for every grant: on trial, in a move, and as a fallback. Only a node whose clock is skewed has its slots
  // at other times than FreeRoom knows.
  [[nodiscard]] static bool may_go_late(const Flow& flow, const protocol::Frame& frame) {
    const dataplane::SimulatedNode* node = flow.legs[frame.hop].node;
    return node != nullptr && node->skew_us == 0;
  }
  // Grants of one chain meet at their booked time wherever they share a hop, so none goes ahead there.
  [[nodiscard]] bool may_go_early(const Flow& flow, const protocol::Frame& frame);
  // The latest time at which the frame is of use at that place.
  [[nodiscard]] Micros of_use_until(const Flow& flow, const protocol::Frame& frame, std::size_t place) const;
  // Whether two grants have the same slots for a join on that node.
  [[nodiscard]] bool has_shared_join(NodeIndex node);

  // The frame takes its hop outside its booking, from now until then.
  void note_stay(const Flow& flow, const protocol::Frame& frame, Micros until_us);
  // Whether a stay that began before the grant came here, and so knew nothing of it, lasts past that start of a frame.
  [[nodiscard]] bool is_room_still_taken(const Flow& flow, const protocol::Frame& frame, Micros start_us) const;

  void sweep();
  void clear() { stays_.clear(); }

 private:
  struct Stay {
    Micros decided_us = 0;
    Micros until_us = 0;
    ResourceIndex resource = 0;
    ChainKey pacing = kNoChain;  // if it is at a pacer, which only that chain's grants share
  };

  void follow_flows();

  const Table& table_;
  std::uint64_t version_ = 0;                                           // of the flows, for the next two
  absl::flat_hash_set<std::pair<GrantId, std::uint32_t>> never_early_;  // hops
  absl::flat_hash_set<NodeIndex> with_shared_joins_;
  std::deque<Stay> stays_;  // oldest first
};

}  // namespace hollowmere::carrier
