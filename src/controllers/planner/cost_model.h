#pragma once

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "model/spec.h"
#include "planner/bookings.h"
#include "planner/marks.h"
#include "planner/node_kinds.h"
#include "planner/route.h"

namespace hollowmere::planner {

enum class Aim : std::uint8_t {
  cheap,  // the least cost, counting the ladder that the deadline will need
  quick,  // the least time, on nodes with room to spare
  any,    // the least cost, whatever the time
};

inline constexpr float kUnusable = std::numeric_limits<float>::infinity();

// What a way has cost so far.
struct PathCost {
  float links = 0;   // the cost of one chance on each
  float rest = 0;    // all other cost
  float fixed = 0;   // slots without jitter
  float spread = 0;  // slots that a guard on every hop adds
  float widest = 0;  // the longest of those guards
  float lost = 0;    // slots that jitter takes even with the richest ladder, on each hop
  float worst = 0;   // and what it takes besides on the worst one
};

// A stage on the nodes of one district.
struct Job {
  std::int32_t slots = 0;  // zero if they may not run it
  float price = 0;         // of each slot

  [[nodiscard]] float cost() const { return price * static_cast<float>(slots); }
};

// What links and nodes cost one chain. A layer is the way of one of its messages, and the stage that this goes to.
class CostModel {
 public:
  using Arc = Topology::Arc;

  // All must outlive this.
  CostModel(const Topology& topology, Bookings& bookings, const Marks& marks, Effort& effort);

  // The bookings' focus must be the spec's period.
  void open(const Spec& spec, SearchFilter filter, Aim aim);
  void open_layer(std::size_t layer);
  [[nodiscard]] const SearchFilter& filter() const { return filter_; }
  [[nodiscard]] Aim aim() const { return aim_; }
  // Until the next open(), ways that are much too slow for the deadline are of no use.
  void set_horizon();
  [[nodiscard]] bool reached_horizon() const { return reached_horizon_; }

  // Makes a resource dearer, and slower by the time that a message had to wait there.
  void strike(ResourceIndex resource, Slots wait);
  // Keeps all stages and messages off a resource, except those that have no other choice.
  void penalize(ResourceIndex resource);
  // Makes every batch seem longer, after a route with one has turned out to be too slow.
  void hurry(std::int32_t slots) { haste_ += slots; }
  [[nodiscard]] std::int32_t haste() const { return haste_; }
  void forget_strikes() {
    strikes_.clear();
    haste_ = 0;
  }

  [[nodiscard]] bool barred(PartIndex part) const { return (marks_[part] & filter_.barred) != 0; }
  [[nodiscard]] bool any_closed() const { return marks_.any_closed(); }
  [[nodiscard]] Job job_in(std::uint32_t district);
  [[nodiscard]] std::int64_t work_on(ResourceIndex resource, std::size_t layer) const;
  // On the quickest kind of node.
  [[nodiscard]] std::int64_t least_job(std::size_t layer) const;
  // The bytes that would be left in one period.
  [[nodiscard]] float spare(const Arc& arc) const {
    return room(arc) - (has_jumbo_frames_ && plant_.is_paced(arc.resource) ? static_cast<float>(paced_bytes_) : bytes_);
  }
  // What this layer's message takes on the wire in a segment between agents.
  [[nodiscard]] std::int64_t paced_bytes() const { return paced_bytes_; }

  // A cost is kUnusable if there is no room. `own` has the jobs of the chain's earlier stages on the node.
  [[nodiscard]] float link_cost(const Arc& arc) const;
  [[nodiscard]] float node_cost(NodeIndex node, std::uint32_t number, const Job& job,
                                std::span<const std::int32_t> own = {});
  // The part of that which does not depend on the node's gaps, for a job that costs so much by itself.
  [[nodiscard]] float node_fee(NodeIndex node, float job_cost) const;
  // How many such jobs the node has room for.
  [[nodiscard]] std::int64_t places_on(NodeIndex node, const Job& job);
  // No node of the district costs less. It is kUnusable if the job may not run there, or no node has a gap for it.
  [[nodiscard]] float least_node_cost(std::uint32_t district, const Job& job);
  // Whether the node can load the programs of all these layers' stages together.
  [[nodiscard]] bool has_memory(NodeIndex node, std::span<const std::size_t> layers) const;
  [[nodiscard]] bool needs_memory() const { return stage_->memory_mb > 0; }
  // Whether this layer's stage may have a seat in a batch, and whether it may find one in a batch that is there.
  [[nodiscard]] bool takes_seat() const { return takes_seat_; }
  [[nodiscard]] bool may_join_a_batch() const {
    return takes_seat_ && (bookings_.borrowing() != nullptr || bookings_.open_batches().any(program_));
  }
  // The slots that a way is likely to take with the richest ladder.
  [[nodiscard]] float least_time(const PathCost& path) const {
    return path.fixed + path.spread - 0.9F * savable_ * (path.spread - path.widest);
  }
  [[nodiscard]] float least_link_cost() const { return hop_cost_; }

  // These fail if a transit's jitter can never be proven.
  [[nodiscard]] bool add_transit(PathCost& path, TransitId id) {
    const Allowance& allowance = allowances_[id];
    if (allowance.risk != spec_->max_miss) find_allowance(id);
    path.fixed += allowance.least;
    path.spread += allowance.spread;
    path.widest = std::max(path.widest, allowance.spread);
    const float lost = savable_ > 0 ? allowance.usual : allowance.guard;
    path.lost += lost;
    path.worst = std::max(path.worst, allowance.guard - lost);
    return allowance.spread >= 0;
  }
  [[nodiscard]] bool add_link(PathCost& path, const Arc& arc, float cost);
  [[nodiscard]] bool add_job(PathCost& path, const Job& job, TransitId after, float cost);

  // The expected cost of a whole route that has `distance` still to go, before and after this layer's job. It is
  // kUnusable if the deadline is far from reaching, and the search is to stay within that horizon.
  [[nodiscard]] float score_before_job(const PathCost& path, float distance) {
    return score(path, distance, least_job_ + later_jobs_) + likely_job_cost_;
  }
  [[nodiscard]] float score_after_job(const PathCost& path, float distance) {
    return score(path, distance, later_jobs_);
  }

  [[nodiscard]] Leg leg(ResourceIndex resource, NodeIndex to, std::size_t layer);

 private:
  struct Allowance {
    double risk = -1;  // for which it was worked out
    float least = 0;
    float spread = 0;  // below zero if the transit can never be proven
    float usual = 0;
    float guard = 0;  // that it needs if it has all the risk to itself
  };
  struct Strike {
    float count = 0;
    float wait = 0;
    float fee = 0;
  };

  [[nodiscard]] float room(const Arc& arc) const;
  [[nodiscard]] float misfit(NodeIndex node, const Gaps& gaps, std::int32_t home_period, std::int32_t job) const;
  [[nodiscard]] float least_for_a_frame() const;
  [[nodiscard]] float load_cost(NodeIndex node) const;
  [[nodiscard]] Strike strike_on(ResourceIndex resource) const {
    return strikes_.empty() ? Strike{} : find_strike(resource);
  }
  [[nodiscard]] Strike find_strike(ResourceIndex resource) const;
  void find_allowance(TransitId id);
  [[nodiscard]] float score(const PathCost& path, float distance, float jobs);

  const Topology& topology_;
  const Plant& plant_;
  Bookings& bookings_;
  const Marks& marks_;
  Effort& effort_;
  NodeKinds kinds_;
  std::vector<Allowance> allowances_;  // by transit
  absl::flat_hash_map<ResourceIndex, Strike> strikes_;
  std::int32_t haste_ = 0;

  const Spec* spec_ = nullptr;
  SearchFilter filter_;
  Aim aim_ = Aim::cheap;
  std::int32_t period_ = 0;
  float deadline_ = 0;
  float horizon_ = kUnusable;
  bool reached_horizon_ = false;
  float savable_ = 0;  // the share of the guards that ladders can save
  float typical_bytes_ = 1;

  const Stage* stage_ = nullptr;  // null on the way to the sink
  bool takes_seat_ = false;
  ProgramKey program_ = 0;
  std::vector<NodeIndex> allowed_;
  std::int64_t exact_bytes_ = 0;
  std::int64_t paced_bytes_ = 0;
  bool has_jumbo_frames_ = false;  // which make those fewer
  float bytes_ = 0;
  float byte_share_ = 0;
  float hop_cost_ = 0;
  float distance_cost_ = 0;
  float least_job_ = 0;
  float slot_share_ = 0;
  float likely_job_cost_ = 0;
  float later_jobs_ = 0;
};

}  // namespace hollowmere::planner
