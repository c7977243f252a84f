#include "attachment/copier.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/machine.h"

namespace hollowmere::attachment {
namespace {

// Such a copy takes no longer than waking another thread.
constexpr std::size_t kMostAtOnce = 128 << 10;
// About 0.1 ms of work, after which a frame that is due sooner gets the thread.
constexpr std::size_t kPartBytes = 1 << 20;
// Ahead of all ordinary work, and behind any program that has a real-time priority of its own.
constexpr int kRealTimePriority = 1;

}  // namespace

Copier::Copier(std::size_t threads) : most_threads_(threads), bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  CHECK(bell_ && sem_init(&calls_, 0, 0) == 0);
}

Copier::~Copier() {
  {
    const std::scoped_lock lock(mutex_);
    parts_.clear();
  }
  for (std::size_t count = 0; count < threads_.size(); ++count) sem_post(&calls_);
  threads_.clear();
  sem_destroy(&calls_);
}

void Copier::copy(const Buffer& from, const Buffer& to, HostTime due, const std::shared_ptr<Account>& account) {
  if (most_threads_ == 0 || from.size() <= kMostAtOnce) return to.fill(0, from.bytes());
  while (threads_.size() < most_threads_) threads_.emplace_back([this] { work(); });
  const std::size_t count = (from.size() + kPartBytes - 1) / kPartBytes;
  account->parts_left += count;
  {
    const std::scoped_lock lock(mutex_);
    for (std::size_t index = 0; index < count; ++index)
      parts_.emplace(due, Part{from, to, index * kPartBytes, account});
  }
  for (std::size_t index = 0; index < count; ++index) sem_post(&calls_);
}

std::vector<int> Copier::take_settled() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  const std::scoped_lock lock(mutex_);
  return std::exchange(settled_, {});
}

void Copier::work() {
  pthread_setname_np(pthread_self(), "copier");
  ask_for_real_time(kRealTimePriority);
  while (true) {
    if (sem_wait(&calls_) != 0) continue;
    std::unique_lock lock(mutex_);
    if (parts_.empty()) return;
    const Part part = std::move(parts_.extract(parts_.begin()).mapped());
    lock.unlock();
    const std::span<const std::byte> rest = part.from.bytes().subspan(part.offset);
    part.to.fill(part.offset, rest.first(std::min(rest.size(), kPartBytes)));
    if (--part.account->parts_left > 0) continue;
    lock.lock();
    settled_.push_back(part.account->socket);
    lock.unlock();
    eventfd_write(bell_.get(), 1);
  }
}

}  // namespace hollowmere::attachment
