#pragma once

// Keeps the identities of a chain's states through its specs (model/state_names.h).

#include <optional>
#include <string>

#include "ledger/draft.h"

namespace hollowmere::ledger {

// Keeps ChainRecord::state_names.
void note_state_names(const Tables& tables, const Chain* before, Draft& chain);

// Whether the chain has no names yet, and a spec that waits must not go by position.
bool has_misnamed_spec(const Chain& chain);

// The old spec's stage whose state this stage with state goes on with.
std::optional<std::size_t> predecessor_of(const Spec& old, const Spec& spec, std::size_t stage);

// Whether the stage has no predecessor, though it may be meant for a state of the old spec that nothing goes on with.
bool has_unclear_predecessor(const Spec& old, const Spec& spec, std::size_t stage);

// A stage of the new spec that would share its state with a stage of `other` which it does not match. `other` is one
// of the chain's specs, whose states have their identities for good.
std::optional<std::size_t> stage_crossed_with(const Chain& chain, const Spec& other, const Spec& spec);

// A stage of the new spec that continues one of the committed spec, but would get the state of a closer match in
// another of the chain's specs.
std::optional<std::size_t> stage_diverted_from_its_state(const Chain& chain, const Spec& spec);

}  // namespace hollowmere::ledger
