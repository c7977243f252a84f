#pragma once

#include <cstdint>

#include "converter/frozen/ledger/tables.h"

namespace frozen::ledger {

// A hash of what has been decided: statuses, grants, health, tokens and counters. It leaves out the sentences for
// people, and does not depend on how any of it is stored. So every release gives the same number for the same ledger.
[[nodiscard]] std::uint64_t fingerprint(const Tables& tables);

}  // namespace frozen::ledger
