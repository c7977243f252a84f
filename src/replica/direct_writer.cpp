#include "replica/direct_writer.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "base/time.h"

namespace hollowmere::replica {
namespace {

constexpr Micros kPollFor = kMillisecond;  // behind a slower disk, waking up no longer matters

}  // namespace

DirectWriter::~DirectWriter() {
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

bool DirectWriter::append(const File& log, std::uint64_t offset, std::string_view bytes) {
  CHECK(bytes.size() <= kMostBytes);
  const std::size_t kept = offset % kBlock;
  if (supported_ && !file_) {
    file_ = log.reopen(O_WRONLY | O_DIRECT | O_DSYNC);
    supported_ = file_ && (context_ != 0 || ::syscall(SYS_io_setup, 1, &context_) == 0);
    std::ranges::copy(log.read(offset - kept, kept), blocks_.begin());
  }
  if (!supported_) return false;
  const std::size_t end = kept + bytes.size();
  const std::size_t size = (end + kBlock - 1) / kBlock * kBlock;
  std::fill(std::ranges::copy(bytes, blocks_.begin() + kept).out, blocks_.begin() + size, '\0');
  const std::int64_t written = write_and_wait(offset - kept, size);
  if (written == -EINVAL) return supported_ = false;
  if (written != static_cast<std::int64_t>(size)) log.fail("write", written < 0 ? static_cast<int>(-written) : ENOSPC);
  std::memmove(blocks_.data(), blocks_.data() + end - end % kBlock, end % kBlock);
  return true;
}

// Gives the number of bytes, or an error below zero. A request that was not taken counts as EINVAL.
std::int64_t DirectWriter::write_and_wait(std::uint64_t offset, std::size_t size) {
  iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<std::uint32_t>(file_->descriptor()),
               .aio_buf = reinterpret_cast<std::uintptr_t>(blocks_.data()),
               .aio_nbytes = size,
               .aio_offset = static_cast<std::int64_t>(offset)};
  iocb* requests = &request;
  if (::syscall(SYS_io_submit, context_, 1, &requests) != 1) return -EINVAL;
  io_event result{};
  for (const Micros until = monotonic_now() + kPollFor;; ::sched_yield()) {
    const long least = monotonic_now() < until ? 0 : 1;
    const long count = ::syscall(SYS_io_getevents, context_, least, 1L, &result, nullptr);
    if (count == 1) return result.res;
    if (count < 0 && errno != EINTR) file_->fail("write");
  }
}

}  // namespace hollowmere::replica
