#include "attachment/arena.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <bit>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

#include "base/machine.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kPage = 4096;

std::size_t whole_pages(std::size_t bytes) { return (bytes + kPage - 1) / kPage * kPage; }

}  // namespace

std::shared_ptr<Arena> Arena::make(std::size_t bytes) {
  Descriptor file(memfd_create("hollowmere-frames", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return nullptr;
  }
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return nullptr;
  madvise(memory, bytes, MADV_DONTDUMP);
  return std::shared_ptr<Arena>(new Arena(std::move(file), static_cast<std::byte*>(memory), bytes));
}

// Fetching a large frame's pages takes tens of milliseconds, and freeing all that a program may have touched up to 0.2
// s. Other chains' frames cannot wait for either. All but the constructor run on its thread.
struct Arena::Pager {
  Pager() {
    boost::asio::post(thread, [this] {
      // It would inherit the real-time priority of the thread that carries frames.
      const sched_param ordinary{};
      sched_setscheduler(0, SCHED_OTHER, &ordinary);
      pthread_setname_np(pthread_self(), "pager");
      // A spec gives only the most that a frame may have, so these pages may never be needed.
      allowance = static_cast<std::size_t>(usable_bytes() / 4);
    });
  }

  // The memory is mapped until `release`, which comes later on this thread.
  void fetch(const std::weak_ptr<Arena>& arena, std::byte* memory, std::size_t bytes) {
    constexpr int kPopulateForWriting = 23;   // Linux 5.14; before that, pages come at their first touch
    constexpr std::size_t kStep = 256 << 10;  // it holds the lock of the process's mappings
    for (std::size_t& done = fetched[memory]; done < bytes && !arena.expired();) {
      const std::size_t step = std::min(kStep, bytes - done);
      if (step > allowance || madvise(memory + done, step, kPopulateForWriting) != 0) return;
      done += step;
      allowance -= step;
    }
  }
  void release(std::byte* memory, std::size_t bytes) {
    if (const auto entry = fetched.extract(memory)) allowance += entry.mapped();
    munmap(memory, bytes);
  }

  std::size_t allowance = 0;
  std::map<std::byte*, std::size_t> fetched;  // by arena
  boost::asio::thread_pool thread{1};
};

Arena::Arena(Descriptor file, std::byte* memory, std::size_t size)
    : file_(std::move(file)), memory_(memory), size_(size), free_{{0, size}} {
  static const auto kPager = std::make_shared<Pager>();
  pager_ = kPager;
}

Arena::~Arena() {
  boost::asio::post(pager_->thread, [pager = pager_.get(), file = std::move(file_), memory = memory_, size = size_] {
    pager->release(memory, size);
  });
}

void Arena::fetch_pages(std::size_t bytes) {
  bytes = std::min(whole_pages(bytes), size_);
  if (bytes <= asked_for_) return;
  asked_for_ = bytes;
  boost::asio::post(pager_->thread, [pager = pager_.get(), self = weak_from_this(), memory = memory_, bytes] {
    pager->fetch(self, memory, bytes);
  });
}

bool Arena::seal() const { return fcntl(file_.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0; }

bool Arena::is_sealed() const { return (fcntl(file_.get(), F_GET_SEALS) & F_SEAL_FUTURE_WRITE) != 0; }

std::optional<Buffer> Arena::allocate(std::size_t size, std::size_t limit) {
  if (size > kLargestFrame) return std::nullopt;
  const std::size_t room = whole_pages(std::max<std::size_t>(size, 1));
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find_if(free_, [&](const auto& one) { return one.second - one.first >= room; });
  if (found == free_.end() || found->first + room > limit) return std::nullopt;
  const std::size_t offset = std::exchange(found->first, found->first + room);
  if (found->first == found->second) free_.erase(found);
  lock.unlock();
  auto release = [self = shared_from_this(), offset, room](std::byte*) { self->give_back(offset, room); };
  return Buffer(std::shared_ptr<std::byte[]>(memory_ + offset, std::move(release)), size);
}

void Arena::give_back(std::size_t offset, std::size_t room) {
  const std::scoped_lock lock(mutex_);
  auto next = std::ranges::lower_bound(free_, std::pair(offset, offset));
  if (next != free_.end() && next->first == offset + room) {
    next->first = offset;
  } else {
    next = free_.emplace(next, offset, offset + room);
  }
  if (next == free_.begin() || std::prev(next)->second != offset) return;
  std::prev(next)->second = next->second;
  free_.erase(next);
}

std::optional<std::size_t> Arena::offset_of(const Buffer& buffer, std::size_t limit) const {
  const std::size_t offset = std::bit_cast<std::uintptr_t>(buffer.data()) - std::bit_cast<std::uintptr_t>(memory_);
  return offset < size_ && offset + buffer.size() <= limit ? std::optional(offset) : std::nullopt;
}

}  // namespace hollowmere::attachment
