#pragma once

#include "ledger/ledger.h"

namespace hollowmere::admission {

// Appends the copy (model/state_copy.h) to a put's spec that would otherwise leave a state on one machine. The spec
// stays as it is if no copy can be had, and the ledger then refuses it.
void add_copy_if_needed(const ledger::Ledger& ledger, ledger::Step& step);

}  // namespace hollowmere::admission
