#pragma once

#include <absl/container/node_hash_map.h>
#include <string>
#include <vector>

#include "model/spec.h"
#include "planner/ladder.h"
#include "planner/route.h"

namespace hollowmere::planner {

// Finds the cheapest ladder for a route that loses no more than a given time. It sorts the ways to enrich a ladder by
// the time that they are expected to gain for their cost, and takes the shortest start of that list which does.
class LadderOptimizer {
 public:
  // Both must outlive this.
  LadderOptimizer(const Topology& topology, Effort& effort);

  // Call this before each request. Ladders that are known from earlier ones then count as work again.
  void begin_request();
  // The route must stay as it is until the next call. Without `exact`, similar routes share their ladders, which
  // can cost up to a slot on each hop.
  void open(const Spec& spec, const Route& route, bool exact);
  // Of each spec's max_miss, from now on.
  void set_risk_share(double share) { risk_share_ = share; }
  // Takes in a change to what the route's hops have room for.
  void reconsider();
  // The shortest ladder if none is short enough. Valid until the next call of open().
  const Ladder& cheapest_within(Slots span);

 private:
  struct Option {
    Richness richness;
    float extra;  // in multiples of the hop's work
    float gain;   // as a share of the hop's spread
  };
  struct Offer {
    float spread = 0;  // the time that a chance in every slot would gain
    std::vector<Option> options;
    std::size_t taken = 0;
    std::size_t next = 0;
    float merit = 0;
  };
  struct Known {
    Ladder ladder;
    std::int64_t effort;    // that it took to build
    std::uint64_t request;  // the last to pay that
  };
  struct Upgrade {
    std::size_t hop;
    Richness richness;
    float gained;  // expected, with all before it
  };

  void list_options(std::size_t hop, float spread);
  void find_next(std::size_t hop);
  void start_upgrades();
  bool add_upgrade();
  std::size_t upgrades_up_to(std::size_t count);
  const Ladder& search_upgrades(std::size_t enough, Slots span, const Ladder& plain);
  const Ladder& after_upgrades(std::size_t count);
  const Ladder& richest();
  const Ladder& look_up();
  [[nodiscard]] Ladder build() const;

  const Topology& topology_;
  Effort& effort_;
  absl::node_hash_map<std::string, Known> known_;
  std::uint64_t request_ = 0;
  std::size_t known_size_ = 0;
  const Ladder none_;

  const Route* route_ = nullptr;
  double risk_share_ = 1;
  double risk_ = 0;
  bool may_enrich_ = false;
  Micros odd_us_ = 0;  // from the deadline to the end of its slot
  std::string key_;
  std::size_t key_start_ = 0;
  std::vector<TransitId> ids_;
  std::vector<Richness> richness_;
  std::vector<float> spreads_;  // by transit
  std::vector<Offer> offers_;
  std::vector<Upgrade> upgrades_;
  bool listed_ = false;
};

}  // namespace hollowmere::planner
