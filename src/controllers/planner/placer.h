#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/refusal.h"
#include "model/spec.h"
#include "planner/aligner.h"
#include "planner/bookings.h"
#include "planner/leveller.h"
#include "planner/link_table.h"
#include "planner/marks.h"

namespace hollowmere::planner {

// Gives a route and a ladder their slots. It picks the place of one hop so as to leave whole gaps, sets the phase by
// that, and serves the other hops as soon as they can be.
class Placer {
 public:
  // The try that came closest to the deadline.
  struct Miss {
    Slots late = kForever;
    std::size_t leg = 0;  // on which it waited longest
    Slots wait = 0;
    Shortage shortage;
  };

  // Both must outlive this.
  Placer(const Bookings& bookings, const Plant& plant, Effort& effort);

  // The spec and the route must stay as they are until the next call.
  void open(const Spec& spec, const Route& route, SearchFilter filter);
  // `anywhere` also tries the places that cut a gap in two.
  std::optional<Grant> place(const Ladder& ladder, bool anywhere);
  [[nodiscard]] const Miss& miss() const { return miss_; }

 private:
  static constexpr Slots kAnywhere = -1;
  struct Place {
    float misfit;
    Slots start;
  };
  using Crossings = absl::InlinedVector<Leveller::Crossing, 16>;
  using Places = absl::InlinedVector<Place, 8>;

  [[nodiscard]] std::span<std::int32_t> row(std::size_t leg);
  [[nodiscard]] LaneTable lanes(std::size_t leg) { return {row(leg), effort_}; }
  [[nodiscard]] LinkTable link(std::size_t leg) { return {row(leg), (*route_)[leg].capacity, effort_}; }
  [[nodiscard]] bool can_be_spread(std::size_t leg) const {
    return (*route_)[leg].is_link() && !(*route_)[leg].is_paced && ladder_->rungs[leg].offsets.size() == 1;
  }
  [[nodiscard]] Slots slots_to_spread(std::size_t index) const;
  const Ladder& add_stage_waits(const Ladder& ladder);
  Slots set_paces(Slots slack);
  bool place_at_once(Slots slack, bool anywhere);
  bool place_levelled(Slots slack, bool anywhere);
  [[nodiscard]] std::size_t end_of_links(std::size_t first) const;
  [[nodiscard]] Slots slots_to_level(std::size_t first, std::size_t end) const;
  Crossings crossings(std::size_t first, std::size_t end);
  bool try_roomiest_phase(Slots slack);
  void level_messages(Slots unspent);
  bool try_aligned(Slots slack);
  bool place_within(Slots slack, bool anywhere);
  bool try_fixed_phase(Slots patience);
  Places neat_places(std::size_t leg);
  // Patience is how long the jobs may wait in all for a place at the end of a gap.
  bool try_around(Slots anchor, Slots patience);
  bool try_every_phase();
  [[nodiscard]] Slots slots_to_fill(std::size_t job) const;
  Slots wait_for_job(std::size_t job, Slots ready, Slots patience);
  Slots neat_wait(std::size_t leg, Slots ready, Slots patience);
  Slots serve_legs(std::size_t from, std::size_t to, Slots time, Slots patience);
  bool judge(Slots release, Slots end);
  void give_back();
  Grant finish();

  const Bookings& bookings_;
  const Plant& plant_;
  Effort& effort_;
  Aligner aligner_;
  Leveller leveller_;

  const Spec* spec_ = nullptr;
  const Route* route_ = nullptr;
  const Ladder* ladder_ = nullptr;
  std::span<const Slots> stage_waits_;
  Ladder with_waits_;
  Slots period_ = 0;
  Slots deadline_ = 0;
  Slots origin_ = 0;   // a start of a period that is late enough for any phase to be counted back from it
  Slots scatter_ = 0;  // where a free choice falls, so that chains do not crowd one phase
  std::size_t anchor_ = 0;
  bool levels_ = false;              // some message is in the way of shorter periods
  std::vector<std::size_t> row_of_;  // a resource that is used twice has one row
  std::vector<std::int32_t> rows_;
  std::vector<std::int32_t> scratch_;
  std::vector<Timetable::Runs> runs_;
  std::vector<Slots> paces_;  // the slots over which a message is spread, or zero to send it at once
  std::vector<Slots> ready_;
  std::vector<Slots> waits_;
  Slots release_ = 0;
  Slots last_late_ = 0;
  Miss miss_;
};

}  // namespace hollowmere::planner
