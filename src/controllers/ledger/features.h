#pragma once

// What the ledger withholds until Tables::feature_version allows it.

#include <cstdint>

#include "model/feature_version.h"
#include "model/refusal.h"

namespace hollowmere::ledger {

struct Decide;
struct Tables;

// Throws DecodeError if this build is too old for a cluster at that version.
void require_support(std::uint32_t feature_version);
// The refusal of a request for something that an older controller or agent would get wrong, while there may be one.
[[nodiscard]] RefusalPtr premature(const Tables& tables, const Decide& decide);

}  // namespace hollowmere::ledger
