#pragma once

// What the ledger withholds until Tables::feature_version allows it.

#include <cstdint>

#include "converter/frozen/model/feature_version.h"
#include "converter/frozen/model/refusal.h"

namespace frozen::ledger {

struct Decide;
struct Tables;

// Throws DecodeError if this build is too old for a cluster at that version.
void require_support(std::uint32_t feature_version);

}  // namespace frozen::ledger
