#include "replica/founding.h"

#include <fcntl.h>

#include <fstream>
#include <string>

#include "base/codec.h"
#include "replica/file.h"
#include "replica/layout.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

struct Written {
  Lineage lineage;
  std::string seal;  // empty without the override
  std::vector<std::uint64_t> replaces;
  TAGS(lineage = 1, seal = 2, replaces = 3);
};

// A copy of the file is another file. An image of the whole disk has the same one, but its machine has started again.
std::string seal_of(const File& file) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return file.identity() + " " + boot;
}

}  // namespace

void write_founding(const fs::path& directory, const Lineage& lineage, const Founding& founding) {
  const File file(directory / kFoundingName, O_RDWR | O_CREAT | O_EXCL);
  const std::string payload = encode(Written{lineage, founding.founder ? seal_of(file) : "", founding.replaces});
  file.write(0, frame_header({}, payload) + payload);
  file.sync_data();
}

Founding read_founding(const fs::path& directory, const Lineage& lineage) {
  const fs::path path = directory / kFoundingName;
  const std::string bytes = read_what_is_left(path).bytes;
  const auto payload = read_frame(bytes, {});
  if (!payload) return {};
  const auto written = decode<Written>(*payload);
  if (written.lineage != lineage) return {};
  return {written.seal == seal_of(File(path, O_RDONLY)), written.replaces};
}

void end_founding(const fs::path& directory) {
  const fs::path path = directory / kFoundingName;
  if (!fs::exists(path)) return;
  File(path, O_WRONLY | O_TRUNC).sync_all();
  fs::remove(path);
}

}  // namespace hollowmere::replica
