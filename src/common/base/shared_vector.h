#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace hollowmere {

// A sequence whose frozen copies share its storage, chunk by chunk, so that another thread can read a large table
// without the owner stopping to copy it. Positions stay the same when items leave at the front.
template <class T>
class SharedVector {
 public:
  SharedVector() = default;
  SharedVector(SharedVector&&) noexcept = default;
  SharedVector& operator=(SharedVector&&) noexcept = default;
  SharedVector& operator=(const SharedVector&) = delete;
  ~SharedVector() = default;

  [[nodiscard]] std::size_t size() const { return end_ - begin_; }
  [[nodiscard]] std::size_t begin_position() const { return begin_; }
  [[nodiscard]] std::size_t end_position() const { return end_; }

  const T& operator[](std::size_t position) const {
    return chunks_[position / kChunk - begin_ / kChunk].items->data()[position % kChunk];
  }

  T& edit(std::size_t position) {
    if (edited_) edited_->push_back(position);
    Chunk& chunk = chunks_[position / kChunk - begin_ / kChunk];
    if (chunk.era != era_) chunk = {era_, std::make_shared<Items>(*chunk.items)};
    return (*chunk.items)[position % kChunk];
  }

  void push_back(T item) {
    if (end_ % kChunk == 0) chunks_.push_back({era_, std::make_shared<Items>()});
    edit(end_++) = std::move(item);
  }

  void pop_front() {
    edit(begin_) = T{};
    if (++begin_ % kChunk == 0) chunks_.pop_front();
  }

  void grow(std::size_t end, const T& item = {}) {
    while (end_ < end) push_back(item);
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t position = begin_; position < end_; ++position) visit((*this)[position]);
  }

  // From here on, it lists the positions that are written to.
  void note_edits() { edited_.emplace(); }
  [[nodiscard]] std::vector<std::size_t> take_edited() { return std::exchange(*edited_, {}); }

  // From here on, each side copies a chunk before it first writes to it.
  [[nodiscard]] SharedVector freeze() {
    ++era_;
    return SharedVector(*this);
  }

 private:
  static constexpr std::size_t kChunk = 128;

  using Items = std::array<T, kChunk>;

  struct Chunk {
    std::uint64_t era = 0;
    std::shared_ptr<Items> items;
  };

  SharedVector(const SharedVector&) = default;

  std::deque<Chunk> chunks_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::uint64_t era_ = 0;
  std::optional<std::vector<std::size_t>> edited_;
};

}  // namespace hollowmere
