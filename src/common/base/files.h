#pragma once

#include <sys/types.h>
#include <filesystem>
#include <string_view>

namespace hollowmere {

// Replaces the file whole or not at all, and returns once a power cut would leave the new one. Throws system_error.
void replace_file(const std::filesystem::path& file, std::string_view content, mode_t mode);
// Returns once a power cut would not bring it back. Throws system_error.
void remove_file(const std::filesystem::path& file);

}  // namespace hollowmere
