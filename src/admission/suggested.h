#pragma once

#include <vector>

#include "model/grant.h"

namespace hollowmere::admission {

// The grants and fallbacks that a client sent with a spec, ready to be booked, if they are all that the spec asks for.
// Otherwise none. Nothing that the client says of them is trusted.
std::vector<GrantPtr> accept_suggested(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants);

}  // namespace hollowmere::admission
