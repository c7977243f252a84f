#include "replica/founding.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <optional>
#include <random>
#include <string>

#include "base/codec.h"
#include "replica/file.h"
#include "replica/layout.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

// In place of the seal of an override that has ended.
constexpr const char* kEnded = "ended";

struct Written {
  Lineage lineage;
  std::string seal;  // empty without the override
  std::vector<std::uint64_t> replaces;
  std::uint64_t serial = 0;  // random, and the same in each copy; 0 from release 0.5.0
  TAGS(lineage = 1, seal = 2, replaces = 3, serial = 4);
};

// A copy of the file is another file. An image of the whole disk has the same one, but its machine has started again.
std::string seal_of(const File& file) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return file.identity() + " " + boot;
}

// The file itself can come back too: with a file system that is rolled back, or after a copy has run in its place. So
// the override's end is also noted in the machine's memory, which lasts just as long as the seal.
fs::path tombstone_of(const Written& written) {
  return fmt::format("/dev/shm/hollowmere-override-{:x}-{:x}", written.lineage.origin, written.serial);
}

std::optional<Written> read_written(const fs::path& path) {
  const std::string bytes = read_what_is_left(path).bytes;
  const auto payload = read_frame(bytes, {});
  return payload ? std::optional(decode<Written>(*payload)) : std::nullopt;
}

void write_written(const File& file, const Written& written) {
  const std::string payload = encode(written);
  file.write(0, frame_header({}, payload) + payload);
  file.sync_data();
}

}  // namespace

void write_founding(const fs::path& directory, const Lineage& lineage, const Founding& founding) {
  const File file(directory / kFoundingName, O_RDWR | O_CREAT | O_EXCL);
  std::random_device entropy;
  write_written(file, {lineage, founding.founder ? seal_of(file) : "", founding.replaces,
                       std::uniform_int_distribution<std::uint64_t>()(entropy)});
}

Founding read_founding(const fs::path& directory, const Lineage& lineage) {
  const fs::path path = directory / kFoundingName;
  const std::optional<Written> written = read_written(path);
  if (!written || written->lineage != lineage) return {};
  std::error_code unknown;
  const bool has_ended = fs::exists(tombstone_of(*written), unknown);
  return {!has_ended && written->seal == seal_of(File(path, O_RDONLY)), written->replaces};
}

void end_founding(const fs::path& directory) {
  const fs::path path = directory / kFoundingName;
  if (!fs::exists(path)) return;
  std::optional<Written> written = read_written(path);
  if (written && written->seal == kEnded) return;
  const bool was_override = written && !written->seal.empty();
  // A machine that has no such place still has the seal, so a failure here is no reason to stop.
  if (was_override) ::mknod(tombstone_of(*written).c_str(), S_IFREG | S_IRUSR, 0);
  const File file(path, O_WRONLY | O_TRUNC);
  file.sync_all();
  if (!was_override || written->replaces.empty()) return void(fs::remove(path));
  // The history has begun without some members, which may still come with the data of a cluster that it replaces.
  written->seal = kEnded;
  write_written(file, *written);
}

}  // namespace hollowmere::replica
