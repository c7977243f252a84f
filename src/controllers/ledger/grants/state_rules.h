#pragma once

// What the ledger does for chains whose stages have state (model/state.h).

#include "ledger/command.h"
#include "ledger/draft.h"

namespace hollowmere::ledger {

class Ledger;

// Why a step of a request would cost a running chain a state or some frames, if it would and has not allowed that with
// `interrupt`.
RefusalPtr harm_to_state(const Ledger& ledger, const Step& step, bool is_timed);

// Whether a stage with state may run on its sink's machine, with no copy behind it.
bool has_state_on_one_machine(const Plant& plant, const Spec& spec);
// The sinks for which the chain may have a state on one machine alone, since it has run so and has never had a copy.
std::vector<NodeIndex> sinks_without_copy(const Plant& plant, const Chain& chain);
// Keeps ChainRecord::sinks_without_copy.
void note_sinks_without_copy(const Tables& tables, const Chain* before, Draft& chain);

// Why a put would leave a state on one machine alone, if it would, and not for one of those sinks.
// `chain` is null for a new id.
RefusalPtr lack_of_a_witness(const Tables& tables, const Chain* chain, const Spec& spec);
RefusalPtr lack_of_a_witness(const Ledger& ledger, const Step& step);

// Why the chain could not keep its states in the next plant, if it could not.
std::optional<std::string> harm_to_state(const Plant& plant, const Plant& next, const Chain& chain);

// Whether the ledger would take the claim.
bool is_news(const Tables& tables, const Chain& chain, const ClaimStates& claim);

// The most that each stage's turns may keep on that grant, so that an abort loses no state. Empty if the grant's spec
// asks for no more than that.
std::vector<std::int32_t> state_limits_of(const Chain& chain, const Holding& holding);

// Keeps ChainRecord::spares_old_states. Call it when the versions are settled.
void note_state_limits(Draft& chain);

// Keeps ChainRecord::state_witnesses. Call it when the grants are settled.
void note_witnesses(const Tables& tables, Draft& chain);

// Keeps ChainRecord::stateful_since_us and served_grant.
void note_statefulness(const Tables& tables, Draft& chain);

// For a put that begins a new life under an id that may have been used before.
void forget_states(Draft& chain);

}  // namespace hollowmere::ledger
