#include "api/executor.h"

#include <pthread.h>
#include <utility>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/log.h"

namespace hollowmere::api {

namespace asio = boost::asio;

namespace {

thread_local const Executor* running = nullptr;

// These threads only read the ledger, so a fault in one task is no reason to stop the controller.
void run_tasks(asio::io_context& context) {
  while (!context.stopped()) {
    try {
      context.run();
    } catch (const std::exception& error) {
      log(Level::error, "call_failed", {{"cause", error.what()}});
    }
  }
}

}  // namespace

Executor::Executor(const char* name, unsigned threads, Priority priority)
    : context_(std::make_unique<asio::io_context>(static_cast<int>(threads))) {
  for (unsigned index = 0; index < threads; ++index) {
    threads_.emplace_back([this, name, priority, work = asio::make_work_guard(*context_)] {
      pthread_setname_np(pthread_self(), name);
      set_thread_priority(priority);
      running = this;
      run_tasks(*context_);
    });
  }
}

Executor::~Executor() { stop(); }

void Executor::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (!halted_) asio::post(*context_, std::move(task));
}

bool Executor::runs_this_thread() const { return running == this; }

void Executor::post_after(Micros delay, Task task) {
  const std::lock_guard lock(mutex_);
  if (halted_) return;
  auto timer = std::make_shared<asio::steady_timer>(*context_, std::chrono::microseconds(delay));
  timer->async_wait([timer, task = std::move(task)](boost::system::error_code /*error*/) { task(); });
}

void Executor::halt() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(halted_, true)) return;
  }
  context_->stop();
  for (std::thread& thread : threads_) thread.join();
}

void Executor::stop() {
  halt();
  context_.reset();
}

}  // namespace hollowmere::api
