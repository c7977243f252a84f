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
constexpr int kNoSocket = -1;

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

Copier::Aheads::iterator Copier::find_copy(const Buffer& from, const Arena& arena, std::size_t limit) {
  const auto [first, end] = ahead_.equal_range(from.data());
  const auto found = std::find_if(first, end, [&](const auto& one) {
    return one.second.to.size() >= from.size() && arena.offset_of(one.second.to, limit);
  });
  return found == end ? ahead_.end() : found;
}

void Copier::copy_ahead(const Buffer& from, Arena& arena, std::size_t limit, HostTime until) {
  if (arena.offset_of(from, arena.size()) || find_copy(from, arena, limit) != ahead_.end()) return;
  const std::optional<Buffer> to = arena.allocate(from.size(), limit);
  if (!to) return;
  const auto entry = ahead_.emplace(from.data(), Ahead{from, *to, until, std::make_shared<Account>(kNoSocket)});
  next_sweep_ = std::min(next_sweep_, until);
  copy(from, *to, until, entry->second.account);
}

std::optional<Buffer> Copier::take_copy(const Buffer& from, const Arena& arena, std::size_t limit,
                                        const std::shared_ptr<Account>& account) {
  const auto found = find_copy(from, arena, limit);
  if (found == ahead_.end()) return std::nullopt;
  const Ahead ahead = std::move(ahead_.extract(found).mapped());
  const std::scoped_lock lock(mutex_);
  if (ahead.account->parts_left > 0) {
    ++account->parts_left;
    ahead.account->heir = account;
  }
  return ahead.to.first(from.size());
}

void Copier::sweep(HostTime now) {
  if (now < next_sweep_) return;
  std::erase_if(ahead_, [&](const auto& one) { return one.second.until <= now; });
  next_sweep_ = host_time(kNever);
  for (const auto& [bytes, ahead] : ahead_) next_sweep_ = std::min(next_sweep_, ahead.until);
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
    lock.lock();
    Account* account = part.account.get();
    while (account != nullptr && --account->parts_left == 0 && account->socket == kNoSocket)
      account = account->heir.get();
    if (account == nullptr || account->parts_left > 0) continue;
    settled_.push_back(account->socket);
    lock.unlock();
    eventfd_write(bell_.get(), 1);
  }
}

}  // namespace hollowmere::attachment
