#pragma once

#include <atomic>
#include <functional>

#include "server/loop_thread.h"

namespace hollowmere::server {

// Runs one thread's tasks in order. A heavy one goes to a thread of its own, which frees the caller. A light one runs
// at once if none is before it, which saves a hand-over.
class Relay {
 public:
  void run(bool heavy, std::function<void()> task) {
    if (!heavy && waiting_ == 0) return task();
    ++waiting_;
    thread.post([this, task = std::move(task)] {
      task();
      --waiting_;
    });
  }

  LoopThread thread;

 private:
  std::atomic<std::size_t> waiting_ = 0;
};

}  // namespace hollowmere::server
