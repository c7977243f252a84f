#pragma once

// The first touch of a huge page stops its thread while the kernel clears it, and on a virtual machine while the host
// finds memory for it. That can take ten milliseconds. So another thread touches the next few pages of a growing heap.

#include <cstddef>

namespace hollowmere::allocator {

// The part of this thread's newest large mapping that it is yet to come near.
struct Frontier {
  char* begin = nullptr;
  char* end = nullptr;
};

extern constinit thread_local Frontier frontier;

void advance_frontier(char* block);

// For each small block, outside the allocator.
inline void note_use(void* block) {
  if (block >= frontier.begin && block < frontier.end) [[unlikely]]
    advance_frontier(static_cast<char*>(block));
}

}  // namespace hollowmere::allocator
