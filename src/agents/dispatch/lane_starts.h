#pragma once

#include <absl/container/btree_map.h>
#include <map>
#include <optional>
#include <vector>

#include "dataplane/joins.h"
#include "dispatch/agenda.h"
#include "dispatch/free_room.h"
#include "dispatch/leeway.h"
#include "turns/calls.h"

namespace hollowmere::carrier {

// Chooses which of the frames that wait for a node's lanes start together, and when (Leeway). A frame is
//
//   ahead   of its booked start. It goes with the largest batch, in the order of the bookings, that fits into free
//   room. due     from then on. It goes as booked, before all others, as soon as it has a lane and a process. late once
//   its booking can no longer be kept, or if its job keeps overrunning (Conduct). It has no claim, and
//           goes in free room while it is of use.
//
// A frame that is ahead leaves a ticket on the agenda for its booked start. Each frame names its hop.
class LaneStarts {
 public:
  LaneStarts(Table& table, Leeway& leeway, FreeRoom& room, Calls& calls)
      : table_(table), now_(table.now), leeway_(leeway), room_(room), calls_(calls) {}

  // From the frame's release on. Makes the task an early one or a ticket, or leaves it as it is.
  void advance(const Flow& flow, Depart& task);
  // For a frame that has come after its last chance. Returns it if it need not wait here.
  std::optional<Depart> add_late(const Flow& flow, Depart task);
  // What a ticket stands for, unless that has gone early or has to wait longer. The flow may be null.
  std::optional<Depart> redeem(const Flow* flow, const Depart& ticket);
  // Whether its frame still waits here.
  [[nodiscard]] bool has(NodeIndex node, const Depart& ticket) const;

  // A lane or a process may have become free, or a join may have got an input.
  void look_again();
  [[nodiscard]] Micros next_look() const;
  // Frames to be given to their stages now, and together, or else to be given up. Empty if there are none.
  std::vector<Depart> take_batch(const dataplane::Joins<Message>& joins);

  void forget(GrantId grant);
  void clear() { queues_.clear(); }

 private:
  enum class Standing : std::uint8_t { ahead, due, late, taken };

  struct Job {
    Depart task;
    std::string program;
    std::vector<std::int32_t> lengths;  // in slots, for each number of frames that it may be called with
    Micros excess_us = 0;               // by which it is known to take longer
    Micros allowance_us = 0;            // for its node's delays
    Standing standing = Standing::ahead;
    bool is_crowded_out = false;  // it has waited for a call that overran

    // They can share a batch.
    [[nodiscard]] bool is_like(const Job& other) const {
      return program == other.program && lengths == other.lengths && excess_us == other.excess_us;
    }
  };

  struct Queue {
    std::multimap<Micros, Job> jobs;  // by their booked starts
    Micros reach_us = -kNever;        // all that are booked later are ahead
    Micros lapse_us = kNever;         // before then none loses its claim or its use
    Micros look_us = kNever;

    // Moves out those that are booked within those times and pass the test.
    std::vector<Depart> take(Micros from_us, Micros to_us, absl::FunctionRef<bool(Job&)> test);
  };

  void add(const Flow& flow, Depart task, Standing standing);
  [[nodiscard]] bool forfeits(const Flow& flow, const Depart& task);
  void lose_claim(const Flow& flow, Job& job, Fate cause);
  [[nodiscard]] Micros stands_until(const Job& job) const;
  // Call it when the job is no longer ahead.
  void watch(Queue& queue, const Job& job) const;
  [[nodiscard]] std::size_t processes_of(NodeIndex node, const Job& job) const;
  std::vector<Depart> take_lost(Queue& queue);
  std::vector<Depart> take_due(NodeIndex node, Queue& queue, std::span<const Work> at_work);
  std::vector<Depart> take_into_free_room(NodeIndex node, Queue& queue, std::span<const Work> at_work,
                                          const dataplane::Joins<Message>& joins);
  // They are in the order of their bookings.
  std::vector<Depart> start_together(Queue& queue, std::span<Job* const> jobs);
  // Of the first of these jobs, how many can start together now.
  std::size_t most_that_fit(NodeIndex node, Queue& queue, std::span<Job* const> jobs, std::span<const Work> at_work);

  Table& table_;
  const Moment& now_;
  Leeway& leeway_;
  FreeRoom& room_;
  Calls& calls_;
  absl::btree_map<NodeIndex, Queue> queues_;
};

}  // namespace hollowmere::carrier
