#pragma once

// A grant's runs as they lie in plant time, with the leap slots of model/rate.h.

#include <cstdint>
#include <span>
#include <vector>

#include "converter/frozen/model/grant.h"

namespace frozen {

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

}  // namespace frozen
