#pragma once

// A program has died or hung on a new spec's frames before it answered any. The likeliest cause is then the spec
// itself, such as a mistyped recipe, which would kill the program's other copies as well.

#include <absl/functional/function_ref.h>

#include "model/attached.h"
#include "model/chain.h"

namespace hollowmere::ledger {

// Whether a repair could bring a chain to the node. Only then is its copy of a program among those that are left.
bool takes_repairs(const Plant& plant, NodeIndex node, absl::FunctionRef<Health(PartIndex)> health_of);

// Whether such a death has happened on this grant of the version. Its agent then starts no fallback for it
// (agent/protection.h).
bool has_died_untried(const Suspect& suspect, const Version& version, const Holding& holding);
bool has_died_untried(const AttachedPrograms& programs, const Version& version, const Holding& holding);

// Whether it has happened to this version of the chain, and an abort would go back to a spec that calls the program
// too.
bool endangers_old_spec(const Suspect& suspect, const Chain& chain, const Version& version);

}  // namespace hollowmere::ledger
