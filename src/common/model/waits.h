#pragma once

// What a chain waits for, in words. Statuses, errors and commands all repeat this one account.

#include <string>

#include "model/chain.h"

namespace hollowmere {

// The words that follow "it waits for", such as "cam-1 to confirm its order". Empty if the chain waits for nothing, or
// only for the few milliseconds that installing a simulated chain takes.
std::string waits_for(const Chain& chain, const Plant& plant);

// An open change retires it, and its sources have yet to stop.
bool is_retiring(const Chain& chain);

// Its trial cannot go on, since no real frame reaches a program that is untested.
bool is_trial_idle(const Chain& chain);

}  // namespace hollowmere
