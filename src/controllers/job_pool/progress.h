#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace hollowmere::job_pool {

// What other threads can see of a job, and ask of it.
struct Progress {
  std::atomic<std::size_t> done = 0;
  std::atomic<std::size_t> total = 0;
  std::atomic<std::size_t> looks_at_moves = 0;  // rises while its request waits for other chains to move
  std::atomic<bool> abandoned = false;          // nobody wants the result, so the job should return at its next chance
};
using ProgressPtr = std::shared_ptr<Progress>;

}  // namespace hollowmere::job_pool
