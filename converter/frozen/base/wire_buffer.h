#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <protozero/types.hpp>
#include <string>
#include <string_view>

namespace frozen {

// Collects the elements of protobuf's wire format. A string is slow to grow byte by byte.
class WireBuffer {
 public:
  WireBuffer() = default;
  WireBuffer(const WireBuffer&) = delete;
  WireBuffer& operator=(const WireBuffer&) = delete;

  void varint(std::uint64_t value) { at_ = put_varint(room_for(kLongestVarint), value); }
  void bytes(std::string_view text);
  // The field's key, and then its value or its length.
  void field(std::uint32_t number, protozero::pbf_wire_type type, std::uint64_t value) {
    at_ = put_varint(put_varint(room_for(2 * kLongestVarint), key(number, type)), value);
  }
  void field(std::uint32_t number, double value);

  // What comes between these is preceded by its length.
  [[nodiscard]] std::size_t open() {
    varint(0);
    return size();
  }
  [[nodiscard]] std::size_t open(std::uint32_t number) {
    field(number, protozero::pbf_wire_type::length_delimited, 0);
    return size();
  }
  void close(std::size_t start) {
    if (size() - start >= 0x80) return close_long(start);
    begin_[start - 1] = static_cast<char>(size() - start);
  }

  // Appends all that it has, and forgets it.
  void move_to(std::string& out);

 private:
  static constexpr std::size_t kLongestVarint = 10;

  static constexpr std::uint32_t key(std::uint32_t number, protozero::pbf_wire_type type) {
    return number << 3 | static_cast<std::uint32_t>(type);
  }
  static char* put_varint(char* at, std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<char>(value | 0x80);
    *at = static_cast<char>(value);
    return at + 1;
  }

  [[nodiscard]] std::size_t size() const { return at_ - begin_; }
  char* room_for(std::size_t count) {
    if (static_cast<std::size_t>(end_ - at_) < count) [[unlikely]]
      grow(count);
    return at_;
  }
  void grow(std::size_t count);
  void close_long(std::size_t start);

  std::array<char, 4'096> small_;
  std::unique_ptr<char[]> large_;
  char* begin_ = small_.data();
  char* at_ = begin_;
  char* end_ = begin_ + small_.size();
};

}  // namespace frozen
