#include "server/history.h"

#include <algorithm>

#include "base/check.h"

namespace hollowmere::server {

void History::restart(Revision revision) {
  const std::lock_guard lock(mutex_);
  chunks_.clear();
  base_ = revision;
  size_ = 0;
}

void History::append(std::vector<ChainPtr> events) {
  const std::lock_guard lock(mutex_);
  for (ChainPtr& event : events) {
    CHECK(event->revision == base_ + size_ + 1);
    if (size_ % kChunk == 0) chunks_.push_back(std::make_shared<Chunk>());
    chunks_.back()->fill(size_++ % kChunk, std::move(event));
    if (size_ % kChunk == 0 && size_ > kLoose)
      chores_.push_back(Chunk::packing(chunks_[(size_ - kLoose) / kChunk - 1]));
  }
  for (; size_ >= kept_ + kChunk; size_ -= kChunk, base_ += kChunk) chunks_.pop_front();
}

std::optional<std::vector<ChainPtr>> History::read(Revision after, std::size_t most) const {
  std::unique_lock lock(mutex_);
  if (after < base_) return std::nullopt;
  if (after - base_ >= size_) return std::vector<ChainPtr>{};
  const std::size_t first = after - base_;
  const std::size_t count = std::min(most, size_ - first);
  const std::vector<std::shared_ptr<Chunk>> held(chunks_.begin() + first / kChunk,
                                                 chunks_.begin() + (first + count + kChunk - 1) / kChunk);
  lock.unlock();
  std::vector<ChainPtr> events;
  events.reserve(count);
  for (std::size_t at = first % kChunk; events.size() < count; ++at) {
    events.push_back(held[at / kChunk]->item(at % kChunk));
  }
  return events;
}

}  // namespace hollowmere::server
