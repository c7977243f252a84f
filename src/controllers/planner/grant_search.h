#pragma once

#include <optional>

#include "planner/bound_search.h"
#include "planner/haste.h"
#include "planner/ladder_optimizer.h"
#include "planner/placer.h"
#include "planner/router.h"
#include "planner/segment_fitter.h"
#include "planner/spare_time.h"

namespace hollowmere::planner {

// What came of looking for one grant.
struct SearchResult {
  GrantPtr grant;
  bool routed = false;               // some route had room on each hop by itself
  bool ruled_out = false;            // no route can meet the deadline
  bool gave_up = false;              // the search ran out of work
  Slots late = kForever;             // the least time by which a try missed the deadline
  std::optional<Shortage> shortage;  // the dearest resource that held a try up
  float shortage_cost = 0;
  int full_stretches = 0;  // how often a port on a stretch held a try up
};

// A few tries with one aim. Each avoids what held up those before it.
struct Pass {
  Aim aim;
  bool anywhere;  // a job may cut a gap in two
  int tries;
  bool even_if_late = false;  // a route that is too slow gets slots all the same, to learn how late it is
};

// Looks for one proven grant: a route, a ladder for it, and slots for those. What fails in a later step steers the next
// pass of the earlier ones.
class GrantSearch {
 public:
  // It takes over the grants of an earlier one, as in Planner::set_plant. That is then of no further use.
  explicit GrantSearch(const PlantPtr& plant, GrantSearch* earlier = nullptr);
  GrantSearch(const GrantSearch&) = delete;
  GrantSearch& operator=(const GrantSearch&) = delete;

  [[nodiscard]] const Plant& plant() const { return topology_.plant(); }
  [[nodiscard]] Topology& topology() { return topology_; }
  [[nodiscard]] Bookings& bookings() { return bookings_; }
  [[nodiscard]] Stretches& stretches() { return router_.stretches(); }
  [[nodiscard]] PortRoom& ports() { return router_.ports(); }
  [[nodiscard]] SegmentFitter& segments() { return segments_; }
  [[nodiscard]] CarryRoom& carry() { return router_.carry(); }
  [[nodiscard]] DefaultWaits& waits() { return waits_; }
  [[nodiscard]] Marks& marks() { return marks_; }
  [[nodiscard]] Effort& effort() { return effort_; }
  [[nodiscard]] const Effort& effort() const { return effort_; }

  // Starts the count of work afresh, with enough for so many searches for this chain.
  void allow_effort(const Spec& spec, int searches = 1);
  // For the first try of each later search. The grant must outlive those.
  void set_hints(const Hints& hints) { hints_ = hints; }
  // For PlanOptions::is_brief. Call it again for each set of hosts.
  void set_brief(bool is_brief) { brief_ = is_brief ? std::optional(Brief{}) : std::nullopt; }
  void set_offers_seats(bool offers) { offers_seats_ = offers; }
  // Each grant's ladder takes only this share of the spec's risk. Grants that have a hosted camera's stretch in common
  // need that, since the first may spend most of its risk there.
  void set_risk_share(double share) { ladders_.set_risk_share(share); }
  SearchResult find(const Spec& spec, SearchFilter filter);
  // A route alone, whatever its time, or none. It is valid until the next call.
  const Route* any_route(const Spec& spec, SearchFilter filter, bool thorough = false);

 private:
  enum class Fit : std::uint8_t { done, no_slots, too_slow };
  // What one pass leaves for the next.
  struct Progress {
    std::int64_t kept_for_quick = 0;  // of the effort
    int quick_tries = 0;              // that found no slots
    bool no_route = false;
    bool reached_horizon = false;
    bool too_slow = false;  // some route was
    bool bounded = false;   // the bound search has run
  };

  // What the brief searches with one set of hosts have learnt, in any phase.
  struct Brief {
    bool lacks_cheap_route = false;
    bool is_over = false;  // a stretch or a host has held a try up, or there is no route
  };

  bool find_route_briefly(const Spec& spec, Aim aim);
  bool find_route(const Spec& spec, SearchFilter filter, Aim aim, bool thorough);
  void run_pass(const Spec& spec, SearchFilter filter, const Pass& pass, Progress& progress, SearchResult& result);
  SearchResult find_among_batches(const Spec& spec, SearchFilter filter);
  SearchResult find_alone(const Spec& spec, SearchFilter filter);
  bool run_seat_pass(const Spec& spec, SearchFilter filter, const Pass& pass, SearchResult& result);
  bool is_slowed_by_headroom(SearchFilter filter);
  void find_offer(const Spec& spec, SearchFilter filter, SearchResult& result);
  void try_hints(const Spec& spec, SearchFilter filter, SearchResult& result);
  BoundSearch::Outcome find_quickest(const Spec& spec, SearchFilter filter, BoundSearch::View view, Slots limit,
                                     std::int64_t most_effort);
  void try_quickest(const Spec& spec, SearchFilter filter, std::int64_t most_effort, SearchResult& result);
  Fit fit(const Spec& spec, SearchFilter filter, const Pass& pass, SearchResult& result);
  void thin_out(std::size_t leg, const Ladder::Rung& rung);
  void learn(const Placer::Miss& miss, Slots allowed, SearchResult& result);
  void count_full_stretch(const Shortage& shortage, SearchResult& result);
  void count_hold_up(SearchResult& result);
  [[nodiscard]] bool has_memory(const Grant& grant) const;
  bool fits_as_booked(const GrantPtr& grant);
  bool accept(const Spec& spec, SearchFilter filter, Grant grant, SearchResult& result);

  // What can pass from one search to the next.
  struct Ground {
    Ground(Topology made, Occupancy booked) : topology(std::move(made)), bookings(topology, std::move(booked)) {}

    Topology topology;
    Bookings bookings;
  };
  static std::unique_ptr<Ground> ground_for(const PlantPtr& plant, std::unique_ptr<Ground> earlier);

  Effort effort_;
  std::unique_ptr<Ground> ground_;
  Topology& topology_ = ground_->topology;
  Bookings& bookings_ = ground_->bookings;
  Marks marks_;
  CostModel costs_;
  Router router_;
  BoundSearch bound_search_;
  LadderOptimizer ladders_;
  Placer placer_;
  SegmentFitter segments_;
  Haste haste_{plant()};
  DefaultWaits waits_;
  Route route_;
  Hints hints_;
  bool offers_seats_ = true;
  std::optional<Brief> brief_;
};

}  // namespace hollowmere::planner
