#pragma once

// What the member that was seeded needs until its history's first election, in a file of its own. The right to start
// with a bare majority must work once, but whatever a file says comes back with each copy of it. So the right is tied
// to the file itself, and to the present boot of its machine.

#include <cstdint>
#include <filesystem>
#include <vector>

#include "replica/types.h"

namespace hollowmere::replica {

struct Founding {
  bool founder = false;
  std::vector<std::uint64_t> replaces;
};

void write_founding(const std::filesystem::path& directory, const Lineage& lineage, const Founding& founding);
// Empty if the file is missing, damaged or of another history.
[[nodiscard]] Founding read_founding(const std::filesystem::path& directory, const Lineage& lineage);
// For good, also for whoever keeps a hard link to the file.
void end_founding(const std::filesystem::path& directory);

}  // namespace hollowmere::replica
