#pragma once

// From formats 1 to 3 into today's structs. Fields and enumerators are mapped by name, and a field that did not exist
// then keeps its default.

#include <string_view>

#include "delivery/record.h"
#include "ledger/tables.h"
#include "legacy/replay.h"

namespace hollowmere::legacy {

// Each throws DecodeError.
[[nodiscard]] ledger::Tables convert(const Tables& old);
[[nodiscard]] delivery::Checkpoint convert_notes(std::string_view bytes);

}  // namespace hollowmere::legacy
