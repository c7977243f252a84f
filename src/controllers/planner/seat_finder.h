#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "planner/cost_model.h"

namespace hollowmere::planner {

// How a stage that states batch times is to run on a node: in an open batch, as the first of a new one, or alone.
struct SeatOffer {
  Seating seating;
  std::int32_t length = 0;  // of its run
  std::int32_t time = 0;    // that it adds to the way, with the wait for its batch
  float cost = 0;
  float score = kUnusable;  // of a whole route that takes it

  // Makes a job into this seat, which has one chance.
  void apply_to(Leg& leg) const;
};

// Weighs those three ways for the router, in the cost model's units. Joining costs the least lane time, but fixes the
// start; a larger batch costs less for each frame, but takes more of the deadline and a longer gap.
class SeatFinder {
 public:
  // All must outlive this.
  SeatFinder(const Topology& topology, Bookings& bookings, CostModel& costs, Effort& effort)
      : topology_(topology), bookings_(bookings), costs_(costs), effort_(effort) {}

  // The cost model's layer must be open, and take a seat.
  void open_layer(const Spec& spec, std::size_t layer);
  // For a way that has `arrived` at a node of the district, and has `distance` to go after the job.
  void open_district(std::uint32_t district, TransitId after, const PathCost& arrived, float distance);

  // No offer in the district has a lower score.
  [[nodiscard]] float least_score();
  // The best one, if its score is below `to_beat`. `own` is as in CostModel::node_cost.
  [[nodiscard]] SeatOffer offer_on(NodeIndex node, float to_beat, std::span<const std::int32_t> own = {});

 private:
  // A new batch of one size, in the open district.
  struct Opening {
    SeatOffer offer;  // before the node's own cost
    Job job;          // priced for one of the frames that are likely to share it
    float least_score = kUnusable;
  };

  using Starts = absl::InlinedVector<std::pair<std::int32_t, const Batch*>, 16>;

  // The chain's frames repeat after so many slots.
  [[nodiscard]] std::int64_t pattern() const { return spec_->rate ? spec_->rate.slots : period_; }
  void list_openings();
  [[nodiscard]] float slots_for_a_frame(std::int32_t seats) const;
  // Of what a frame that takes so many slots takes beyond the least.
  [[nodiscard]] float cost_of_waste(float slots) const;
  [[nodiscard]] float score_of(std::int32_t time);
  [[nodiscard]] std::int32_t time_in_batch(std::int32_t length, std::optional<std::int32_t> start) const;
  [[nodiscard]] SeatOffer best_seat_on(NodeIndex node, float to_beat);
  [[nodiscard]] std::int32_t start_of(std::int32_t first) const;
  [[nodiscard]] Starts starts_among(const Batches& batches) const;
  [[nodiscard]] std::optional<float> cost_of_seat(NodeIndex node, const Batches& batches, const Batch& batch,
                                                  std::int32_t start);
  [[nodiscard]] bool has_lanes(NodeIndex node, std::int64_t first, std::int32_t in_period, const Run& run) const;
  void read_limits(NodeIndex node);

  const Topology& topology_;
  Bookings& bookings_;
  CostModel& costs_;
  Effort& effort_;

  const Spec* spec_ = nullptr;
  std::size_t layer_ = 0;
  ProgramKey program_ = 0;
  std::int32_t period_ = 0;
  float waste_price_ = 0;
  float likely_frames_ = 0;  // that a new batch will get, if it has the seats

  absl::flat_hash_map<std::uint32_t, absl::InlinedVector<float, 8>> least_costs_;  // by district, of each size
  std::optional<NodeIndex> kind_;                                                  // the node for which the lengths are
  std::vector<std::int32_t> lengths_;
  std::uint32_t district_ = 0;
  Job alone_;
  float least_slots_ = 0;  // for a frame, in a batch of the best size
  TransitId after_ = 0;
  PathCost arrived_;
  float distance_ = 0;
  absl::InlinedVector<Opening, 8> openings_;

  // Of the node that is being looked at, for each slot of the period; empty if there is nothing to say.
  std::span<const std::int32_t> lent_;
  std::span<const std::int32_t> calls_;  // over the hyperperiod
  std::int32_t processes_ = 0;
};

}  // namespace hollowmere::planner
