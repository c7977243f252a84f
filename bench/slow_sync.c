// Preloaded into a controller, this makes each sync take six seconds while the file named by SLOW_SYNC_FLAG exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) sleep(6);
  return (int)syscall(SYS_fdatasync, descriptor);
}
