#pragma once

// A request's conditions on other chains (Decide::if_chains). They are tested in the decision itself, so a prune never
// rests on a status that has changed since its client read it.

#include <optional>

#include "ledger/command.h"

namespace hollowmere::ledger {

class Ledger;

// Nothing if all of them hold. The refusal is that of the request's first retire, or else of its first step.
std::optional<Outcome> unmet_condition(const Ledger& ledger, const Decide& decide);

}  // namespace hollowmere::ledger
