#include "ledger/page.h"

#include <lz4.h>

#include <atomic>

#include "base/check.h"

namespace hollowmere::ledger {
namespace {

std::atomic<std::uint64_t> last_serial = 0;

}  // namespace

Encodings::Encodings(const std::function<void(std::size_t, std::string&)>& append) : serial_(++last_serial) {
  std::string plain;
  for (std::size_t group = 0; group < kPage / kGroup; ++group) {
    plain.clear();
    for (std::size_t at = group * kGroup; at < (group + 1) * kGroup; ++at) {
      append(at, plain);
      ends_[at] = plain.size();
    }
    const int size = static_cast<int>(plain.size());
    const std::size_t begin = group_bounds_[group];
    compressed_.resize(begin + LZ4_compressBound(size));
    const int written = LZ4_compress_default(plain.data(), &compressed_[begin], size, LZ4_compressBound(size));
    CHECK(written > 0);
    group_bounds_[group + 1] = begin + written;
  }
  compressed_.resize(group_bounds_.back());
  compressed_.shrink_to_fit();
}

// Snapshots and watchers read in order, so each thread keeps the last group that it has unpacked.
std::string_view Encodings::operator[](std::size_t at) const {
  thread_local std::pair<std::uint64_t, std::size_t> unpacked;
  thread_local std::string plain;
  const std::size_t group = at / kGroup;
  if (unpacked != std::pair(serial_, group)) {
    plain.resize(ends_[(group + 1) * kGroup - 1]);
    const int read = LZ4_decompress_safe(&compressed_[group_bounds_[group]], plain.data(),
                                         static_cast<int>(group_bounds_[group + 1] - group_bounds_[group]),
                                         static_cast<int>(plain.size()));
    CHECK(read == std::ssize(plain));
    unpacked = {serial_, group};
  }
  const std::size_t begin = at % kGroup == 0 ? 0 : ends_[at - 1];
  return std::string_view(plain).substr(begin, ends_[at] - begin);
}

}  // namespace hollowmere::ledger
