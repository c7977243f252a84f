#pragma once

#include <string>

#include "model/refusal.h"
#include "model/spec.h"

namespace hollowmere::planner {

// No plan can change the tree or the class of a hosted device. If the plant leaves those to their defaults and that may
// be why the chain is refused, this gives the words to add to the message. Otherwise it is empty.
std::string remedy_in_plant(const Plant& plant, const Spec& spec, const Refusal& refusal);

}  // namespace hollowmere::planner
