#pragma once

// A grant's runs as they lie in plant time, with the leap slots of model/rate.h.

#include <cstdint>
#include <span>
#include <vector>

#include "model/grant.h"

namespace hollowmere {

// After so many slots a grant's budgets repeat. It divides the hyperperiod.
inline std::int32_t pattern_slots(const Grant& grant, std::int32_t slot_us) {
  return grant.rate ? grant.rate.slots : grant.period_us / slot_us;
}

// What a run takes for one instance of the pattern.
Run run_of_instance(const Rate& rate, const Run& run, std::int32_t instance);

// Calls `visit` with what the runs take for each instance of the pattern.
template <class Visit>
void for_each_in_pattern(const Rate& rate, std::span<const Run> runs, Visit visit) {
  for (const Run& run : runs) {
    visit(rate.has_leap_slots() ? run_of_instance(rate, run, 0) : run);
    for (std::int32_t instance = 1; instance < rate.instances; ++instance) visit(run_of_instance(rate, run, instance));
  }
}

// A plain grant for each instance, with the pattern as its period. That is how users and their tools see a grant.
std::vector<Grant> instances_of(const Grant& grant);

// Turns the first of those back into the grant that it came from.
Grant from_first_instance(Grant first, const Rate& rate);

// The least value that each slot of the period meets in any instance. The row's length divides the pattern's.
void fold_instances(const Rate& rate, std::span<const std::int32_t> row, std::span<std::int32_t> least);

}  // namespace hollowmere
