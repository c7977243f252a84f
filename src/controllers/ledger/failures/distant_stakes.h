#pragma once

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Whether that verdict, which the tables have yet to take, may change the stake of a chain that has no grant on the
// part (Contention::that_depend_on). An agent may be the witness of a neighbour's failure. A device may be an end of a
// chain that has lost its grants.
inline bool bears_on_distant_stakes(const Tables& tables, PartIndex part, Condition verdict) {
  const Condition before = tables.health[part].condition;
  if (verdict == before) return false;
  return verdict == Condition::unreachable || before == Condition::unreachable ||
         (!is_link_part(part) && tables.plant->nodes()[index_of_part(part)].kind == NodeKind::device);
}

}  // namespace hollowmere::ledger
