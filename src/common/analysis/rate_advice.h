#pragma once

#include <string>

#include "model/spec.h"

namespace hollowmere::analysis {

// What a chain with a rate books in vain, and what would book less. Empty if that is little.
std::string waste_of_rate(const Timing& timing, const Spec& spec);

// How long its frames wait for their instances, and what would shorten that. Empty if they wait only for a slot.
std::string wait_of_rate(const Timing& timing, const Spec& spec);

}  // namespace hollowmere::analysis
