#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "server/loop_thread.h"

namespace hollowmere::server {

// A thread that takes work off another, and does it in order. Waking it costs more than a small task does, so the
// caller does such a task itself if none is waiting.
class Relay {
 public:
  void start(const std::string& name, OnFatal on_fatal) { thread_.start(name, std::move(on_fatal)); }
  void stop() { thread_.stop(); }

  // Always from the same thread.
  template <class Task>
  void run(bool is_small, Task task) {
    if (is_small && waiting_ == 0) return task();
    ++waiting_;
    thread_.post([this, task = std::move(task)]() mutable {
      task();
      --waiting_;
    });
  }

 private:
  std::atomic<std::size_t> waiting_ = 0;
  LoopThread thread_;
};

}  // namespace hollowmere::server
