#include "replica/bad_block.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/check.h"

namespace {

constexpr off_t kBlock = 4 << 10;
ino_t bad_file = 0;
off_t bad_start = 0;

}  // namespace

// Takes the place of the C library's. Like the kernel, it first gives what precedes the block.
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  struct stat status {};
  if (bad_file != 0 && ::fstat(descriptor, &status) == 0 && status.st_ino == bad_file && offset < bad_start + kBlock) {
    if (offset >= bad_start) {
      errno = EIO;
      return -1;
    }
    size = std::min<size_t>(size, bad_start - offset);
  }
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}

namespace hollowmere::replica {

BadBlock::BadBlock(const std::filesystem::path& file, std::uint64_t offset) {
  struct stat status {};
  CHECK(::stat(file.c_str(), &status) == 0);
  bad_file = status.st_ino;
  bad_start = static_cast<off_t>(offset) / kBlock * kBlock;
}

BadBlock::~BadBlock() { bad_file = 0; }

}  // namespace hollowmere::replica
