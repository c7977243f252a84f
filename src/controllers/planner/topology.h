#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <span>
#include <vector>

#include "planner/distance_tables.h"
#include "planner/effort.h"
#include "planner/transit.h"

namespace hollowmere::planner {

using TransitId = std::uint32_t;

// What the route search needs to know of a plant, whatever is booked and whatever has failed.
class Topology {
 public:
  // A link, as seen from the node that it leaves.
  struct Arc {
    NodeIndex to;
    std::uint32_t to_number;
    ResourceIndex resource;
    std::uint32_t number;  // see number_of
    std::int32_t capacity;
    TransitId transit;
  };

  // The links from one node to edge nodes that differ only in what is booked on them.
  struct Bay {
    std::uint32_t district;
    TransitId job_transit;
    std::vector<Arc> arcs;
  };

  struct Exits {
    std::vector<Arc> switches;
    // So many of those, from the first, can lead to an edge node, and so many are not spurs.
    std::uint32_t towards_edges = 0;
    std::uint32_t trunks = 0;
    std::vector<Bay> bays;
  };

  // By a switch's number, its time to one device with a guard on every link.
  using Distances = std::span<const std::uint16_t>;
  static constexpr std::uint16_t kNoWay = 0xffff;

  static constexpr std::uint32_t kNoSwitch = ~0U;

  explicit Topology(PlantPtr plant);

  [[nodiscard]] const Plant& plant() const { return *plant_; }
  [[nodiscard]] const PlantPtr& shared_plant() const { return plant_; }
  [[nodiscard]] const Exits& exits(NodeIndex node) const { return exits_[node]; }
  [[nodiscard]] Arc arc(NodeIndex to, ResourceIndex resource) const;

  // Links in each direction are numbered in the order in which searches meet them, and edge nodes and switches each
  // among themselves, so that tables by number are read a cache line at a time.
  [[nodiscard]] std::uint32_t number_of(ResourceIndex resource) const { return resource_numbers_[resource]; }
  [[nodiscard]] std::uint32_t switch_number(NodeIndex node) const { return numbers_[node]; }
  [[nodiscard]] bool is_switch(NodeIndex node) const { return numbers_[node] != kNoSwitch; }
  [[nodiscard]] std::size_t switch_count() const { return neighbours_.size(); }
  [[nodiscard]] std::uint32_t edge_count() const { return edge_count_; }

  [[nodiscard]] std::span<const Transit> transits() const { return transits_; }
  // Cables of different lengths give many transits that differ by less than a slot. Each such kind has a mildest and a
  // harshest, which can stand in for the others where a bound is enough.
  [[nodiscard]] TransitId mildest_like(TransitId id) const { return kinds_[kind_of_[id]].mildest; }
  [[nodiscard]] TransitId harshest_like(TransitId id) const { return kinds_[kind_of_[id]].harshest; }

  // No link of the plant is quicker than this, at any risk.
  [[nodiscard]] TransitId mildest_link() const { return mildest_link_; }
  [[nodiscard]] TransitId transit_after(ResourceIndex resource) const { return transit_after_[resource]; }

  // A district is a few dozen edge nodes that lie close together and have the same labels. Compute is priced by
  // district, so that single nodes can be filled to the brim while every neighbourhood keeps room.
  [[nodiscard]] std::uint32_t district_of(NodeIndex edge) const { return districts_[edge]; }
  [[nodiscard]] std::size_t district_count() const { return samples_.size(); }
  [[nodiscard]] std::span<const NodeIndex> members_of(std::uint32_t district) const { return members_[district]; }
  [[nodiscard]] bool has_districts_of(const Topology& other) const {
    return edge_count_ == other.edge_count_ && members_ == other.members_;
  }
  // An edge node with the district's labels. Districts with the same labels have the same one.
  [[nodiscard]] NodeIndex sample_of(std::uint32_t district) const { return samples_[district]; }

  // A pocket is a group of switches without edge nodes that hangs on one other switch, such as a ring of cells. This
  // gives that switch, for the innermost pocket, or kNoSwitch.
  [[nodiscard]] NodeIndex entrance_of(NodeIndex node) const { return entrances_[node]; }
  // Links and switches that every way between this node and any other edge node passes, from the node outwards.
  // There may be more.
  [[nodiscard]] absl::InlinedVector<PartIndex, 8> gates_of(NodeIndex node) const;

  // Valid until the next call. Worked out when first asked for, and shared by the devices behind the same links.
  Distances distances_to(NodeIndex device);
  // The same measure, from a switch to the nearest edge node.
  [[nodiscard]] Distances distances_to_edges() const { return to_edges_; }
  // The distance that an average link adds, and the share of that which is its guard.
  [[nodiscard]] float link_distance() const { return link_distance_; }
  [[nodiscard]] float guard_share() const { return guard_share_; }
  // The same for the links of edge nodes. Most links are devices', which may be far slower.
  [[nodiscard]] float edge_link_distance() const { return edge_link_distance_; }
  // The least share of any link's distance that is lost whatever its ladder.
  [[nodiscard]] float unavoidable_share() const { return unavoidable_share_; }

 private:
  struct Kind {
    TransitId mildest;
    TransitId harshest;
  };
  // A switch's number and a distance.
  using Reach = std::pair<std::uint32_t, std::uint32_t>;

  void find_transits();
  void find_kinds();
  void find_districts();
  void find_exits();
  void number_resources();
  void find_approaches();
  void sort_exits();
  [[nodiscard]] std::vector<NodeIndex> find_pockets() const;
  [[nodiscard]] bool is_spur(NodeIndex node) const;
  [[nodiscard]] std::vector<Reach> approach_to(NodeIndex node) const;
  [[nodiscard]] std::vector<std::uint16_t> spread(const std::vector<Reach>& starts) const;

  PlantPtr plant_;
  std::vector<Transit> transits_;
  TransitId mildest_link_ = 0;
  std::vector<Kind> kinds_;
  std::vector<std::uint32_t> kind_of_;
  std::vector<std::uint32_t> transit_distances_;
  std::vector<TransitId> transit_after_;  // by resource
  std::vector<Exits> exits_;
  std::vector<NodeIndex> entrances_;
  std::vector<std::uint32_t> districts_;
  std::vector<std::vector<NodeIndex>> members_;  // by district
  std::vector<NodeIndex> samples_;               // by district
  std::vector<std::uint32_t> resource_numbers_;
  std::uint32_t edge_count_ = 0;
  float link_distance_ = 1;
  float edge_link_distance_ = 1;
  float guard_share_ = 0;
  float unavoidable_share_ = 1;

  std::vector<std::uint32_t> numbers_;          // by node: switches are numbered among themselves
  std::vector<std::vector<Reach>> neighbours_;  // by switch number
  std::vector<std::uint16_t> to_edges_;
  std::vector<std::uint32_t> approach_of_;  // by device
  std::shared_ptr<DistanceTables> to_approach_ = DistanceTables::of(*plant_);
  std::uint32_t last_approach_ = 0;  // of the table that was last asked for
  DistanceTables::Table last_table_;
};

}  // namespace hollowmere::planner
