#pragma once

#include "ledger/ledger.h"

namespace hollowmere::admission {

// The spec with the copy (model/state_copy.h), if that gives each of its states a witness on another machine.
SpecPtr witnessed_by_copy(const ledger::Tables& tables, const Spec& spec);

// Appends the copy to a put's spec that would otherwise leave a state on one machine. The spec stays as it is if no
// copy can be had, and the ledger then refuses it.
void add_copy_if_needed(const ledger::Ledger& ledger, ledger::Step& step);

// Takes it off again if the planner has found the spec impossible with it, the chain may do without, as one of release
// 0.5.0, and the put allows that with `interrupt`. Returns whether it has. If only that is lacking, the refusal says
// so.
bool give_up_impossible_copy(ledger::Put& put, const Chain* present);

}  // namespace hollowmere::admission
