#pragma once

// What the ledger does for chains whose stages have state (model/state.h).

#include "ledger/command.h"
#include "ledger/draft.h"

namespace hollowmere::ledger {

class Ledger;

// Why a step of a request would cost a running chain a state or some frames, if it would and has not allowed that with
// `interrupt`.
RefusalPtr harm_to_state(const Ledger& ledger, const Step& step);

// Why the chain could not keep its states in the next plant, if it could not.
std::optional<std::string> harm_to_state(const Plant& next, const Chain& chain);

// Keeps ChainRecord::state_witnesses. Call it when the grants are settled.
void note_witnesses(const Tables& tables, Draft& chain);

// Keeps ChainRecord::stateful_since_us and served_grant.
void note_statefulness(const Tables& tables, const Chain* before, Draft& chain);

}  // namespace hollowmere::ledger
