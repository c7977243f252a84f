#include "replica/interruption.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

namespace {

using hollowmere::replica::Interruption;

int calls_left = -1;
Interruption::Kind how = Interruption::killed;

template <class... Arguments>
long call(long number, Arguments... arguments) {
  if (calls_left > 0) {
    --calls_left;
  } else if (calls_left == 0) {
    if (how == Interruption::killed) ::_exit(Interruption::kKilledStatus);
    errno = ENOSPC;
    return -1;
  }
  return ::syscall(number, arguments...);
}

}  // namespace

// These take the place of the C library's.
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return call(SYS_pwrite64, descriptor, bytes, size, offset);
}
extern "C" int fsync(int descriptor) { return static_cast<int>(call(SYS_fsync, descriptor)); }
extern "C" int fdatasync(int descriptor) { return static_cast<int>(call(SYS_fdatasync, descriptor)); }
extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  return static_cast<int>(call(SYS_mkdirat, AT_FDCWD, path, mode));
}
extern "C" int rename(const char* from, const char* to) noexcept {
  return static_cast<int>(call(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0));
}

namespace hollowmere::replica {

Interruption::Interruption(Kind kind, int calls) {
  how = kind;
  calls_left = calls;
}

Interruption::~Interruption() { calls_left = -1; }

}  // namespace hollowmere::replica
