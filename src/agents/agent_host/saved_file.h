#pragma once

// What the files have in common that an agent leaves for its next process.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace hollowmere::agent_host {

// A number that changes when the machine boots.
std::uint64_t this_boot();

// Replaces the file, with a checksum before the bytes, and returns once it is on the disk. Throws system_error.
void write_checked(const std::filesystem::path& file, std::string_view bytes);
// Nothing if the file is missing or damaged.
std::optional<std::string> read_checked(const std::filesystem::path& file);

}  // namespace hollowmere::agent_host
