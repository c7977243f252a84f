#pragma once

// Frames that are seated together fill one batch after another, and each batch takes a lane for as long as its own
// frames need. So what is booked follows from the counts alone: a batch has no identity, and the race for its last seat
// is an ordinary race for slots.

#include <absl/container/inlined_vector.h>
#include <compare>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "converter/frozen/model/reserve.h"

namespace frozen {

// The slots that a batch of 1, 2, ... frames takes on the node. Never empty.
std::vector<std::int32_t> batch_slots_on(const Stage& stage, const Node& node, std::int32_t slot_us);

// The lanes that `after` frames take beyond those of `before` frames. Slots count from the batch's start.
absl::InlinedVector<Run, 3> lanes_added(std::span<const std::int32_t> lengths, std::int32_t before, std::int32_t after);

// Calls `visit` with the slot in which a seat's batch starts, for each instance of the grant's pattern.
template <class Visit>
void for_each_start(const Rate& rate, std::int32_t first, Visit visit) {
  if (!rate.has_leap_slots()) return visit(first);
  for (std::int64_t instance = 0; instance < rate.instances; ++instance)
    visit(static_cast<std::int32_t>(rate.with_leaps(instance * rate.period() + first)));
}

// One frame in a batch, once in every `period` slots. It points into its grant.
struct TakenSeat {
  NodeIndex node = 0;
  PartIndex part = kGranted;  // whose failure brings a fallback's frame
  std::int32_t period = 0;
  std::int32_t first = 0;
  // With the above, these tell whether two grants of a chain carry the same frame.
  std::int32_t release_us = 0;
  Rate rate;
  std::int32_t instance = 0;  // of the pattern
  std::size_t stage = 0;
  const Seat* seat = nullptr;

  std::strong_ordering operator<=>(const TakenSeat& other) const;
  bool operator==(const TakenSeat& other) const { return std::is_eq(*this <=> other); }
};

// The seats of one chain's grants, each frame once, and those that its fallbacks need besides. Sorted.
std::vector<TakenSeat> seats_taken_by(std::span<const Grant* const> grants, std::int32_t slot_us);

// The frames that are seated together on one node, once in every `period` slots.
struct Batch {
  ProgramKey program = 0;
  std::int32_t period = 0;
  std::int32_t first = 0;
  std::vector<std::int32_t> lengths;
  std::int32_t frames = 0;                                           // of grants; may be more than one batch's
  absl::InlinedVector<std::pair<PartIndex, std::int32_t>, 1> drawn;  // the frames that each part's failure adds

  [[nodiscard]] std::int32_t seats() const { return static_cast<std::int32_t>(lengths.size()); }
};

// The batches of one node. Each has its own period, so a slow chain adds work only for those that it sits with.
class Batches {
 public:
  // What a seat changes, as draws on the node's lanes. Those for kGranted are booked and not reserved.
  struct Change {
    std::vector<Draw> added;
    std::vector<Draw> removed;
  };

  // With a sign of -1, an equal seat must have been taken.
  void take(const TakenSeat& taken, std::int32_t sign, Change& change);

  // They repeat after so many slots, the least common multiple of the periods that were seated here.
  [[nodiscard]] std::int32_t slots() const { return slots_; }
  // By program, first slot and lengths. Valid until the next change.
  [[nodiscard]] std::span<const Batch> all() const { return batches_; }
  // Null if nobody sits there. The slot may be of any repeat.
  [[nodiscard]] const Batch* find(ProgramKey program, std::int64_t first, std::span<const std::int32_t> lengths) const;

 private:
  [[nodiscard]] std::size_t place_of(ProgramKey program, std::int32_t first,
                                     std::span<const std::int32_t> lengths) const;
  void note_period(std::int32_t period);
  // Gives all batches that the seat meets one period, a multiple of its own, and returns that.
  std::int32_t make_room_for(const TakenSeat& taken, Change& change);
  void insert(std::vector<Batch> batches);
  void take_in(Batch& batch, const TakenSeat& taken, std::int32_t sign, Change& change);
  void list(NodeIndex node, const Batch& batch, PartIndex part, std::pair<std::int32_t, std::int32_t> frames,
            std::vector<Draw>& draws) const;
  void list_reserve(NodeIndex node, const Batch& batch, std::vector<Draw>& draws) const;

  std::int32_t slots_ = 0;
  std::int64_t lane_slots_ = 0;
  absl::InlinedVector<std::int32_t, 4> periods_;  // that batches have had
  std::vector<Batch> batches_;                    // no two of one program and lengths ever start in the same slot
};

}  // namespace frozen
