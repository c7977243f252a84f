#include "attachment/arena.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <bit>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <utility>

#include "base/check.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kPage = 4096;

}  // namespace

Buffer::Buffer(std::size_t size) : data_(std::make_shared_for_overwrite<std::byte[]>(size)), size_(size) {}

Buffer Buffer::copy_of(std::string_view bytes) {
  Buffer copy(bytes.size());
  std::ranges::copy(std::as_bytes(std::span(bytes)), copy.data());
  return copy;
}

Buffer Buffer::first(std::size_t size) const {
  CHECK(size <= size_);
  return {data_, size};
}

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

// Freeing all that a program may have touched takes up to 0.2 s, which other chains' frames cannot wait for.
struct Arena::Sweeper {
  Sweeper() {
    // It would inherit the real-time priority of the thread that carries frames.
    boost::asio::post(thread, [ordinary = sched_param{}] { sched_setscheduler(0, SCHED_OTHER, &ordinary); });
  }

  boost::asio::thread_pool thread{1};
};

Arena::Arena(Descriptor file, std::byte* memory, std::size_t size)
    : file_(std::move(file)), memory_(memory), size_(size), free_{{0, size}} {
  static const auto kSweeper = std::make_shared<Sweeper>();
  sweeper_ = kSweeper;
}

Arena::~Arena() {
  boost::asio::post(sweeper_->thread,
                    [file = std::move(file_), memory = memory_, size = size_] { munmap(memory, size); });
}

bool Arena::seal() const { return fcntl(file_.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0; }

bool Arena::is_sealed() const { return (fcntl(file_.get(), F_GET_SEALS) & F_SEAL_FUTURE_WRITE) != 0; }

std::optional<Buffer> Arena::allocate(std::size_t size, std::size_t limit) {
  if (size > kLargestFrame) return std::nullopt;
  const std::size_t room = (std::max<std::size_t>(size, 1) + kPage - 1) / kPage * kPage;
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find_if(free_, [&](const auto& one) { return one.second - one.first >= room; });
  if (found == free_.end() || found->first + room > limit) return std::nullopt;
  auto stretch = free_.extract(found);
  const std::size_t offset = std::exchange(stretch.key(), stretch.key() + room);
  if (stretch.key() < stretch.mapped()) free_.insert(std::move(stretch));
  lock.unlock();
  const auto release = [self = shared_from_this(), offset, room](std::byte*) { self->give_back(offset, room); };
  return Buffer(std::shared_ptr<std::byte[]>(memory_ + offset, release), size);
}

void Arena::give_back(std::size_t offset, std::size_t room) {
  const std::scoped_lock lock(mutex_);
  std::size_t end = offset + room;
  if (const auto after = free_.extract(end)) end = after.mapped();
  const auto next = free_.lower_bound(offset);
  const bool joins = next != free_.begin() && std::prev(next)->second == offset;
  (joins ? std::prev(next)->second : free_[offset]) = end;
}

std::optional<std::size_t> Arena::offset_of(const Buffer& buffer, std::size_t limit) const {
  const std::size_t offset = std::bit_cast<std::uintptr_t>(buffer.data()) - std::bit_cast<std::uintptr_t>(memory_);
  return offset < size_ && offset + buffer.size() <= limit ? std::optional(offset) : std::nullopt;
}

}  // namespace hollowmere::attachment
