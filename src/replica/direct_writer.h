#pragma once

#include <linux/aio_abi.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "replica/file.h"

namespace hollowmere::replica {

// Appends a small record durably with one request (O_DIRECT and O_DSYNC), and polls for the result. A write and a sync
// would each put the thread to sleep, and its waking takes about as long as a fast disk does.
class DirectWriter {
 public:
  static constexpr std::size_t kBlock = 4 << 10;
  static constexpr std::size_t kMostBytes = 32 << 10;

  DirectWriter() = default;
  ~DirectWriter();
  DirectWriter(const DirectWriter&) = delete;
  DirectWriter& operator=(const DirectWriter&) = delete;

  // Call it whenever the log is written by other means, or goes on in another file.
  void forget() { file_.reset(); }

  // The bytes go where the last ones ended, and the file has synced zeros from there to the end of a block. False if
  // nothing was done, because this kernel or file system cannot.
  [[nodiscard]] bool append(const File& log, std::uint64_t offset, std::string_view bytes);

 private:
  [[nodiscard]] std::int64_t write_and_wait(std::uint64_t offset, std::size_t size);

  bool supported_ = true;
  aio_context_t context_ = 0;
  std::optional<File> file_;
  alignas(kBlock) std::array<char, kMostBytes + kBlock> blocks_{};  // begins with the file's last, unfinished block
};

}  // namespace hollowmere::replica
