#pragma once

// The binary form of everything on disk and on the wire.
//
// A struct with FROZEN_TAGS is a protobuf message, so it can grow: a reader skips the fields that it does not know, and
// gives their defaults to those that are absent. In it, a variant is a message whose one field is its index plus one,
// and a list of numbers or of FROZEN_PACKED_FIELDS structs is a single field.
//
// Outside such a message, values just follow each other. Integers are varints (zigzag if signed), a list is its size
// and its items, a variant its index and its value, a FROZEN_PACKED_FIELDS struct its fields, and a message its length
// and its bytes.

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "converter/frozen/base/check.h"
#include "converter/frozen/base/index.h"
#include "converter/frozen/base/tags.h"
#include "converter/frozen/base/wire_buffer.h"

namespace frozen {

struct DecodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Sequence = requires(T items) { items.emplace_back(); };

template <class T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;
template <class T>
concept Integer = std::is_integral_v<T> || std::is_enum_v<T> || kIs<T, IndexOf>;
template <class T>
concept Packed = T::kPacked;
template <class T>
concept Tagged = T::kTagged;
template <class T>
concept PackedList = Sequence<T> && (Integer<typename T::value_type> || Packed<typename T::value_type>);

template <class T, std::size_t... kIndex>
constexpr std::size_t count_stored(std::index_sequence<kIndex...> /*fields*/) {
  return (0 + ... + (kIs<boost::pfr::tuple_element_t<kIndex, T>, Unstored> ? 0 : 1));
}

template <class A, class B>
constexpr bool clash(const Tag<A>& a, const Tag<B>& b) {
  if constexpr (std::is_same_v<A, B>) return a.member == b.member || a.number == b.number;
  return a.number == b.number;
}

template <class... Tags>
constexpr bool distinct(const std::tuple<Tags...>& tags) {
  return std::apply(
      [](const auto&... all) {
        const auto alone = [&](const auto& one) { return one.number > 0 && (0 + ... + int{clash(one, all)}) == 1; };
        return (alone(all) && ...);
      },
      tags);
}

template <class T>
constexpr auto checked_tags() {
  if constexpr (Tagged<T>) {
    constexpr auto kAll = T::template tags<T>();
    static_assert(
        std::tuple_size_v<decltype(kAll)> == count_stored<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>()),
        "every field needs a number in its struct's FROZEN_TAGS");
    static_assert(distinct(kAll), "FROZEN_TAGS must name each field once, each with a positive number of its own");
    return kAll;
  } else {
    static_assert(std::is_empty_v<T>, "a struct that is stored or sent needs FROZEN_TAGS; see base/tags.h");
    return std::tuple();
  }
}

template <class T>
inline constexpr auto kTags = checked_tags<T>();

template <class T>
const T& defaults() {
  static const T value{};
  return value;
}

// How one occurrence of a field of this type looks.
template <class T>
constexpr protozero::pbf_wire_type wire_type() {
  if constexpr (kIs<T, std::shared_ptr>) return wire_type<std::remove_const_t<typename T::element_type>>();
  if (Integer<T>) return protozero::pbf_wire_type::varint;
  return std::is_same_v<T, double> ? protozero::pbf_wire_type::fixed64 : protozero::pbf_wire_type::length_delimited;
}

template <Integer T>
std::uint64_t to_varint(T value) {
  if constexpr (std::is_signed_v<T>) return protozero::encode_zigzag64(value);
  return static_cast<std::uint64_t>(value);
}

// A list or an optional inside another needs a message around it.
template <class T>
struct Boxed {
  T value;
  FROZEN_TAGS(value = 1);
};

}  // namespace codec

// Appends to a string.
class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  template <class T>
  void put(const T& value) {
    write(value);
    buffer_.move_to(out_);
  }

 private:
  template <class T>
  void write(const T& value) {
    if constexpr (codec::Integer<T>) {
      buffer_.varint(codec::to_varint(value));
    } else if constexpr (std::is_same_v<T, double>) {
      buffer_.varint(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));  // round numbers end in zeros
    } else if constexpr (codec::Text<T>) {
      buffer_.varint(value.size());
      buffer_.bytes(value);
    } else if constexpr (codec::Sequence<T>) {
      buffer_.varint(value.size());
      for (const auto& item : value) write(item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      write(*value);  // never null: use an optional for that
    } else if constexpr (codec::kIs<T, std::variant>) {
      buffer_.varint(value.index());
      std::visit([this](const auto& held) { this->write(held); }, value);
    } else if constexpr (codec::Packed<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    } else {
      const std::size_t start = buffer_.open();
      write_fields(value);
      buffer_.close(start);
    }
  }

  template <class T>
  void write_fields(const T& value) {
    if constexpr (codec::kIs<T, std::variant>) {
      std::visit([&](const auto& held) { this->write_one(value.index() + 1, held); }, value);
    } else if constexpr (codec::Sequence<T> || codec::kIs<T, std::optional>) {
      write_field(1, value, T());
    } else {
      [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
        (write_field(std::get<kIndex>(codec::kTags<T>).number, value.*std::get<kIndex>(codec::kTags<T>).member,
                     codec::defaults<T>().*std::get<kIndex>(codec::kTags<T>).member),
         ...);
      }(std::make_index_sequence<std::tuple_size_v<decltype(codec::kTags<T>)>>());
    }
  }

  // Only a default of zero is left out, so that a reader with another default for the rest still reads the same.
  template <class T>
  void write_field(std::uint32_t number, const T& value, const T& absent) {
    if constexpr (codec::Integer<T> || codec::Text<T>) {
      if (value != T() || absent != T()) write_one(number, value);
    } else if constexpr (codec::PackedList<T>) {
      if (!value.empty()) write_packed(number, value);
    } else if constexpr (codec::Sequence<T>) {
      for (const auto& item : value) write_one(number, item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      if (value) write_one(number, *value);
    } else {
      write_one(number, value);
    }
  }

  template <class T>
  void write_one(std::uint32_t number, const T& value) {
    if constexpr (codec::Integer<T>) {
      buffer_.field(number, codec::wire_type<T>(), codec::to_varint(value));
    } else if constexpr (std::is_same_v<T, double>) {
      buffer_.field(number, value);
    } else if constexpr (codec::Text<T>) {
      buffer_.field(number, codec::wire_type<T>(), value.size());
      buffer_.bytes(value);
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      FROZEN_CHECK(value != nullptr);  // use an optional for that
      write_one(number, *value);
    } else if constexpr (codec::Packed<T>) {
      write_packed(number, std::span(&value, 1));
    } else {
      const std::size_t start = buffer_.open(number);
      write_fields(value);
      buffer_.close(start);
    }
  }

  template <class Items>
  void write_packed(std::uint32_t number, const Items& items) {
    const std::size_t start = buffer_.open(number);
    for (const auto& item : items) write(item);
    buffer_.close(start);
  }

  std::string& out_;
  WireBuffer buffer_;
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
    if constexpr (codec::Integer<T>) {
      value = from_varint<T>(varint());
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(__builtin_bswap64(varint()));
    } else if constexpr (codec::Text<T>) {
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
      if (!choose(value, varint(), [this](auto& held) { this->read(held); })) fail("unknown kind of message");
    } else if constexpr (codec::Packed<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    } else {
      const auto bytes = get<std::string_view>();
      try {
        value = T();
        read_fields(protozero::pbf_reader(bytes.data(), bytes.size()), value);
      } catch (const protozero::exception& error) {
        fail(error.what());
      }
    }
  }

 private:
  // `value` has its defaults.
  template <class T>
  static void read_fields(protozero::pbf_reader message, T& value) {
    if constexpr (codec::kIs<T, std::variant>) {
      if (!message.next() || !choose(value, message.tag() - 1, [&](auto& held) { read_one(message, held); })) {
        fail("unknown kind of message");
      }
    } else {
      [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
        while (message.next()) {
          const bool known = ((message.tag() == std::get<kIndex>(codec::kTags<T>).number &&
                               (read_field(message, value.*std::get<kIndex>(codec::kTags<T>).member), true)) ||
                              ...);
          if (!known) message.skip();
        }
      }(std::make_index_sequence<std::tuple_size_v<decltype(codec::kTags<T>)>>());
      fill(value);
    }
  }

  // A pointer is never null, so an absent one leads to a default.
  template <class T>
  static void fill(T& value) {
    if constexpr (codec::kIs<T, std::shared_ptr>) {
      if (value) return;
      auto made = std::make_shared<std::remove_const_t<typename T::element_type>>();
      fill(*made);
      value = std::move(made);
    } else if constexpr (codec::kIs<T, std::variant>) {
      if (value.index() == 0) fill(std::get<0>(value));
    } else if constexpr (codec::Tagged<T>) {
      std::apply([&](const auto&... tag) { (fill(value.*tag.member), ...); }, codec::kTags<T>);
    }
  }

  template <class T>
  static void read_field(protozero::pbf_reader& message, T& value) {
    if constexpr (codec::PackedList<T>) {
      std::string_view bytes;
      read_one(message, bytes);
      for (Decoder items(bytes); !items.done();) items.read(value.emplace_back());
    } else if constexpr (codec::Sequence<T>) {
      if (value.empty()) value.reserve(occurrences(message));
      read_one(message, value.emplace_back());
    } else if constexpr (codec::kIs<T, std::optional>) {
      read_one(message, value.emplace(typename T::value_type()));
    } else {
      if constexpr (std::is_aggregate_v<T>) value = T();  // what is absent inside it takes its own type's default
      read_one(message, value);
    }
  }

  static std::size_t occurrences(protozero::pbf_reader message) {
    const std::uint32_t number = message.tag();
    std::size_t count = 0;
    do {
      message.skip();
      ++count;
    } while (message.next() && message.tag() == number);
    return count;
  }

  template <class T>
  static void read_one(protozero::pbf_reader& message, T& value) {
    if (message.wire_type() != codec::wire_type<T>()) fail("a field has the wrong type");
    if constexpr (codec::Integer<T>) {
      value = from_varint<T>(message.get_uint64());
    } else if constexpr (std::is_same_v<T, double>) {
      value = message.get_double();
    } else if constexpr (codec::Text<T>) {
      const protozero::data_view bytes = message.get_view();
      value = std::string_view(bytes.data(), bytes.size());
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      auto made = std::make_shared<std::remove_const_t<typename T::element_type>>();
      read_one(message, *made);
      value = std::move(made);
    } else if constexpr (codec::Packed<T>) {
      const protozero::data_view bytes = message.get_view();
      Decoder({bytes.data(), bytes.size()}).read(value);
    } else if constexpr (codec::Sequence<T> || codec::kIs<T, std::optional>) {
      codec::Boxed<T> boxed;
      read_fields(message.get_message(), boxed);
      value = std::move(boxed.value);
    } else {
      read_fields(message.get_message(), value);
    }
  }

  template <class T>
  static T from_varint(std::uint64_t bits) {
    if constexpr (std::is_same_v<T, bool>) {
      return bits != 0;
    } else if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(narrow<std::make_unsigned_t<std::underlying_type_t<T>>>(bits));
    } else if constexpr (codec::kIs<T, IndexOf>) {
      return narrow<std::uint32_t>(bits);
    } else if constexpr (std::is_unsigned_v<T>) {
      return narrow<T>(bits);
    } else {
      return narrow<T>(protozero::decode_zigzag64(bits));
    }
  }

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

  // False if the variant has no such alternative.
  template <std::size_t kIndex = 0, class Variant, class Read>
  static bool choose(Variant& value, std::uint64_t index, const Read& read) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      return false;
    } else {
      if (index != kIndex) return choose<kIndex + 1>(value, index, read);
      read(value.template emplace<kIndex>(std::variant_alternative_t<kIndex, Variant>()));
      return true;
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

}  // namespace frozen
