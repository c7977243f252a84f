// The linker sends operator new here. Much of a controller's memory is freed by another thread than the one that uses
// it next, so a new block is in no near cache, and the next change of a reference count waits for all writes to it.
// So each thread takes its blocks one ahead, and starts to fetch each long before it is used.

#include <array>
#include <cstddef>
#include <utility>

#include "allocator/pages.h"
#include "base/prefetch.h"

namespace {

// Between these, the allocator's sizes are multiples of the step, so a rounded block is of the size that is freed.
constexpr std::size_t kStep = 16;
constexpr std::size_t kLargest = 768;

constinit thread_local std::array<void*, kLargest / kStep + 1> ahead{};  // by steps
constinit thread_local bool is_ending = false;

struct GiveBack {
  ~GiveBack() {
    is_ending = true;
    for (void* block : ahead) operator delete(block);
  }
};

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names
extern "C" void* __real__Znwm(std::size_t bytes);

extern "C" void* __wrap__Znwm(std::size_t bytes) {
  if (bytes < kStep || bytes > kLargest || is_ending) return __real__Znwm(bytes);
  const std::size_t steps = (bytes + kStep - 1) / kStep;
  void* const next = __real__Znwm(steps * kStep);
  hollowmere::prefetch<hollowmere::Access::write>(static_cast<const char*>(next), steps * kStep);
  hollowmere::allocator::note_use(next);
  if (void* const block = std::exchange(ahead[steps], next)) return block;
  static thread_local const GiveBack when_the_thread_ends;
  return __real__Znwm(bytes);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
