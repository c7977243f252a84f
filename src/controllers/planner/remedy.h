#pragma once

#include <string>

#include "model/refusal.h"
#include "model/spec.h"

namespace hollowmere::planner {

// No plan can change the tree, the class or the list of hosts of a device. If one of those may be why the chain is
// refused, this gives the words to add to the message. Otherwise it is empty.
std::string remedy_in_plant(const Plant& plant, const Spec& spec, const Refusal& refusal);

}  // namespace hollowmere::planner
