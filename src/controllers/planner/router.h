#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "planner/carry_room.h"
#include "planner/host_choice.h"
#include "planner/port_room.h"
#include "planner/precheck.h"
#include "planner/seat_finder.h"
#include "planner/way_guide.h"

namespace hollowmere::planner {

// Narrows a search that is not thorough. See PlanOptions.
struct Hints {
  const Grant* near = nullptr;
  std::uint32_t shares = 1;
  std::uint32_t share = 0;
  bool takes_one_tree = false;  // it goes on from each switch only by the best way there, whichever trees that is on
};

// Chooses a chain's nodes and links together, by their cost. It searches outward from the source, one layer after
// another, guided by the distance to the sink, so its work follows the neighbourhood and not the size of the plant.
class Router {
 public:
  // All must outlive this.
  Router(Topology& topology, Bookings& bookings, CostModel& costs, const Marks& marks, Effort& effort);

  // Call this before the first search for a spec, and again if what it may use has changed.
  void begin_search() {
    precheck_outcome_.reset();
    carry_.forget_work();
  }
  // Whether a failed search has shown that there is no route, however slow.
  [[nodiscard]] bool has_ruled_out() const { return precheck_outcome_.value_or(false); }
  // The cost model must be open for the spec. A thorough search finds a route whenever each hop by itself has room.
  bool find(const Spec& spec, bool thorough, Route& route, const Hints& hints = {});

  // Every route from or to a hosted device takes its stretch. They hold for all of a request.
  [[nodiscard]] Stretches& stretches() { return stretches_; }
  // Adds them to a route between the hosts. The cost model must be open for the spec.
  void add_stretches(const Spec& spec, Route& route);
  // Whether the cost model's filter bars a stretch of the spec.
  [[nodiscard]] bool lacks_a_stretch(const Spec& spec) const;
  [[nodiscard]] PortRoom& ports() { return ports_; }
  [[nodiscard]] CarryRoom& carry() { return carry_; }

 private:
  using Arc = Topology::Arc;
  using LabelIndex = std::uint32_t;
  using Works = absl::InlinedVector<std::int32_t, kMaxStages + 1>;

  // A way to a node, which ends with `resource`.
  struct Label {
    PathCost path;
    LabelIndex parent;
    ResourceIndex resource;
    NodeIndex node;
    std::uint32_t number = Topology::kNoSwitch;
    std::uint32_t offer = 0;  // of a job with a seat: its place in offers_, counted from 1
    float key = 0;            // at a switch
  };
  struct Entry {
    float key;
    LabelIndex label;
    const Topology::Bay* bay;
    bool detours = false;
    bool operator<(const Entry& other) const { return key > other.key; }
  };
  struct Visit {
    std::uint32_t round = 0;
    float key = 0;
    std::uint32_t passed = 0;    // the last round before which the best way led through here
    std::uint32_t near = 0;      // the last round in which the hints named it
    std::uint32_t left = 0;      // the last round in which a way went on from it
    std::uint32_t expanded = 0;  // the last round in which its bays were queued
  };
  struct Host {
    const Arc* arc = nullptr;
    float link_cost = kUnusable;
    float node_cost = kUnusable;
    const SeatOffer* offer = nullptr;
  };

  void begin_layer(std::size_t layer);
  bool may_gain_by_leaving(NodeIndex node);
  void find_hosts();
  void find_sink();
  [[nodiscard]] NodeIndex last_gate() const;
  bool is_beaten(LabelIndex index);
  void expand(LabelIndex index);
  void reach_switch(LabelIndex from, const Arc& arc);
  bool is_beaten_before_its_queue(LabelIndex from, const Arc& arc, float distance);
  void reach_sink(LabelIndex from);
  float least_score(LabelIndex from, const Topology::Bay& bay);
  void queue_bay(LabelIndex from, const Topology::Bay& bay);
  bool scan_bay(const Entry& entry, std::uint32_t shares);
  bool scan_for_seats(const Entry& entry, std::uint32_t shares);
  bool open_for_seats(LabelIndex from, const Topology::Bay& bay);
  SeatOffer offer_on(LabelIndex from, NodeIndex node, float to_beat);
  void add_host(const Entry& entry, const Host& host);
  void stay_on_node(LabelIndex from);
  void add_job(LabelIndex arrival, std::uint32_t district, TransitId after, const Host& host, float distance);
  void add_seed(const Label& label, float distance);
  void trace(Route& route);

  [[nodiscard]] bool last_layer() const { return layer_ == spec_->stages.size(); }
  [[nodiscard]] bool is_edge(NodeIndex node) const { return topology_.plant().capacity(node_resource(node)) > 0; }
  // Such a search asks only what the cables and the trees allow.
  [[nodiscard]] bool ignores_queues() const { return costs_.aim() == Aim::any && costs_.filter().empty; }
  bool search(Route& route);
  void blame_long_windows();
  bool ruled_out();
  bool is_in_vain(int switches);
  float link_cost(LabelIndex from, const Arc& arc) {
    return has_only_slots_ ? slots_cost(from, arc) : full_cost(from, arc);
  }
  float full_cost(LabelIndex from, const Arc& arc);
  float slots_cost(LabelIndex from, const Arc& arc);
  [[nodiscard]] bool add_link(PathCost& path, LabelIndex from, const Arc& arc, float cost) {
    return has_only_slots_ ? costs_.add_link(path, arc, cost) : add_any_link(path, from, arc, cost);
  }
  [[nodiscard]] bool add_any_link(PathCost& path, LabelIndex from, const Arc& arc, float cost);
  [[nodiscard]] PortRoom::Underway underway_before(LabelIndex from, ResourceIndex link);
  [[nodiscard]] std::optional<CarryRoom::Arrival> arrival_at(LabelIndex index) const;
  float node_cost(LabelIndex from, NodeIndex node, const Job& job);
  // Beside the programs of the stages that the way to a label has put there.
  [[nodiscard]] bool has_memory(LabelIndex index, NodeIndex node) const;
  [[nodiscard]] Works own_use(LabelIndex index, ResourceIndex resource) const;
  [[nodiscard]] float distance_after_host(std::uint32_t before) const;

  Topology& topology_;
  CostModel& costs_;
  Effort& effort_;
  Precheck precheck_;
  SeatFinder seats_;
  const Marks& marks_;
  PortRoom ports_;
  CarryRoom carry_;
  WayGuide ways_;
  Stretches stretches_;
  std::optional<bool> precheck_outcome_;
  std::vector<Visit> visits_;  // by switch number
  std::uint32_t round_ = 0;    // counts the layers of all searches

  const Spec* spec_ = nullptr;
  NodeIndex origin_ = 0;  // the source, or its host
  NodeIndex target_ = 0;  // the sink, or its host
  bool thorough_ = false;
  bool has_only_slots_ = false;  // neither a queue nor an agent's load can stand in the way
  Hints hints_;
  Topology::Distances to_sink_;
  float sink_to_edges_ = 0;
  std::vector<Label> labels_;
  // By label, for those at passive switches from which the search has gone on.
  std::vector<std::optional<PortRoom::Underway>> underway_;
  std::vector<SeatOffer> offers_;
  std::vector<ResourceIndex> clashes_;  // had room for the chain once, but not again
  Micros blocked_window_us_ = kNever;   // the shortest send window of an edge node whose segment a port had no room for

  std::size_t layer_ = 0;
  std::int64_t bytes_ = 0;  // of this layer's message
  float bytes_sent_ = 0;    // in the layers before
  std::vector<Entry> switches_;
  std::vector<Entry> bays_;
  std::size_t in_sight_ = 0;
  std::vector<LabelIndex> starts_;
  std::vector<LabelIndex> seeds_;  // the next layer's starts, or the ways to the sink
  LabelIndex best_seed_ = 0;
  float best_key_ = 0;
};

}  // namespace hollowmere::planner
