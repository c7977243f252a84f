#pragma once

#include <span>
#include <vector>

#include "commissioning/check.h"

namespace hollowmere::commissioning {

// Each single mistake that would silence exactly the `silent` ways, and none of the `working` ones: a dead switch, a
// dead link, or two plugs in each other's ports. `silent` must not be empty.
std::vector<Finding> mistakes_that_explain(const Plant& plant, std::span<const Path> silent,
                                           std::span<const Path> working);

}  // namespace hollowmere::commissioning
