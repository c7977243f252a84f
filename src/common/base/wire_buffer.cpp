#include "base/wire_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace hollowmere {

// GCC 12 makes std::ranges::copy a loop over single bytes.
void WireBuffer::bytes(std::string_view text) { at_ = std::copy_n(text.data(), text.size(), room_for(text.size())); }

void WireBuffer::field(std::uint32_t number, double value) {
  char* at = put_varint(room_for(kLongestVarint + sizeof value), key(number, protozero::pbf_wire_type::fixed64));
  const auto bits = std::bit_cast<std::uint64_t>(value);
  for (int shift = 0; shift < 64; shift += 8) *at++ = static_cast<char>(bits >> shift);
  at_ = at;
}

// Only one byte was left for the length.
void WireBuffer::close_long(std::size_t start) {
  const std::size_t length = size() - start;
  const std::size_t more = (std::bit_width(length) - 1) / 7;
  at_ = room_for(more) + more;
  std::memmove(begin_ + start + more, begin_ + start, length);
  put_varint(begin_ + start - 1, length);
}

void WireBuffer::grow(std::size_t count) {
  const std::size_t capacity = 2 * (size() + count);
  auto larger = std::make_unique_for_overwrite<char[]>(capacity);
  at_ = std::copy(begin_, at_, larger.get());
  large_ = std::move(larger);
  begin_ = large_.get();
  end_ = begin_ + capacity;
}

void WireBuffer::move_to(std::string& out) {
  out.append(begin_, size());
  at_ = begin_;
}

}  // namespace hollowmere
