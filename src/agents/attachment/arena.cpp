#include "attachment/arena.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <bit>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstdint>

#include "../../../sdk/hollowmere.h"
#include "base/check.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kBytes = HM_MEMORY_BYTES;
constexpr std::size_t kPage = 4096;

}  // namespace

Buffer::Buffer(std::size_t size) : data_(std::make_shared_for_overwrite<std::byte[]>(size)), size_(size) {}

Buffer Buffer::first(std::size_t size) const {
  CHECK(size <= size_);
  return {data_, size};
}

std::shared_ptr<Arena> Arena::make() {
  Descriptor file(memfd_create("hollowmere-frames", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), kBytes) != 0 || fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return nullptr;
  }
  void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return nullptr;
  madvise(memory, kBytes, MADV_DONTDUMP);
  return std::shared_ptr<Arena>(new Arena(std::move(file), static_cast<std::byte*>(memory)));
}

// Freeing all that a program may have touched takes up to 0.2 s, which other chains' frames cannot wait for.
struct Arena::Sweeper {
  Sweeper() {
    // It would inherit the real-time priority of the thread that carries frames.
    boost::asio::post(thread, [ordinary = sched_param{}] { sched_setscheduler(0, SCHED_OTHER, &ordinary); });
  }

  boost::asio::thread_pool thread{1};
};

Arena::Arena(Descriptor file, std::byte* memory) : file_(std::move(file)), memory_(memory) {
  static const auto kSweeper = std::make_shared<Sweeper>();
  sweeper_ = kSweeper;
}

Arena::~Arena() {
  boost::asio::post(sweeper_->thread, [file = std::move(file_), memory = memory_] { munmap(memory, kBytes); });
}

bool Arena::seal() const { return fcntl(file_.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0; }

bool Arena::is_sealed() const { return (fcntl(file_.get(), F_GET_SEALS) & F_SEAL_FUTURE_WRITE) != 0; }

std::optional<Buffer> Arena::allocate(std::size_t size) {
  if (size > kLargestFrame) return std::nullopt;
  const std::size_t room = std::bit_ceil(std::max(size, kPage));
  std::vector<std::byte*>& spare = free_.at(std::bit_width(room));
  std::unique_lock lock(mutex_);
  if (spare.empty()) {
    if (room > kBytes - used_) return std::nullopt;
    spare.push_back(memory_ + used_);
    used_ += room;
  }
  std::byte* start = spare.back();
  spare.pop_back();
  lock.unlock();
  const auto give_back = [self = shared_from_this(), &spare](std::byte* freed) {
    const std::scoped_lock held(self->mutex_);
    spare.push_back(freed);
  };
  return Buffer(std::shared_ptr<std::byte[]>(start, give_back), size);
}

std::optional<std::size_t> Arena::offset_of(const Buffer& buffer) const {
  const std::size_t offset = std::bit_cast<std::uintptr_t>(buffer.data()) - std::bit_cast<std::uintptr_t>(memory_);
  return offset < kBytes ? std::optional(offset) : std::nullopt;
}

}  // namespace hollowmere::attachment
