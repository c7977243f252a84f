#pragma once

// From the last state of release 0.4.0 to today's structs. No other code knows both, so this is what must follow when
// a stored struct changes. The result may depend on nothing but the input: every controller works it out by itself.

#include "converter/frozen/delivery/record.h"
#include "converter/frozen/ledger/ledger.h"
#include "delivery/record.h"
#include "ledger/tables.h"

namespace hollowmere::converter {

// The old ledger is at feature version 3, and its mending is finished.
[[nodiscard]] ledger::Tables import_tables(const frozen::ledger::Ledger& from);
[[nodiscard]] ledger::AccessPtr import_access(const frozen::ledger::Access& old);
[[nodiscard]] delivery::Checkpoint import_notes(const frozen::delivery::Checkpoint& old);

}  // namespace hollowmere::converter
