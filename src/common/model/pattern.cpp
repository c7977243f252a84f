#include "model/pattern.h"

#include <algorithm>

namespace hollowmere {

Run run_of_instance(const Rate& rate, const Run& run, std::int32_t instance) {
  const std::int64_t first = std::int64_t{instance} * rate.period() + run.first;
  const std::int64_t start = rate.with_leaps(first);
  return {static_cast<std::int32_t>(start), static_cast<std::int32_t>(rate.with_leaps(first + run.count) - start),
          run.amount};
}

std::vector<Grant> instances_of(const Grant& grant) {
  const Rate& rate = grant.rate;
  std::vector<Grant> instances(std::max(rate.instances, 1), grant);
  for (std::int32_t index = 0; index < rate.instances; ++index) {
    Grant& instance = instances[index];
    instance.rate = {};
    instance.period_us = rate.pattern_us();
    instance.release_us +=
        static_cast<std::int32_t>(rate.with_leaps(std::int64_t{index} * rate.period())) * rate.slot_us;
    for (Hop& hop : instance.hops) {
      for (Run& run : hop.runs) {
        const Run stretched = run_of_instance(rate, run, index);
        // A batch has no use for a leap slot.
        run = {stretched.first, hop.seats > 0 ? run.count : stretched.count, run.amount};
      }
    }
  }
  return instances;
}

Grant from_first_instance(Grant first, const Rate& rate) {
  first.rate = rate;
  first.period_us = rate.period() * rate.slot_us;
  for (Hop& hop : first.hops) {
    for (Run& run : hop.runs) {
      const std::int64_t end = rate.without_leaps(std::int64_t{run.first} + run.count);
      run.first = static_cast<std::int32_t>(rate.without_leaps(run.first));
      if (hop.seats == 0) run.count = static_cast<std::int32_t>(end - run.first);
    }
  }
  return first;
}

void fold_instances(const Rate& rate, std::span<const std::int32_t> row, std::span<std::int32_t> least) {
  std::ranges::fill(least, INT32_MAX);
  for (std::int32_t instance = 0; instance < rate.instances; ++instance) {
    const Run period = run_of_instance(rate, {0, rate.period(), 0}, instance);
    std::size_t at = period.first % row.size();
    for (std::int32_t slot = 0; slot < period.count; ++slot, at = at + 1 == row.size() ? 0 : at + 1) {
      std::int32_t& own = least[std::min<std::size_t>(slot, least.size() - 1)];
      own = std::min(own, row[at]);
    }
  }
}

}  // namespace hollowmere
