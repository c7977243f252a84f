#pragma once

// A source's order is a function of the ledger: for each grant, the term in which it may release. The source confirms
// each new order. Until it has, the ledger assumes that it may be following the old one, and frees none of its room.

#include "ledger/draft.h"

namespace hollowmere::ledger {

// It is told to release nothing from then on, or kNever.
Micros end_of_term(const Holding& holding);

// Gives each version and each grant its term. The sources whose terms differ from those of `before` become unconfirmed.
void give_orders(const Tables& tables, const Chain* before, Draft& chain);

// Whether each source of the chain, or of that spec, has confirmed its order or has failed.
bool has_confirmed(const Tables& tables, const ChainRecord& chain);
bool has_confirmed(const Tables& tables, const ChainRecord& chain, const Spec& spec);

}  // namespace hollowmere::ledger
