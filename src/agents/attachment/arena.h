#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "attachment/buffer.h"
#include "base/descriptor.h"

namespace hollowmere::attachment {

// One file in memory that the agent shares with a program, and cuts buffers from. Only its touched pages take memory.
// Its size is sealed, so no program can make the agent's reads fault. The bookkeeping lies outside it.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  // Null if the machine has no descriptor or address space left.
  static std::shared_ptr<Arena> make();
  ~Arena();

  [[nodiscard]] int descriptor() const { return file_.get(); }

  // From now on only the mappings that exist can write. Nobody can punch holes either, which would make the agent's
  // reads wait for a lock in the kernel. Sealing takes that lock too, so a program that has the file seals it itself.
  [[nodiscard]] bool seal() const;
  [[nodiscard]] bool is_sealed() const;

  // Nothing if it is full, or if the size is above kLargestFrame.
  std::optional<Buffer> allocate(std::size_t size);
  [[nodiscard]] std::optional<std::size_t> offset_of(const Buffer& buffer) const;

 private:
  struct Sweeper;

  Arena(Descriptor file, std::byte* memory);

  std::shared_ptr<Sweeper> sweeper_;
  Descriptor file_;
  std::byte* memory_;
  std::mutex mutex_;  // a buffer's last copy may go on any of the agent's threads
  std::size_t used_ = 0;
  std::array<std::vector<std::byte*>, 32> free_;  // by the logarithm of their size; the warmest last
};

}  // namespace hollowmere::attachment
