#include "attachment/buffer.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "base/check.h"

namespace hollowmere::attachment {
namespace {

// A smaller frame may still be in a cache when its program reads it.
constexpr std::size_t kTooLargeForCaches = 1 << 20;

// GCC 12 makes std::ranges::copy a loop over single bytes.
void copy_bytes(std::span<const std::byte> from, std::byte* to) {
  if (!from.empty()) std::memcpy(to, from.data(), from.size());
}

// An ordinary copy first reads each line of `to` from memory. The C library spares that only in far longer copies.
void copy_past_caches(std::span<const std::byte> from, std::byte* to) {
  std::size_t done = 0;
#if defined(__SSE2__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
  constexpr std::size_t kLine = 64;
  done = std::min(from.size(), -std::bit_cast<std::uintptr_t>(to) % kLine);
  copy_bytes(from.first(done), to);
  for (; done + kLine <= from.size(); done += kLine) {
    for (std::size_t at = done; at < done + kLine; at += sizeof(__m128i))
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(&from[at])));
  }
  _mm_sfence();
#endif
  copy_bytes(from.subspan(done), to + done);
}

}  // namespace

Buffer::Buffer(std::size_t size) : data_(std::make_shared_for_overwrite<std::byte[]>(size)), size_(size) {}

Buffer Buffer::copy_of(std::string_view bytes) {
  Buffer copy(bytes.size());
  copy_bytes(std::as_bytes(std::span(bytes)), copy.data());
  return copy;
}

Buffer Buffer::part(std::size_t offset, std::size_t size) const {
  CHECK(offset + size <= size_);
  return {{data_, data() + offset}, size};
}

void Buffer::fill(std::size_t offset, std::span<const std::byte> bytes) const {
  CHECK(offset + bytes.size() <= size_);
  if (size_ >= kTooLargeForCaches) return copy_past_caches(bytes, data() + offset);
  copy_bytes(bytes, data() + offset);
}

}  // namespace hollowmere::attachment
