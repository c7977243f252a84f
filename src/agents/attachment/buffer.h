#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "format/limits.h"

namespace hollowmere::attachment {

// The most that an attached chain may send from its source or from a stage.
inline constexpr std::size_t kLargestFrame = format::kMaxAttachedBytes;

class Arena;

// A frame's bytes, often in memory that a program shares. Copies name the same bytes, which stay valid until the last
// copy is gone, whatever becomes of the program. A program can change what it wrote at any time, so never parse them.
class Buffer {
 public:
  Buffer() = default;
  // In the agent's own memory, and not cleared.
  explicit Buffer(std::size_t size);
  static Buffer copy_of(std::string_view bytes);

  [[nodiscard]] std::byte* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::span<std::byte> bytes() const { return {data(), size_}; }
  [[nodiscard]] std::string_view text() const { return {reinterpret_cast<const char*>(data()), size_}; }
  [[nodiscard]] Buffer first(std::size_t size) const { return part(0, size); }
  [[nodiscard]] Buffer part(std::size_t offset, std::size_t size) const;
  // Copies the bytes to that place in it. Several threads may fill different parts.
  void fill(std::size_t offset, std::span<const std::byte> bytes) const;

 private:
  friend class Arena;
  Buffer(std::shared_ptr<std::byte[]> data, std::size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<std::byte[]> data_;
  std::size_t size_ = 0;
};

}  // namespace hollowmere::attachment
