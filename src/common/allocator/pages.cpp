// The linker sends the allocator's calls of mmap here. The allocator asks for more at a time the more a thread has
// used, so a large ledger gets huge pages, which makes each cache miss far cheaper, and a small process stays small.

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <cstddef>

const char* malloc_conf = "max_background_threads:1,dirty_decay_ms:2000";

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names
extern "C" void* __real_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset);

extern "C" void* __wrap_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset) {
  constexpr std::size_t kLarge = 4 << 20;
  void* const mapped = __real_mmap(address, bytes, protection, flags, file, offset);
  if (mapped != MAP_FAILED && (flags & MAP_ANONYMOUS) != 0 && bytes >= kLarge) madvise(mapped, bytes, MADV_HUGEPAGE);
  return mapped;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
