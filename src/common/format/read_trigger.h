#pragma once

#include <vector>

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

// Reads `trigger`, if there is one, into a spec that is otherwise whole. Unless the client has stated the standing
// period, it becomes the longest that the deadline could allow. Admission shortens that until the path fits.
void read_trigger(const Fields& fields, const Timing& timing, Spec& spec);

std::vector<Recipe> read_recipes(const Field& field, const Fields& spec);

}  // namespace hollowmere::format
