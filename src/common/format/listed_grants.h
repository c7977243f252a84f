#pragma once

// A status lists a grant with a rate once for each instance (model/pattern.h). There, a stage with min_inputs has one
// run of just its length, also if a leap slot falls into it.

#include <vector>

#include "model/grant.h"

namespace hollowmere::format {

std::vector<Grant> listed_instances(const Grant& grant, const Spec& spec, const Plant& plant);

// Takes the leap slots out of such runs of one instance. Release 0.3.0 listed them.
Grant without_leaps_in_joins(Grant instance, const Spec& spec, const Plant& plant);

// The grant whose first instance this is.
Grant from_first_listed(const Grant& first, const Spec& spec, const Plant& plant);

}  // namespace hollowmere::format
