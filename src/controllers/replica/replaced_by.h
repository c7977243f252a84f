#pragma once

#include <cstdint>
#include <string>

namespace hollowmere::replica {

// An empty file of this name says that the files beside it were set aside to make way for that epoch.
inline std::string replaced_by_name(std::uint64_t epoch) { return "made-way-for-epoch-" + std::to_string(epoch); }

}  // namespace hollowmere::replica
