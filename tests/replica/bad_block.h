#pragma once

#include <cstdint>
#include <filesystem>

namespace hollowmere::replica {

// While it lives, this program gets EIO when it reads the block of the file that holds that byte.
class BadBlock {
 public:
  BadBlock(const std::filesystem::path& file, std::uint64_t offset);
  ~BadBlock();
  BadBlock(const BadBlock&) = delete;
  BadBlock& operator=(const BadBlock&) = delete;
};

}  // namespace hollowmere::replica
