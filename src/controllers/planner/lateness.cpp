#include "planner/lateness.h"

#include <algorithm>

namespace hollowmere::planner {
namespace {

void fade_exponentially(const Departures& departures, const Transit& transit, std::vector<double>& late) {
  const double first_tail = transit.tail(transit.least());
  double on_its_way = 0;
  for (std::size_t slot = 0, next = 0; slot < late.size(); ++slot) {
    if (next < departures.offsets.size() && departures.offsets[next] == static_cast<std::int32_t>(slot)) {
      on_its_way += departures.chances[next++] * first_tail;
    }
    late[slot] = on_its_way;
    on_its_way *= transit.ratio();
  }
}

// First notes how much arrives just after each slot, and then sums that from the end, where the numbers are smallest.
void fall_in_steps(const Departures& departures, const Transit& transit, std::vector<double>& late) {
  const std::span<const Transit::TailPoint> steps = transit.steps();
  const Slots last = std::ssize(late) - 1;
  std::ranges::fill(late, 0);
  for (std::size_t i = 0; i < departures.offsets.size(); ++i) {
    late[last] += departures.chances[i] * steps.back().tail;
    for (std::size_t step = 1; step < steps.size(); ++step) {
      const Slots slot = departures.offsets[i] + steps[step].slots - transit.least() - 1;
      late[std::min(slot, last)] += departures.chances[i] * (steps[step - 1].tail - steps[step].tail);
    }
  }
  double on_its_way = 0;
  for (std::size_t slot = late.size(), next = departures.offsets.size(); slot-- > 0;) {
    late[slot] = on_its_way += late[slot];
    if (next > 0 && departures.offsets[next - 1] == static_cast<std::int32_t>(slot)) {
      on_its_way = std::max(0.0, on_its_way - departures.chances[--next] * steps.front().tail);
    }
  }
}

}  // namespace

void find_lateness(const Departures& departures, const Transit& transit, std::vector<double>& late, Effort& effort) {
  effort.spend(
      static_cast<std::int64_t>(100 + 5 * late.size() + 2 * departures.offsets.size() * transit.steps().size()));
  (transit.exponential() ? fade_exponentially : fall_in_steps)(departures, transit, late);
  double not_left = 0;
  for (std::size_t i = departures.offsets.size(); i-- > 1;) {
    not_left += departures.chances[i];
    for (std::int32_t slot = departures.offsets[i - 1]; slot < departures.offsets[i]; ++slot) late[slot] += not_left;
  }
}

}  // namespace hollowmere::planner
