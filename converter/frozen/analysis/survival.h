#pragma once

#include <vector>

#include "converter/frozen/model/chain.h"

namespace frozen::analysis {

// Whether the topology has any way for the chain without this part, whatever its load and its deadline.
bool has_way_around(const Plant& plant, const Spec& spec, PartIndex part);

}  // namespace frozen::analysis
