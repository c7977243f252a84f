#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "attachment/buffer.h"
#include "base/descriptor.h"
#include "base/inheriting_mutex.h"

namespace hollowmere::attachment {

// One file in memory that the agent shares with a program, and cuts buffers from. Only its touched pages take memory.
// Its size is sealed, so no program can make the agent's reads fault. The bookkeeping lies outside it.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  // Null if the machine has no descriptor or address space left.
  static std::shared_ptr<Arena> make(std::size_t bytes);
  ~Arena();

  [[nodiscard]] int descriptor() const { return file_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }

  // From now on only the mappings that exist can write. Nobody can punch holes either, which would make the agent's
  // reads wait for a lock in the kernel. Sealing takes that lock too, so a program that has the file seals it itself.
  [[nodiscard]] bool seal() const;
  [[nodiscard]] bool is_sealed() const;

  // Has another thread fetch the pages of its first so many bytes, which are the ones that buffers take first.
  void fetch_pages(std::size_t bytes);

  // For any thread. At the lowest place that is free. Nothing if that would end after `limit`, or if the size is above
  // kLargestFrame.
  std::optional<Buffer> allocate(std::size_t size, std::size_t limit);
  // Nothing unless it lies in here, and ends by `limit`.
  [[nodiscard]] std::optional<std::size_t> offset_of(const Buffer& buffer, std::size_t limit) const;

 private:
  struct Pager;

  Arena(Descriptor file, std::byte* memory, std::size_t size);
  void give_back(std::size_t offset, std::size_t room);

  std::shared_ptr<Pager> pager_;
  Descriptor file_;
  std::byte* memory_;
  std::size_t size_;
  std::size_t asked_for_ = 0;                              // of `fetch_pages`
  InheritingMutex mutex_;                                  // a buffer's last copy may go on any of the agent's threads
  std::vector<std::pair<std::size_t, std::size_t>> free_;  // the start and the end of each stretch, in order
};

}  // namespace hollowmere::attachment
