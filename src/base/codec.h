#pragma once

// The binary form of everything on disk and on the wire. Integers are varints (zigzag if signed), a container is its
// size and its items, a variant its index and its value, and a plain struct its fields in order. So the order of
// fields and of a variant's alternatives is part of the format.

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

namespace hollowmere {

struct DecodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A field that takes no bytes, and is decoded as its default.
template <class T>
struct Unstored {
  T value{};
};

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Sequence = requires(T items) { items.emplace_back(); };

}  // namespace codec

// Appends to a string.
class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  template <class T>
  void put(const T& value) {
    write(value);
    flush();
  }

 private:
  template <class T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
      varint(static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
      const auto wide = static_cast<std::int64_t>(value);
      varint(static_cast<std::uint64_t>(wide) << 1 ^ static_cast<std::uint64_t>(wide >> 63));
    } else if constexpr (std::is_same_v<T, double>) {
      varint(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));  // round numbers end in zeros
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      varint(value.size());
      flush();
      out_.append(value);
    } else if constexpr (codec::Sequence<T>) {
      varint(value.size());
      for (const auto& item : value) write(item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      write(*value);  // never null: use an optional for that
    } else if constexpr (codec::kIs<T, std::variant>) {
      varint(value.index());
      std::visit([this](const auto& held) { this->write(held); }, value);
    } else if constexpr (!std::is_empty_v<T> && !codec::kIs<T, Unstored>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  void varint(std::uint64_t value) {
    constexpr std::size_t kLongest = 10;
    if (staged_ > stage_.size() - kLongest) flush();
    std::size_t at = staged_;
    for (; value >= 0x80; value >>= 7) stage_[at++] = static_cast<char>(value | 0x80);
    stage_[at] = static_cast<char>(value);
    staged_ = at + 1;
  }

  void flush() { out_.append(stage_.data(), std::exchange(staged_, 0)); }

  std::string& out_;
  std::array<char, 512> stage_;  // a string is slow to grow byte by byte
  std::size_t staged_ = 0;
};

// Reads from bytes that it does not own. Throws DecodeError, and allocates in proportion to its input.
// It does not know the range of an enum or of an index: whoever uses one checks it.
class Decoder {
 public:
  explicit Decoder(std::string_view in) : in_(in) {}

  [[nodiscard]] bool done() const { return in_.empty(); }

  template <class T>
  T get() {
    T value{};
    read(value);
    return value;
  }

  template <class T>
  void read(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = varint() != 0;
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(get<std::make_unsigned_t<std::underlying_type_t<T>>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      value = narrow<T>(varint());
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t zigzag = varint();
      value = narrow<T>(static_cast<std::int64_t>(zigzag >> 1 ^ -(zigzag & 1)));
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(__builtin_bswap64(varint()));
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      const std::size_t size = count();
      value = in_.substr(0, size);
      in_.remove_prefix(size);
    } else if constexpr (codec::Sequence<T>) {
      const std::size_t size = count();
      value.clear();
      value.reserve(std::min<std::size_t>(size, 1024));
      for (std::size_t i = 0; i < size; ++i) read(value.emplace_back());
    } else if constexpr (codec::kIs<T, std::optional>) {
      value.reset();
      if (get<bool>()) value = get<typename T::value_type>();
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      auto made = std::make_shared<std::remove_const_t<typename T::element_type>>();
      read(*made);
      value = std::move(made);
    } else if constexpr (codec::kIs<T, std::variant>) {
      alternative(value, varint());
    } else if constexpr (!std::is_empty_v<T> && !codec::kIs<T, Unstored>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

 private:
  std::uint64_t varint() {
    std::uint64_t value = 0;
    const std::size_t most = std::min<std::size_t>(in_.size(), 10);
    for (std::size_t at = 0; at < most; ++at) {
      const auto byte = static_cast<std::uint8_t>(in_[at]);
      value |= static_cast<std::uint64_t>(byte & 0x7f) << 7 * at;
      if (byte >= 0x80) continue;
      in_.remove_prefix(at + 1);
      return value;
    }
    fail("a number is cut short or too long");
  }

  // Out of line, so that the checks are small enough to be inlined.
  [[noreturn, gnu::noinline]] static void fail(const char* why) { throw DecodeError(why); }

  std::size_t count() {
    const std::uint64_t size = varint();
    if (size > in_.size()) fail("a length passes the end of the message");
    return size;
  }

  template <class T, class Wide>
  static T narrow(Wide wide) {
    if (!std::in_range<T>(wide)) fail("a number is out of range");
    return static_cast<T>(wide);
  }

  template <std::size_t kIndex = 0, class Variant>
  void alternative(Variant& value, std::uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      throw DecodeError("unknown kind of message");
    } else if (index == kIndex) {
      value = Variant(std::in_place_index<kIndex>, get<std::variant_alternative_t<kIndex, Variant>>());
    } else {
      alternative<kIndex + 1>(value, index);
    }
  }

  std::string_view in_;
};

template <class T>
std::string encode(const T& value) {
  std::string out;
  Encoder(out).put(value);
  return out;
}

template <class T>
T decode(std::string_view bytes) {
  Decoder decoder(bytes);
  T value = decoder.get<T>();
  if (!decoder.done()) throw DecodeError("bytes are left after the message");
  return value;
}

}  // namespace hollowmere
