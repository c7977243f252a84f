#include "agent_host/saved_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <algorithm>
#include <fstream>

#include "base/files.h"
#include "model/state.h"

namespace hollowmere::agent_host {
namespace {

std::string checksum_of(std::string_view bytes) { return fmt::format("{:016x}", key_of_name(bytes)); }

}  // namespace

std::uint64_t this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return key_of_name(id);
}

void write_checked(const std::filesystem::path& file, std::string_view bytes) {
  replace_file(file, checksum_of(bytes).append(bytes), S_IRUSR | S_IWUSR);
}

std::optional<std::string> read_checked(const std::filesystem::path& file) try {
  std::ifstream in(file, std::ios::binary);
  const std::string content{std::istreambuf_iterator<char>(in), {}};
  std::string bytes = content.substr(std::min(content.size(), checksum_of("").size()));
  return content.starts_with(checksum_of(bytes)) ? std::optional(std::move(bytes)) : std::nullopt;
} catch (const std::ios_base::failure&) {
  return std::nullopt;
}

}  // namespace hollowmere::agent_host
