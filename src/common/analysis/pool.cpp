#include "analysis/pool.h"

#include <algorithm>
#include <cmath>

#include "model/graph.h"

namespace hollowmere::analysis {
namespace {

double log_factorial(double count) {
  int sign = 0;
  return lgamma_r(count + 1, &sign);
}

// At least the chance of `least` successes or more. The later terms fall faster than a geometric series.
double binomial_tail(double count, double chance, double least) {
  if (least <= count * chance) return 1;
  const double first = std::exp(log_factorial(count) - log_factorial(least) - log_factorial(count - least) +
                                least * std::log(chance) + (count - least) * std::log1p(-chance));
  return first / (1 - (count - least) / (least + 1) * chance / (1 - chance));
}

}  // namespace

// A frame is beyond its seat's rate only if, for some j, the other cameras have given every seat burst + j - 1 frames
// in the last j periods. Each does so at most once, with a chance of at most that time's share of its own gap.
double beyond_rate_bound(const Pool& pool, const Trigger& trigger) {
  if (pool.cameras > pool.seats * (pool.min_gap_us / trigger.min_gap_us)) return 1;
  const double share = static_cast<double>(trigger.min_gap_us) / static_cast<double>(pool.min_gap_us);
  double sum = 0;
  for (std::int32_t j = 1, least = pool.seats * trigger.burst; least < pool.cameras && sum < 1;
       ++j, least += pool.seats)
    sum += binomial_tail(pool.cameras - 1, j * share, least);
  return std::min(sum, 1.0);
}

bool derive_trigger(Spec& spec) {
  const Micros deadline_us = std::ranges::min(sinks_of(spec), {}, &Sink::deadline_us).deadline_us;
  const auto suffices = [&](std::int32_t burst) {
    // A sum that is too small for a double is not 0.
    if (spec.max_miss == 0 && spec.pool.seats * burst < spec.pool.cameras) return false;
    return beyond_rate_bound(spec.pool, {spec.period_us, burst}) <= spec.max_miss;
  };
  auto enough = static_cast<std::int32_t>(std::min<Micros>(kLargestBurst, (deadline_us - 1) / spec.period_us));
  if (enough == 0 || !suffices(enough)) return false;
  for (std::int32_t too_few = 0; too_few + 1 < enough;) {
    const std::int32_t burst = (too_few + enough) / 2;
    (suffices(burst) ? enough : too_few) = burst;
  }
  spec.trigger = {spec.period_us, enough};
  return true;
}

}  // namespace hollowmere::analysis
