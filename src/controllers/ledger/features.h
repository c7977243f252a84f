#pragma once

#include <cstdint>

#include "model/feature_version.h"

namespace hollowmere::ledger {

// Throws DecodeError if this build is too old for a cluster at that version.
void require_support(std::uint32_t feature_version);

}  // namespace hollowmere::ledger
