#include "server/history.h"

#include <algorithm>

#include "base/check.h"

namespace hollowmere::server {
namespace {

// Counts its parts that take up to a few hundred bytes each.
std::size_t weight_of(const Chain& status) {
  constexpr std::size_t kRunsInAPart = 16;
  std::size_t weight = status.spec->labels.size();
  for (const Stage& stage : status.spec->stages)
    weight += 1 + stage.needs.size() + stage.on.size() / kRunsInAPart + stage.wcet_us_on.size();
  for (const Holding& holding : status.grants) {
    for (const Hop& hop : holding.grant->hops) weight += 1 + hop.runs.size() / kRunsInAPart;
  }
  return weight;
}

}  // namespace

void History::restart(Revision revision) {
  const std::lock_guard lock(mutex_);
  chunks_.clear();
  loose_.clear();
  base_ = revision;
  size_ = 0;
}

void History::append(std::vector<ChainPtr> events) {
  const std::lock_guard lock(mutex_);
  const std::size_t full_before = size_ / kChunk;
  for (ChainPtr& event : events) {
    CHECK(event->revision == base_ + size_ + 1);
    if (size_ % kChunk == 0) {
      chunks_.push_back(std::make_shared<Chunk>());
      loose_.emplace_back(Chunk::packing(chunks_.back()), 0);
    }
    loose_.back().second += weight_of(*event);
    chunks_.back()->fill(size_++ % kChunk, std::move(event));
    if (size_ % kChunk != 0) continue;
    std::size_t weight = 0;
    for (const auto& chunk : loose_) weight += chunk.second;
    for (; loose_.size() > kLooseChunks || weight > kLooseWeight; loose_.pop_front()) {
      weight -= loose_.front().second;
      chores_.push_back(std::move(loose_.front().first));
    }
  }
  const std::size_t excess = size_ / kChunk > full_before ? ledger::excess_pages(chunks_, most_bytes_) : 0;
  const std::size_t kept = std::min(kept_, size_ - excess * kChunk);
  for (; size_ >= kept + kChunk; size_ -= kChunk, base_ += kChunk) chunks_.pop_front();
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
