#pragma once

#include <cstdint>
#include <filesystem>

#include "controller/restored_access.h"

namespace hollowmere::server {

// Reads the ledgers of that cluster in the folders replaced-N of a data directory. That takes long for a large one, so
// it leaves what it has found in each folder, for the next start. A folder that cannot be read tells nothing.
// Only the ledger that made way for this very epoch tells which tokens were in force.
controller::FormerAccess read_former_access(const std::filesystem::path& directory, std::uint64_t cluster,
                                            std::uint64_t epoch);

}  // namespace hollowmere::server
