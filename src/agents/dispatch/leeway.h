#pragma once

#include <absl/container/flat_hash_map.h>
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

  [[nodiscard]] bool may_go_early(const protocol::Frame& frame);
  [[nodiscard]] bool may_go_late(const protocol::Frame& frame);
  // The latest time at which the frame is of use at that place. That is its last chance there, unless it may go late.
  [[nodiscard]] Micros of_use_until(const Flow& flow, const protocol::Frame& frame, std::size_t place);
  // Whether a batch on that node may have a frame which can only start at its booked time.
  [[nodiscard]] bool has_fixed_seats(NodeIndex node);

  // The frame takes its hop outside its booking, from now until then.
  void note_stay(const Flow& flow, const protocol::Frame& frame, Micros until_us);
  // Whether a stay that began before the grant came here, and so knew nothing of it, lasts past that start of a frame.
  [[nodiscard]] bool is_room_still_taken(const Flow& flow, const protocol::Frame& frame, Micros start_us) const;

  void sweep();
  void clear() { stays_.clear(); }

 private:
  struct Terms {
    absl::InlinedVector<std::uint16_t, 2> fixed_hops;
    absl::InlinedVector<std::uint16_t, 2> never_early;
  };

  struct Stay {
    Micros decided_us = 0;
    Micros until_us = 0;
    ResourceIndex resource = 0;
    ChainKey pacing = kNoChain;  // if it is at a pacer, which only that chain's grants share
  };

  void follow_flows();
  // Null if the grant keeps its booked times.
  const Terms* terms_of(GrantId grant);

  const Table& table_;
  std::uint64_t version_ = 0;  // of the flows, for the next two
  absl::flat_hash_map<GrantId, Terms> terms_;
  absl::flat_hash_set<NodeIndex> with_fixed_seats_;
  std::deque<Stay> stays_;  // oldest first
};

}  // namespace hollowmere::carrier
