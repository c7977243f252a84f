// The linker sends the allocator's calls of mmap and madvise here.

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>

const char* malloc_conf = "max_background_threads:1,dirty_decay_ms:2000";

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names
extern "C" void* __real_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset);
extern "C" int __real_madvise(void* address, std::size_t bytes, int advice);

// The allocator asks for more at a time the more a thread has used, so a large ledger gets huge pages, which makes each
// cache miss far cheaper, and a small process stays small.
extern "C" void* __wrap_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset) {
  constexpr std::size_t kLarge = 4 << 20;
  void* const mapped = __real_mmap(address, bytes, protection, flags, file, offset);
  if (mapped != MAP_FAILED && (flags & MAP_ANONYMOUS) != 0 && bytes >= kLarge) madvise(mapped, bytes, MADV_HUGEPAGE);
  return mapped;
}

// A huge page of which a part is given back stays split. Otherwise the kernel would fill the hole to join it again, and
// the process would grow for hours by memory that the allocator takes to be gone.
extern "C" int __wrap_madvise(void* address, std::size_t bytes, int advice) {
  constexpr std::uintptr_t kHugePage = 2 << 20;
  if (advice == MADV_DONTNEED) {
    for (char* const end : {static_cast<char*>(address), static_cast<char*>(address) + bytes}) {
      const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(end) % kHugePage;
      if (offset != 0) __real_madvise(end - offset, kHugePage, MADV_NOHUGEPAGE);
    }
  }
  return __real_madvise(address, bytes, advice);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
