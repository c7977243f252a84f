#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "model/occupancy.h"
#include "planner/batch_lengths.h"
#include "planner/borrowing.h"
#include "planner/gaps.h"
#include "planner/link_table.h"
#include "planner/open_batches.h"
#include "planner/topology.h"

namespace hollowmere::planner {

// What is booked, and what that makes each resource cost. A price is for one typical chain's demand, so that the prices
// of links and lanes can be added up.
class Bookings {
 public:
  // One direction of a link.
  struct Traffic {
    float price = 0;
    float idle = 0;  // bytes, in an average slot
  };

  // An edge node, as a new job with the period in focus finds it.
  struct Vacancy {
    std::uint32_t version = 0;
    std::int32_t longest = 0;  // of the gaps
    std::int32_t total = 0;
    std::int32_t home_period = 0;  // whose jobs take most of it; zero if it is empty
    // For a grant: it holds reserve, which is the more useful the more of it lies together. For a fallback: it has
    // none.
    bool is_last_choice = false;
    Gaps gaps;
  };

  // The topology must outlive this, and have the plant of what is booked.
  Bookings(const Topology& topology, Occupancy booked);
  [[nodiscard]] Occupancy take_occupancy() && { return std::move(occupancy_); }

  // After the topology has been replaced by that of a plant which only adds, and has the same districts.
  void extend_plant(const PlantPtr& plant);

  bool book(const GrantPtr& grant);
  void release(const Grant& grant);
  // After put_off(), grants may be booked and released, but book() does not check the ports, and nothing may be read
  // until settle(). The ports' levels then move once for all those changes.
  void put_off();
  void settle();

  void set_attached(AttachedProgramsPtr programs);
  [[nodiscard]] const AttachedPrograms& attached() const { return *attached_; }
  [[nodiscard]] const AttachedProgramsPtr& shared_attached() const { return attached_; }

  // Sets the period to which everything below refers, and whether the lanes that open batches need to fill up are free.
  void focus(const Spec& spec, bool spares_batches = false);
  // Until this is called with null, everything below counts the borrowed room as free, and nothing may be booked.
  void lend(const Borrowing* borrowing);
  [[nodiscard]] const Borrowing* borrowing() const { return borrowing_; }

  // What is borrowed in each slot of the period. Valid until the next call.
  [[nodiscard]] std::span<const std::int32_t> lent(ResourceIndex resource) const;
  // As Occupancy::calls. The chain's own count too, unless their slots are being borrowed. Valid until the next call.
  [[nodiscard]] std::span<const std::int32_t> calls(NodeIndex node, ProgramKey program, const Spec& spec) const;
  // What a new grant can take in each slot of the period, in every repeat of it.
  void read_free(ResourceIndex resource, std::span<std::int32_t> free, Effort& effort) const;
  // Lowers a node's free lanes to the processes that are idle for a stage of an attached chain.
  void limit_to_processes(const Spec& spec, std::size_t stage, NodeIndex node, std::span<std::int32_t> free,
                          Effort& effort) const;
  // The most slots in a row that such a stage can then have.
  [[nodiscard]] std::int32_t longest_call(const Spec& spec, std::size_t stage, NodeIndex node, Effort& effort) const;
  // Starts fetching that from memory.
  void prefetch(ResourceIndex resource) const;
  void prefetch(std::span<const Grant* const> grants) const;
  // By Topology::number_of.
  [[nodiscard]] const Traffic& traffic(std::uint32_t number) const { return traffic_[number]; }
  // An upper bound on a link's free bytes in one period.
  [[nodiscard]] float idle_bytes(ResourceIndex resource, std::uint32_t number) const {
    const float idle = traffic_[number].idle * static_cast<float>(period_);
    return borrowing_ == nullptr ? idle : idle + static_cast<float>(borrowing_->most(resource, period_));
  }
  // Over the hyperperiod: a resource's reserve, and what neither grants nor the reserve take.
  [[nodiscard]] std::int64_t reserved(ResourceIndex resource) const { return meters_[resource].reserved; }
  [[nodiscard]] std::int64_t unbooked(ResourceIndex resource) const {
    return std::int64_t{meters_[resource].capacity} * slots_ - meters_[resource].load;
  }
  // Valid until the next call. Worked out again only if the node has changed since it was last asked for.
  const Vacancy& vacancy(NodeIndex edge) { return vacancy(edge, topology_.number_of(node_resource(edge))); }
  const Vacancy& vacancy(NodeIndex edge, std::uint32_t number) {
    if (borrowing_ != nullptr) return borrowed_vacancy(edge);
    if (lanes_->nodes[number].version != versions_[number]) survey(edge, lanes_->nodes[number]);
    return lanes_->nodes[number];
  }
  // The lengths of the gaps on its nodes, each once, from the longest down. Nothing while room is borrowed.
  std::optional<std::span<const std::int32_t>> gap_lengths(std::uint32_t district) {
    if (borrowing_ != nullptr) return std::nullopt;
    if (lanes_->districts[district].version != districts_[district].version) survey_district(district);
    return lanes_->districts[district].lengths;
  }
  // Whether a link's free bytes lie so that they can take a message's frames, in whatever order.
  bool has_frames(ResourceIndex resource, std::uint32_t number, std::int64_t bytes);
  // On the nodes of a district. Valid until the next change.
  [[nodiscard]] const GapWaste& waste_in(std::uint32_t district) const {
    return open_batches_.has_seats() ? waste_among_batches(district) : surveys_->job_lengths.waste();
  }
  [[nodiscard]] const GapWaste& waste_on(NodeIndex edge) const {
    return waste_in(open_batches_.has_seats() ? topology_.district_of(edge) : 0);
  }
  [[nodiscard]] const Occupancy& occupancy() const { return occupancy_; }
  // For trials, which leave them as they are.
  [[nodiscard]] Levels& levels() { return occupancy_.levels(); }
  [[nodiscard]] const OpenBatches& open_batches() const { return open_batches_; }
  // Batches that are being emptied, and so take nobody.
  [[nodiscard]] std::vector<BatchPlace>& closing() { return closing_; }
  // Whether some of the node's free lanes may be those that an open batch needs.
  [[nodiscard]] bool may_block_a_batch(NodeIndex edge) const {
    return !spares_batches_ && occupancy_.batches(edge) != nullptr;
  }
  [[nodiscard]] const LoadedPrograms& programs() const { return occupancy_.programs(); }
  [[nodiscard]] std::span<const GrantPtr> booked_for(ChainKey chain) const { return occupancy_.booked_for(chain); }
  [[nodiscard]] bool is_overbooked(ResourceIndex resource) const { return occupancy_.is_overbooked(resource); }
  // The period whose jobs take most of the edge node, in slots. Zero if it is empty.
  [[nodiscard]] std::int32_t home_period(NodeIndex edge) const;
  [[nodiscard]] std::int32_t empty_nodes(std::uint32_t district) const { return districts_[district].empty_nodes; }
  [[nodiscard]] float district_price(std::uint32_t district) const { return districts_[district].price; }

  // The price that the average booked byte pays, and that of compute if it were booked evenly.
  [[nodiscard]] float link_pressure() const;
  [[nodiscard]] float job_pressure() const;
  // In the whole plant, over the hyperperiod, with the reserve.
  [[nodiscard]] std::int64_t lane_slots_booked() const { return node_load_; }
  [[nodiscard]] float share_of_lanes() const;
  // The bytes or lane slots that a typical chain takes in one period, counting in a new one's.
  [[nodiscard]] float typical_bytes(std::int64_t own) const { return typical(frames_, own); }
  [[nodiscard]] float typical_job(std::int64_t own) const { return typical(jobs_, own); }
  // How many grants have each period.
  [[nodiscard]] const std::map<std::int32_t, std::int64_t>& periods() const { return periods_; }
  // Chains with the plant's default period are expected even before the first has come.
  [[nodiscard]] std::int32_t shortest_period() const {
    return periods_.empty() ? cycle_ : std::min(cycle_, periods_.begin()->first);
  }

 private:
  // Loads are over the hyperperiod.
  struct Meter {
    std::int64_t load = 0;
    std::int64_t reserved = 0;  // part of the load
    std::int32_t capacity = 0;  // the plant's and the topology's, kept here to save two cache misses
    std::uint32_t number = 0;
  };
  struct Edge {
    std::uint32_t district = 0;
    std::int64_t in_batches = 0;                                          // part of the load
    absl::InlinedVector<std::pair<std::int32_t, std::int64_t>, 1> loads;  // by period
  };
  struct District {
    std::int64_t load = 0;
    std::int64_t captive = 0;  // the part of it whose deadlines needed a ladder
    double capacity = 0;
    std::int32_t empty_nodes = 0;
    float price = 0;
    std::uint32_t version = 1;
  };
  struct DistrictSurvey {
    std::uint32_t version = 0;
    std::vector<std::int32_t> lengths;
  };
  struct LinkSurvey {
    std::uint32_t version = 0;
    FrameRoom room;
  };
  struct LaneSurveys {
    std::vector<Vacancy> nodes;
    std::vector<DistrictSurvey> districts;
  };
  // What has been worked out for one period. Each part holds while its version is the resource's.
  struct Surveys {
    JobLengths job_lengths;
    absl::flat_hash_map<NodeIndex, BatchLengths> batch_lengths;  // by Topology::sample_of
    LaneSurveys lanes;
    LaneSurveys lanes_beside_batches;
    absl::flat_hash_map<std::uint32_t, LinkSurvey> links;  // only those that are nearly full
  };
  // One search asks for these many times. They hold until anything is booked, lent or brought into focus.
  struct Answers {
    using Caller = std::tuple<NodeIndex, ProgramKey, ChainKey>;
    absl::flat_hash_map<ResourceIndex, absl::InlinedVector<std::int32_t, 40>> lent;
    absl::flat_hash_map<NodeIndex, Vacancy> vacancies;  // with what is lent
    absl::flat_hash_map<Caller, std::vector<std::int32_t>> calls;
    absl::flat_hash_map<Caller, std::pair<std::int32_t, std::int64_t>> longest_calls;  // with their effort
  };
  struct Mean {
    std::int64_t sum = 0;
    std::int64_t count = 0;
  };

  void number_links(const Plant& plant);
  void forget_answers();
  void meter_ports();
  Surveys& surveys_for(std::int32_t period, const Rate& rate);
  void fold_free(std::span<const std::int32_t> row, std::int32_t capacity, std::span<std::int32_t> free) const;
  void count(const Grant& grant, std::int32_t sign);
  void count_batch_lengths(const Grant& grant, Surveys& surveys, std::int32_t sign) const;
  [[nodiscard]] const GapWaste& waste_among_batches(std::uint32_t district) const;
  void meter(std::span<const GrantPtr> chain, std::int32_t sign);
  void meter(std::span<const Hop> hops, std::int32_t period_us, std::int32_t sign, bool captive);
  void meter_reserve(const Grant& grant);
  void meter_seats(const Grant& grant, std::int32_t sign);
  void meter_lanes(ResourceIndex resource, std::int64_t load);
  void note_kind(ResourceIndex resource, std::int64_t load, std::int32_t period, bool captive);
  void meter_link(ResourceIndex resource, std::int64_t load);
  void meter_node(ResourceIndex resource, std::int64_t load, std::int32_t period, bool captive);
  void survey(NodeIndex edge, Vacancy& vacancy);
  const Vacancy& borrowed_vacancy(NodeIndex edge);
  void survey_district(std::uint32_t district);
  [[nodiscard]] float typical(const Mean& mean, std::int64_t own) const;

  const Topology& topology_;
  Occupancy occupancy_;
  OpenBatches open_batches_;
  std::vector<BatchPlace> closing_;
  AttachedProgramsPtr attached_ = std::make_shared<const AttachedPrograms>(AttachedPrograms{.assumed = true});
  std::int32_t slots_;
  std::int32_t cycle_;
  std::vector<Traffic> traffic_;
  std::vector<std::uint32_t> link_versions_;
  std::vector<Meter> meters_;  // by resource
  bool is_put_off_ = false;
  std::vector<ResourceIndex> unmetered_ports_;
  std::vector<Edge> edges_;
  std::vector<std::uint32_t> versions_;
  std::vector<District> districts_;

  std::int64_t link_load_ = 0;
  // Each link's load times its price, in whole units so that the sum does not depend on the order of the changes.
  std::uint64_t link_value_ = 0;
  double lane_slots_ = 0;
  std::int64_t node_load_ = 0;
  Mean frames_;
  Mean jobs_;
  std::map<std::int32_t, std::int64_t> periods_;  // how many grants have each

  std::int32_t period_ = 0;
  Rate rate_;
  std::map<std::pair<std::int32_t, std::int32_t>, Surveys> surveys_by_period_;  // by slots and instances
  Surveys* surveys_ = nullptr;
  bool spares_batches_ = false;
  LaneSurveys* lanes_ = nullptr;
  std::vector<std::int32_t> scratch_;
  mutable std::vector<std::int32_t> pattern_;
  mutable std::vector<std::int32_t> filled_;
  const Borrowing* borrowing_ = nullptr;
  mutable Answers answers_;
};

// For as long as it lives, searches see the borrowed room as free.
class Lent {
 public:
  Lent(Bookings& bookings, const Borrowing& borrowing) : bookings_(bookings) { bookings_.lend(&borrowing); }
  ~Lent() { bookings_.lend(nullptr); }
  Lent(const Lent&) = delete;
  Lent& operator=(const Lent&) = delete;

 private:
  Bookings& bookings_;
};

}  // namespace hollowmere::planner
