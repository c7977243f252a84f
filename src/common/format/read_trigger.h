#pragma once

#include <vector>

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

// Reads `trigger` or `pool` into a spec that is otherwise whole. Unless the client has stated the standing
// period, it becomes the longest that the deadline could allow. Admission shortens that until the path fits.
void read_trigger(const Fields& fields, const Timing& timing, Spec& spec);

// As read_spec, but a pool that names no `seat` stands for a chain on each, with the number after its id.
std::vector<Spec> read_seats(const Field& object, const Plant& plant);

std::vector<Recipe> read_recipes(const Field& field, const Fields& spec);

}  // namespace hollowmere::format
