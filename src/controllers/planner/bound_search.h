#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <tuple>
#include <vector>

#include "model/segment.h"
#include "planner/cost_model.h"
#include "planner/hop_counts.h"
#include "planner/way_guide.h"

namespace hollowmere::planner {

// Finds the route with the least provable deadline, if every hop that has room at all could serve the message in every
// slot. No grant can do better, so this is what entitles a refusal to say "impossible". It is exact where the router
// estimates: it carries the whole distribution of the delay, and drops a way only if another is earlier at every risk.
class BoundSearch {
 public:
  enum View : std::uint8_t {
    exact,
    hopeful,  // a rougher bound for much less work: each transit is the mildest of its kind
    apart,    // stages that follow each other get different nodes
  };
  enum Outcome : std::uint8_t { found, none, out_of_work };

  // All must outlive this.
  BoundSearch(const Topology& topology, CostModel& costs, const Marks& marks, Effort& effort);

  // Looks for the quickest route among those that take at most `limit`. The cost model must be open for the spec.
  // With hosted devices, the route is that between their hosts.
  Outcome find(const Spec& spec, std::span<const Stretch> stretches, View view, Slots limit, Route& route);

 private:
  using Arc = Topology::Arc;
  using ShapeIndex = std::uint32_t;
  using LabelIndex = std::uint32_t;

  // The risk of being later than `start` + t. It is 1 before the start, and its last value holds for ever.
  struct Shape {
    Slots start = 0;
    std::vector<double> risks;
    Slots safe = 0;         // the first time at which the risk is allowed, or kForever
    std::uint64_t key = 0;  // the sum of a hash for each transit so far, since their order makes no difference
  };
  struct Label {
    Slots service;  // of all hops so far
    ShapeIndex shape;
    LabelIndex parent;
    ResourceIndex resource;
    NodeIndex node;
    // Within a segment, whose links all send at once: the part of `service` that the slowest of them takes, and how
    // much of its last slot the links' own times have not yet used.
    Slots sending = 0;
    Micros unused_us = 0;
  };
  using Entry = std::pair<Slots, LabelIndex>;

  // The ways that no other beats, to each node in one layer.
  struct Layer {
    std::vector<Entry> heap;
    absl::flat_hash_map<NodeIndex, absl::InlinedVector<LabelIndex, 2>> kept;
  };

  void search_layer();
  bool is_out_of_reach(const Label& label);
  void expand(LabelIndex index);
  [[nodiscard]] bool may_take(LabelIndex from, const Arc& arc) const;
  bool may_host(NodeIndex node);
  [[nodiscard]] NodeIndex last_host(LabelIndex index) const;
  void run_stage(LabelIndex from);
  void reach_sink(LabelIndex from);
  void arrive(const Label& label);
  Label after_link(LabelIndex from, const Arc& arc, bool to_sink);
  void add_paced_link(Label& label, ResourceIndex link, std::int64_t bytes) const;
  void queue(const Label& label, Layer& layer);
  [[nodiscard]] bool no_later(const Label& one, const Label& other);
  ShapeIndex extended(ShapeIndex shape, TransitId id, bool to_sink);
  Slots reach_of(const Shape& shape, const Transit& transit);
  Shape convolved(const Shape& shape, const Transit& transit);
  Shape with_guards(const Shape& shape, const Transit& transit);

  const Topology& topology_;
  CostModel& costs_;
  Effort& effort_;
  HopCounts hop_counts_;
  WayGuide ways_;

  const Spec* spec_ = nullptr;
  NodeIndex target_ = 0;  // the sink, or its host
  double risk_ = 0;
  double negligible_ = 0;
  bool independent_ = false;
  View view_ = exact;
  std::size_t layer_ = 0;
  Slots least_ = 0;          // a route must take less than this to be of interest
  Slots still_to_come_ = 0;  // at least, for the jobs from this layer on
  LabelIndex best_ = 0;
  std::vector<Shape> shapes_;
  absl::flat_hash_map<std::uint64_t, ShapeIndex> extensions_;  // by key
  absl::flat_hash_map<std::tuple<ShapeIndex, ShapeIndex, Slots>, bool> comparisons_;
  std::vector<Label> labels_;
  Layer this_layer_;
  Layer next_layer_;
};

}  // namespace hollowmere::planner
