#include "net/handshakes.h"

#include <pthread.h>

#include <utility>

#include "base/priority.h"

namespace hollowmere::net {

void Handshakes::add(Place place, std::function<void()> step) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  line_.emplace(place, std::move(step));
  if (line_.size() > idle_threads_ && threads_.size() < most_threads_) threads_.emplace_back([this] { serve(); });
  wake_.notify_one();
}

bool Handshakes::run_next() {
  std::unique_lock lock(mutex_);
  if (line_.empty()) return false;
  const auto next = line_.extract(line_.begin());
  lock.unlock();
  next.mapped()();
  return true;
}

void Handshakes::serve() {
  pthread_setname_np(pthread_self(), "handshakes");
  set_thread_priority(Priority::background);  // after a restart, the ledger is being loaded meanwhile
  for (;; run_next()) {
    std::unique_lock lock(mutex_);
    ++idle_threads_;
    wake_.wait(lock, [this] { return is_stopped_ || !line_.empty(); });
    --idle_threads_;
    if (is_stopped_) return;
  }
}

std::size_t Handshakes::waiting() const {
  const std::lock_guard lock(mutex_);
  return line_.size();
}

void Handshakes::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const auto dropped = std::exchange(line_, {});
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  wake_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

}  // namespace hollowmere::net
