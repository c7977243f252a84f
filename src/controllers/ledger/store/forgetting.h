#pragma once

// The ledger's lists of the past are bounded in count, and also in the bytes that they take once packed. Packing is a
// chore, whose progress differs between controllers. So the leader measures, and all forget at the same entry of the
// log.

#include <cstddef>
#include <optional>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Nothing if each list fits in its share, which is twice or half as many bytes.
std::optional<Forget> what_to_forget(const Tables& tables, std::size_t most_bytes);

}  // namespace hollowmere::ledger
