#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <deque>
#include <optional>
#include <vector>

#include "dataplane/joins.h"
#include "dispatch/agenda.h"
#include "dispatch/free_room.h"
#include "turns/calls.h"

namespace hollowmere::carrier {

// Chooses which frames start before their booked time. A booking is the latest time: a frame may start sooner if that
// takes nothing that another can claim, and if it then ends no later than its booking would end it.
//
//   a link       the earliest free bytes (FreeRoom)
//   a segment    its rate is always booked, so as soon as the message before it has left the pacer
//   a lane       the largest batch of waiting frames, in the order of their bookings, that fits into free room
//
// A frame that waits here leaves a ticket on the agenda, which brings it back at its booked time. Each frame names its
// hop.
class EarlyStarts {
 public:
  EarlyStarts(Table& table, Calls& calls) : table_(table), now_(table.now), calls_(calls), room_(table) {}

  [[nodiscard]] bool may_advance(const Flow& flow, const Depart& task);
  // For such a frame, from its release on. Makes the task an early one or a ticket, or leaves it as it is.
  void advance(const Flow& flow, Depart& task);
  // What a ticket stands for, unless that has gone early.
  std::optional<Depart> redeem(const protocol::Frame& frame);

  // Whether work that began before the grant came here, and so knew nothing of it, reaches into the frame's slots.
  [[nodiscard]] bool is_room_still_taken(const Flow& flow, const Depart& task) const;

  // Whether a job is known to take so long that, called now, it would bring no result and take others' room.
  [[nodiscard]] bool would_only_harm(const Flow& flow, const Depart& task);

  // The frame has been given to its stage.
  void give_back(const Flow& flow, const protocol::Frame& frame);
  // These are for a frame that has no further use for its hop. They return the next, if that has waited for its pacer.
  std::optional<Depart> note_sent(const Flow& flow, const protocol::Frame& frame);
  std::optional<Depart> note_news(const Flow& flow, const protocol::Frame& frame);

  // A lane or a process may have become free, or a join may have got an input.
  void look_again();
  [[nodiscard]] Micros next_look() const;
  // Frames to be given to their stages now, and together. Empty if there are none.
  std::vector<Depart> take_batch(const dataplane::Joins<Message>& joins);

  void forget(GrantId grant);
  void sweep();
  void clear();

 private:
  struct Job {
    Depart task;
    std::string program;
    std::vector<std::int32_t> lengths;  // in slots, for each number of frames that it may be called with
    Micros excess_us = 0;               // by which it is known to take longer
  };

  struct Queue {
    std::vector<Job> jobs;  // in the order of their bookings
    Micros look_us = kNever;
  };

  struct Segment {
    Micros through_us = -kNever;  // the release up to which no frame will still be sent
    Micros rested_us = -kNever;   // when the last packet has been paid for at the booked rate
    std::vector<Depart> waiting;
  };

  // Work outside its booking.
  struct Stay {
    Micros decided_us = 0;
    Micros until_us = 0;
    ResourceIndex resource = 0;
    ChainKey pacing = kNoChain;  // if it is at a pacer, which only that chain's grants share
  };

  void follow_flows();
  void advance_on_link(const Flow& flow, Depart& task);
  void advance_on_segment(const Flow& flow, Depart& task);
  void queue_for_lane(const Flow& flow, Depart& task);
  std::vector<Depart> take_batch(NodeIndex node, Queue& queue, const dataplane::Joins<Message>& joins);
  // Of the first of these jobs, how many can start together now.
  std::size_t most_that_fit(NodeIndex node, Queue& queue, std::span<Job* const> jobs, std::span<const Work> at_work);
  std::optional<Depart> pass(const Flow& flow, const protocol::Frame& frame, Segment& segment);

  Table& table_;
  const Moment& now_;
  Calls& calls_;
  FreeRoom room_;
  std::uint64_t version_ = 0;                                         // of the flows, for `free_hops_`
  absl::flat_hash_set<std::pair<GrantId, std::uint32_t>> free_hops_;  // on which frames may go early
  absl::btree_map<NodeIndex, Queue> queues_;
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Segment> segments_;  // by the hop
  std::deque<Stay> stays_;                                                    // oldest first
};

}  // namespace hollowmere::carrier
