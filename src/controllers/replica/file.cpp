#include "replica/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <system_error>
#include <thread>
#include <utility>

#include "replica/store.h"

namespace hollowmere::replica {

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) fail("open");
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

File::File(File&& other) noexcept : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

std::uint64_t File::size() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) fail("read");
  return status.st_size;
}

std::string File::identity() const {
  struct statx status {};
  if (::statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) fail("read");
  return fmt::format("{} {}.{:09}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

void File::read(std::uint64_t offset, std::span<char> bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = ::pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("read");
    if (count == 0) return;
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void File::write(std::uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("write");
    bytes.remove_prefix(count);
    offset += count;
  }
}

void File::write_gently(std::uint64_t offset, std::string_view bytes) const {
  constexpr std::size_t kStep = 1 << 20;
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kStep - offset % kStep);
    write(offset, part);
    bytes.remove_prefix(part.size());
    offset += part.size();
    if (offset % kStep == 0) sync_data();
  }
}

void File::free_gently() const {
  constexpr off_t kStep = 4 << 20;
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) fail("read");
  if (status.st_nlink > 0) return;  // someone keeps a hard link to it
  for (off_t size = status.st_size - kStep; size > 0; size -= kStep) {
    truncate(size);
    sync_all();
  }
}

void File::truncate(std::uint64_t size) const {
  if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) fail("truncate");
}

void File::take_owner_of(const File& other) const {
  struct stat status {};
  if (::fstat(other.descriptor_, &status) != 0) other.fail("read");
  if (status.st_uid != ::geteuid() && ::fchown(descriptor_, status.st_uid, status.st_gid) != 0) fail("give away");
}

// A failed sync is never tried again: the kernel may have dropped the pages, and would then report success.
void File::sync_data() const {
  if (::fdatasync(descriptor_) != 0) fail("sync");
}

void File::sync_all() const {
  if (::fsync(descriptor_) != 0) fail("sync");
}

void File::rename(std::filesystem::path to) {
  if (std::rename(path_.c_str(), to.c_str()) != 0) fail("rename");
  path_ = std::move(to);
}

void File::lock() const {
  // A process that was killed keeps its lock until the kernel has freed its memory.
  constexpr int kTries = 100;
  for (int tried = 0; tried < kTries; ++tried) {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return;
    if (errno != EWOULDBLOCK) fail("lock");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  throw StoreError(fmt::format("{} is in use by another process", path_.string()));
}

void File::fail(std::string_view action) const {
  const int error = errno;
  throw StoreError(fmt::format("cannot {} {}: {}", action, path_.string(), std::generic_category().message(error)),
                   error);
}

Contents read_what_is_left(const std::filesystem::path& path) {
  constexpr std::size_t kBlock = 4 << 10;
  Contents contents;
  const auto attempt = [&](std::uint64_t offset, const auto& work) {
    try {
      work();
    } catch (const StoreError& error) {
      const int cause = error.error_number;
      // A file system that keeps checksums reports a wrong one as either of the last two.
      if (cause == EIO || cause == EBADMSG || cause == EUCLEAN) {
        contents.unreadable_at = offset;
      } else if (cause == ENOENT) {
        contents.missing = true;
      } else {
        throw;
      }
    }
  };
  attempt(0, [&] {
    const File file(path, O_RDONLY);
    contents.bytes.resize(file.size());
    attempt(0, [&] { file.read(0, contents.bytes); });
    if (!std::exchange(contents.unreadable_at, std::nullopt)) return;
    for (std::size_t at = 0; at < contents.bytes.size(); at += kBlock) {
      attempt(at, [&] {
        file.read(at, std::span(contents.bytes).subspan(at, std::min(kBlock, contents.bytes.size() - at)));
      });
    }
  });
  return contents;
}

}  // namespace hollowmere::replica
