#pragma once

#include <algorithm>
#include <cstdint>
#include <numbers>
#include <span>
#include <vector>

#include "model/plant.h"
#include "planner/effort.h"

namespace hollowmere::planner {

// A time in slots.
using Slots = std::int64_t;
// Longer than any deadline, and safe to add up.
inline constexpr Slots kForever = Slots{1} << 40;

// The way from the end of one hop to the start of the next: a fixed delay and a jitter, seen in whole slots.
class Transit {
 public:
  struct TailPoint {
    Slots slots;
    double tail;
  };

  Transit(const Jitter& jitter, Micros delay_us, Micros slot_us);
  // The same, with a longer fixed delay.
  [[nodiscard]] Transit delayed(Micros more_us) const { return {*jitter_, delay_us_ + more_us, slot_us_}; }

  [[nodiscard]] const Jitter& jitter() const { return *jitter_; }
  [[nodiscard]] Micros delay_us() const { return delay_us_; }
  // The time that it takes without jitter.
  [[nodiscard]] Slots least() const { return least_; }
  // The bound on the chance that it takes more than `slots`.
  [[nodiscard]] double tail(Slots slots) const;
  // The least time whose tail is at most `risk`, or kForever.
  [[nodiscard]] Slots guard(double risk) const;
  // Roughly what a guard adds to the least time, on a route that may miss with a chance of `max_miss` in all.
  [[nodiscard]] Slots spread(double max_miss) const { return guard(std::max(max_miss / 8, floor())) - least_; }
  // What the jitter usually adds, which no ladder can save. For an exponential tail it is the mean.
  [[nodiscard]] Slots usual_loss() const { return guard(std::max(1 / std::numbers::e, floor())) - least_; }
  // The risk that no wait can remove.
  [[nodiscard]] double floor() const { return exponential() ? 1e-300 : steps_.back().tail; }

  [[nodiscard]] bool exponential() const { return steps_.empty(); }
  // An exponential tail shrinks by this factor in each slot.
  [[nodiscard]] double ratio() const { return ratio_; }
  // Where any other tail falls: times ascend and tails descend.
  [[nodiscard]] std::span<const TailPoint> steps() const { return steps_; }

 private:
  const Jitter* jitter_;
  Micros delay_us_;
  Micros slot_us_;
  Slots least_;
  double rate_ = 0;  // of an exponential tail, for each slot
  double ratio_ = 0;
  double first_tail_ = 0;
  std::vector<TailPoint> steps_;
};

// One guard for each transit, with the least sum for which the tails add up to at most `risk`. Empty if there is none,
// or if the work runs out.
std::vector<Slots> least_guards(std::span<const Transit* const> transits, double risk, Effort& effort);

}  // namespace hollowmere::planner
