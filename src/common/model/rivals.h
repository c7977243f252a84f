#pragma once

#include "model/grant.h"

namespace hollowmere {

// Whether releasing one grant can make room for the other. That is so if they have a resource in common, but also if
// they only meet in the memory of a passive switch, or at an agent that carries real frames for both.
bool are_rivals(const Plant& plant, const Grant& one, const Grant& other);

// Whether it may do so from afar: a segment that leaves shortens the queues of ports that it never passed.
bool may_be_distant_rivals(const Grant& one, const Grant& other);

}  // namespace hollowmere
