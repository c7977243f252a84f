// The linker sends the allocator's calls of mmap here. The allocator asks for more at a time the more a thread has
// used, so a large ledger gets huge pages, which makes each cache miss far cheaper, and a small process stays small.

#include "allocator/pages.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <thread>

const char* malloc_conf = "max_background_threads:1,dirty_decay_ms:2000";

namespace hollowmere::allocator {
namespace {

constexpr std::ptrdiff_t kHugePage = 2 << 20;
constexpr std::ptrdiff_t kLead = 2 * kHugePage;
// A heap that has yet to need a mapping this large grows too little to be worth a thread, or the memory.
constexpr std::size_t kGrowing = 6 << 20;

void touch_pages(int requests) {
  pthread_setname_np(pthread_self(), "page-toucher");
  // Otherwise free pages are given back only by their thread's later calls, which an idle planner never makes.
  bool on = true;
  mallctl("background_thread", nullptr, nullptr, &on, sizeof on);
  for (Frontier range; read(requests, &range, sizeof range) == sizeof range;)
    madvise(range.begin, range.end - range.begin, MADV_POPULATE_WRITE);
}

void ask_to_touch(Frontier range) {
  static std::atomic_flag is_started;
  static std::atomic<int> requests = -1;
  if (std::array<int, 2> ends{}; !is_started.test_and_set() && pipe2(ends.data(), O_CLOEXEC) == 0) {
    fcntl(ends[1], F_SETFL, O_NONBLOCK);
    std::thread(touch_pages, ends[0]).detach();
    requests = ends[1];
  }
  // If the request is lost, the user of the pages touches them.
  [[maybe_unused]] const ssize_t written = write(requests, &range, sizeof range);
}

}  // namespace

constinit thread_local Frontier frontier;

// The allocator uses a mapping from its lowest address up.
void advance_frontier(char* block) {
  block -= reinterpret_cast<std::uintptr_t>(block) % kHugePage;
  frontier.begin = block + std::min(kHugePage, frontier.end - block);
  ask_to_touch({frontier.begin, frontier.begin + std::min(kLead, frontier.end - frontier.begin)});
}

}  // namespace hollowmere::allocator

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names
extern "C" void* __real_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset);

extern "C" void* __wrap_mmap(void* address, std::size_t bytes, int protection, int flags, int file, off_t offset) {
  constexpr std::size_t kLarge = 4 << 20;
  void* const mapped = __real_mmap(address, bytes, protection, flags, file, offset);
  if (mapped == MAP_FAILED || (flags & MAP_ANONYMOUS) == 0 || bytes < kLarge) return mapped;
  madvise(mapped, bytes, MADV_HUGEPAGE);
  if (bytes >= hollowmere::allocator::kGrowing)
    hollowmere::allocator::frontier = {static_cast<char*>(mapped), static_cast<char*>(mapped) + bytes};
  return mapped;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
