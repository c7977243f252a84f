#pragma once

// From formats 1 to 3 into the structs of format 4. Fields and enumerators are mapped by name, and a field that did not
// exist then keeps its default.

#include <string_view>

#include "converter/frozen/delivery/record.h"
#include "converter/frozen/ledger/tables.h"
#include "converter/frozen/legacy/replay.h"

namespace frozen::legacy {

// Each throws DecodeError.
[[nodiscard]] ledger::Tables convert(const Tables& old);
[[nodiscard]] delivery::Checkpoint convert_notes(std::string_view bytes);

}  // namespace frozen::legacy
