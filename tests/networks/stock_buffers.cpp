// Preloaded, it gives one process the limits on socket buffers that most Linux machines have. The kernel's own,
// net.core.wmem_max and rmem_max, are the whole machine's, so a test must not set them.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <algorithm>

extern "C" int setsockopt(int fd, int level, int optname, const void* optval, socklen_t optlen) noexcept {
  constexpr int kStockLimit = 212'992;
  int capped = 0;
  if (level == SOL_SOCKET && (optname == SO_SNDBUF || optname == SO_RCVBUF)) {
    capped = std::min(*static_cast<const int*>(optval), kStockLimit);
    optval = &capped;
  }
  return static_cast<int>(syscall(SYS_setsockopt, fd, level, optname, optval, optlen));
}
