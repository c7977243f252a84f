#pragma once

// A stage whose `wcet_us_on` misspells a node's label would be proven there with the wrong time.

#include <string>
#include <vector>

#include "model/spec.h"

namespace hollowmere::format {

// Says which of the plant's labels one of the stage's was meant to be; empty if none.
std::string misspelt_label(const Stage& stage, const Plant& plant);
// Those that no edge node has. They are no mistake, since a spec may be written for several plants.
std::vector<std::string> unused_labels(const Spec& spec, const Plant& plant);

}  // namespace hollowmere::format
