#include "base/files.h"

#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

#include "base/descriptor.h"

namespace hollowmere {
namespace {

bool write_new(const std::string& path, std::string_view content, mode_t mode) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return false;
  const std::unique_ptr<FILE, int (*)(FILE*)> out(fdopen(descriptor, "wb"), std::fclose);
  return std::fwrite(content.data(), 1, content.size(), out.get()) == content.size() && std::fflush(out.get()) == 0 &&
         fsync(descriptor) == 0;
}

// A folder that may be written but not read cannot be synced, and neither can one on some network file systems.
bool sync_folder_of(const std::filesystem::path& file) {
  const Descriptor folder(open(std::filesystem::absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  return folder ? fsync(folder.get()) == 0 || errno == EINVAL : errno == EACCES;
}

}  // namespace

void replace_file(const std::filesystem::path& file, std::string_view content, mode_t mode) {
  const std::string draft = file.string() + "." + std::to_string(getpid()) + ".tmp";
  unlink(draft.c_str());
  if (write_new(draft, content, mode) && std::rename(draft.c_str(), file.c_str()) == 0 && sync_folder_of(file)) return;
  const int cause = errno;
  unlink(draft.c_str());
  throw std::system_error(cause, std::generic_category(), "cannot write " + file.string());
}

void remove_file(const std::filesystem::path& file) {
  if (unlink(file.c_str()) == 0 && sync_folder_of(file)) return;
  const int cause = errno;
  throw std::system_error(cause, std::generic_category(), "cannot remove " + file.string());
}

}  // namespace hollowmere
