#include "analysis/bounds.h"

#include <algorithm>

#include "analysis/hop_timing.h"
#include "analysis/proof.h"
#include "model/remnant.h"

namespace hollowmere::analysis {
namespace {

constexpr std::size_t kMostHops = 1'024;  // of one grant
// Of all the grants together. A step takes a few nanoseconds.
constexpr std::size_t kMostHopsInAll = 4'096;
constexpr std::int64_t kMostSteps = 1 << 24;

bool has_sane_runs(const Plant& plant, const Spec& spec, const Grant& grant) {
  // A fallback that starts late, or a grant whose deadline was shortened, has spare runs somewhat past the deadline.
  const Micros horizon_us = Micros{grant.release_us} + 2 * Micros{latest_deadline_us(spec)} + spec.period_us;
  const std::int64_t horizon = ceil_div(horizon_us, plant.timing().slot_us);
  return std::ranges::all_of(grant.hops, [&](const Hop& hop) {
    const auto is_sane = [&](const Run& run) {
      return run.amount <= plant.capacity(hop.resource) && std::int64_t{run.first} + run.count <= horizon;
    };
    return hop.runs.size() <= kMostRuns && std::ranges::all_of(hop.runs, is_sane);
  });
}

// On each path, a hop's chances are weighed against those of the hop before. The path must be legal.
std::int64_t steps_to_prove(const Plant& plant, const Spec& spec, const Grant& grant) {
  struct Reached {
    std::int64_t paths = 0;
    std::int64_t chances = 0;  // at the end of all of them together
  };
  std::vector<Reached> reached;
  std::int64_t steps = 0;
  for (const WalkedHop& hop : walk(spec, grant)) {
    Reached before = hop.after().empty() ? Reached{1, 1} : Reached{};
    for (const HopIndex earlier : hop.after())
      before = {before.paths + reached[earlier].paths, before.chances + reached[earlier].chances};
    const std::int64_t chances = std::ssize(timing_of(plant, spec, grant, hop).chances);
    steps += before.chances * chances;
    reached.push_back({before.paths, before.paths * chances});
  }
  return steps;
}

}  // namespace

// Each run is booked in every period of a row, once for each part that a fallback covers, and compared with the others.
std::int64_t steps_to_book(const Plant& plant, const Grant& grant) {
  const std::int64_t period = std::max(1, grant.period_us / plant.timing().slot_us);
  const std::int64_t repeats = plant.timing().slots() / period * std::max<std::int64_t>(1, std::ssize(grant.covers));
  std::int64_t steps = 0;
  for (const Hop& hop : grant.hops) {
    for (const Run& run : hop.runs)
      steps += run.count + repeats * std::min<std::int64_t>(run.count, period) + std::ssize(hop.runs);
  }
  return steps;
}

bool is_within_bounds(const Plant& plant, const Spec& spec, std::span<const GrantPtr> grants) {
  std::size_t hops = 0;
  std::int64_t steps = 0;
  for (const GrantPtr& grant : grants) {
    hops += grant->hops.size();
    if (grant->hops.size() > kMostHops || hops > kMostHopsInAll || !has_sane_runs(plant, spec, *grant)) return false;
    steps += steps_to_book(plant, *grant);
    if (steps > kMostSteps || path_fault(plant, spec, *grant)) return false;
    steps += steps_to_prove(plant, spec, *grant);
  }
  return steps <= kMostSteps;
}

}  // namespace hollowmere::analysis
