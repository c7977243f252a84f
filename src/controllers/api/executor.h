#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/priority.h"
#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace hollowmere::api {

// Threads that run posted tasks. Whoever may post late shares ownership: after stop(), tasks are dropped.
class Executor {
 public:
  using Task = std::function<void()>;

  Executor(const char* name, unsigned threads, Priority priority = Priority::normal);
  ~Executor();
  Executor(const Executor&) = delete;
  Executor& operator=(const Executor&) = delete;

  void post(Task task);
  [[nodiscard]] bool runs_this_thread() const;
  void post_after(Micros delay, Task task);

  // Waits for the running tasks. The others are kept, so that several executors can halt before any is emptied.
  void halt();
  // Also destroys the waiting tasks, and with them the sockets and timers that they own.
  void stop();

  // Valid until stop().
  [[nodiscard]] boost::asio::io_context& context() { return *context_; }

 private:
  std::mutex mutex_;
  bool halted_ = false;
  std::unique_ptr<boost::asio::io_context> context_;
  std::vector<std::thread> threads_;
};

using ExecutorPtr = std::shared_ptr<Executor>;

}  // namespace hollowmere::api
