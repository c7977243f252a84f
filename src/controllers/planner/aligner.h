#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "planner/bookings.h"
#include "planner/ladder.h"
#include "planner/route.h"

namespace hollowmere::planner {

// Where a frame is longer than a slot, a link is packed like a lane: what counts is the gaps that stay. This chooses
// the phase and the wait before each hop together, so that the route does the least harm to the gaps, as its own period
// and shorter ones see them. That is a shortest path through the slots of each hop in turn.
class Aligner {
 public:
  // Both must outlive this.
  Aligner(const Bookings& bookings, Effort& effort) : bookings_(bookings), effort_(effort) {}

  // Starts a route with no hops.
  void open(Slots period);
  // `free` is the hop's resource over one period.
  void add_hop(const Leg& leg, const Ladder::Rung& rung, std::span<const std::int32_t> free);
  // Makes a start of the last hop, which is a job, better than those that cut a gap in two.
  void prefer(Slots start, float misfit);
  // Returns the phase, with waits that add up to no more than the slack. Nothing if some hop's work fits nowhere in one
  // piece, or only with longer waits.
  std::optional<Slots> align(std::optional<Slots> phase, Slots slack);
  [[nodiscard]] Slots wait_before(std::size_t hop) const { return hops_[hop].wait; }

 private:
  // A period's view of a link: slots that are a multiple of `slots` apart are all one to it.
  struct Fold {
    Slots slots;
    float weight;
    Slots least_frames = 1;  // for which it must have room beside the message, to be of interest
  };
  struct HopTimes {
    Slots lead;
    Slots service;
    Slots wait = 0;
  };

  void add_fold(Slots slots, float weight);
  void add_harm(Slots length, Slots frame, float weight);
  std::optional<Slots> cheapest(std::optional<Slots> phase, float wait_cost);
  [[nodiscard]] std::span<float> last_harms() { return std::span(harms_).last(period_); }

  const Bookings& bookings_;
  Effort& effort_;
  Slots period_ = 0;
  std::vector<Fold> folds_;
  std::vector<HopTimes> hops_;
  std::vector<float> harms_;         // by hop, of starting in each slot
  std::vector<std::int32_t> waits_;  // by hop, on the cheapest way to starting in each slot

  std::vector<std::int32_t> empty_;  // 1 for each slot of a fold that holds nothing
  std::vector<float> harms_in_fold_;
  std::vector<float> totals_;
};

}  // namespace hollowmere::planner
