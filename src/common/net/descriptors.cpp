#include "net/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>

namespace hollowmere::net {

std::size_t open_file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

// A new descriptor is the lowest that is free. So the highest ones stay free, whoever holds the others.
bool has_room_for(Visitor visitor, int any) {
  const std::size_t limit = open_file_limit();
  const std::size_t spared = std::clamp<std::size_t>(limit / 8, 16, 64) * (visitor == Visitor::client ? 3 : 2) / 2;
  const int next = fcntl(any, F_DUPFD_CLOEXEC, 0);
  if (next < 0) return false;
  close(next);
  return next + spared < limit;
}

}  // namespace hollowmere::net
