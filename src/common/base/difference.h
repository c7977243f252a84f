#pragma once

// The difference between two values of a struct with TAGS, as a protobuf message. It has the fields that differ, under
// their own numbers, so the rules by which a struct may grow (base/codec.h) hold for it too.
//
//   a number                  its new value
//   a struct                  the difference of its fields
//   an optional or a pointer  nothing if it is empty now, and otherwise the difference of its content, as field 1
//   a list of structs         the steps of ListStep
//   anything else             its encoding
//
// Large objects that many values point to are stored elsewhere. A `Shared` names each by a number: it has
// `number_of(pointer)` for writing and `look_up(number, pointer)` for reading, for just those types.

#include <algorithm>
#include <boost/pfr/ops_fields.hpp>

#include "base/codec.h"

namespace hollowmere::difference {

// How a list is made from the old one, in which a cursor begins at the first item.
enum ListStep : std::uint8_t {
  kSeek = 1,  // the cursor goes to that position
  kKeep,      // so many items from the cursor on stay as they are
  kAlter,     // the item at the cursor stays, with that difference
  kAdd,       // a new item, as its difference from the default
};

template <class T>
concept Indirect = codec::kIs<T, std::optional> || codec::kIs<T, std::shared_ptr>;
template <class T>
concept ListOfStructs =
    codec::Sequence<T> && (codec::Tagged<typename T::value_type> || Indirect<typename T::value_type>);

// Pointers count as the same only if they lead to one object. That is quick, and at worst makes a difference longer.
template <class T>
bool is_same(const T& one, const T& other) {
  if constexpr (codec::Tagged<T>) {
    return std::apply([&](const auto&... tag) { return (is_same(one.*tag.member, other.*tag.member) && ...); },
                      codec::kTags<T>);
  } else if constexpr (codec::kIs<T, std::optional>) {
    return one && other ? is_same(*one, *other) : !one && !other;
  } else if constexpr (codec::Sequence<T>) {
    return std::ranges::equal(one, other, [](const auto& a, const auto& b) { return is_same(a, b); });
  } else if constexpr (codec::Packed<T>) {
    return boost::pfr::eq_fields(one, other);
  } else {
    return one == other;
  }
}

template <class Shared>
class Writer {
 public:
  Writer(WireBuffer& out, Shared& shared) : out_(out), shared_(shared) {}

  // As the field with that number.
  template <class T>
  void write(std::uint32_t number, const T& old, const T& value) {
    if constexpr (codec::Integer<T>) {
      write_number(number, codec::to_varint(value));
    } else if constexpr (requires { shared_.number_of(value); }) {
      write_number(number, shared_.number_of(value));
    } else {
      const std::size_t start = out_.open(number);
      write_content(old, value);
      out_.close(start);
    }
  }

 private:
  // An item is looked for among so many from the cursor on, which bounds the work for a long list.
  static constexpr std::size_t kLookAhead = 256;

  void write_number(std::uint32_t number, std::uint64_t value) {
    out_.field(number, protozero::pbf_wire_type::varint, value);
  }

  template <class T>
  void write_content(const T& old, const T& value) {
    if constexpr (codec::Tagged<T>) {
      const auto write_if_other = [&](const auto& tag) {
        if (!is_same(old.*tag.member, value.*tag.member)) this->write(tag.number, old.*tag.member, value.*tag.member);
      };
      std::apply([&](const auto&... tag) { (write_if_other(tag), ...); }, codec::kTags<T>);
    } else if constexpr (Indirect<T>) {
      if (value) write(1, old ? *old : codec::defaults<std::remove_cvref_t<decltype(*value)>>(), *value);
    } else if constexpr (ListOfStructs<T>) {
      write_list(old, value);
    } else {
      out_.bytes(encode(value));
    }
  }

  // The position of the old item that the item comes from, or else the old list's size.
  template <class List, class Item>
  static std::size_t origin_of(const Item& item, const List& old, std::size_t cursor) {
    if constexpr (requires { requires std::integral<decltype(Item::id)>; }) {
      return std::ranges::find(old, item.id, &Item::id) - old.begin();
    } else {
      for (std::size_t at = cursor; at < std::min(old.size(), cursor + kLookAhead); ++at) {
        if (is_same(old[at], item)) return at;
      }
      return old.size();
    }
  }

  template <class List>
  void write_list(const List& old, const List& items) {
    std::size_t cursor = 0;
    std::size_t kept = 0;  // items just before the cursor, whose step has yet to be written
    const auto end_run = [&] {
      if (kept > 0) write_number(kKeep, std::exchange(kept, 0));
    };
    for (const auto& item : items) {
      const std::size_t origin = origin_of(item, old, cursor);
      if (origin == old.size()) {
        end_run();
        write(kAdd, codec::defaults<typename List::value_type>(), item);
        continue;
      }
      if (std::exchange(cursor, origin + 1) != origin) {
        end_run();
        write_number(kSeek, origin);
      }
      if (is_same(old[origin], item)) {
        ++kept;
      } else {
        end_run();
        write(kAlter, old[origin], item);
      }
    }
    end_run();
  }

  WireBuffer& out_;
  Shared& shared_;
};

// Throws DecodeError or protozero::exception.
template <class Shared>
class Reader {
 public:
  explicit Reader(const Shared& shared) : shared_(shared) {}

  // Turns the old value into the new one, by the message's present field.
  template <class T>
  void apply(protozero::pbf_reader& message, T& value) const {
    if constexpr (codec::Integer<T>) {
      const std::uint64_t bits = number_in(message);
      value = std::is_signed_v<T> ? static_cast<T>(protozero::decode_zigzag64(bits)) : static_cast<T>(bits);
    } else if constexpr (requires { shared_.look_up(0, value); }) {
      shared_.look_up(number_in(message), value);
    } else {
      require(message.wire_type() == protozero::pbf_wire_type::length_delimited);
      apply_content(message.get_view(), value);
    }
  }

 private:
  static void require(bool holds) {
    if (!holds) throw DecodeError("a difference does not fit its value");
  }

  static std::uint64_t number_in(protozero::pbf_reader& message) {
    require(message.wire_type() == protozero::pbf_wire_type::varint);
    return message.get_uint64();
  }

  template <class T>
  void apply_content(protozero::data_view bytes, T& value) const {
    protozero::pbf_reader message(bytes);
    if constexpr (codec::Tagged<T>) {
      apply_fields(message, value, std::make_index_sequence<std::tuple_size_v<decltype(codec::kTags<T>)>>());
    } else if constexpr (codec::kIs<T, std::optional>) {
      if (!message.next()) return value.reset();
      apply(message, value ? *value : value.emplace(typename T::value_type()));
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      if (!message.next()) return value.reset();
      using Content = std::remove_const_t<typename T::element_type>;
      auto copy = value ? std::make_shared<Content>(*value) : std::make_shared<Content>();
      apply(message, *copy);
      value = std::move(copy);
    } else if constexpr (ListOfStructs<T>) {
      apply_steps(message, std::exchange(value, {}), value);
    } else {
      value = decode<T>({bytes.data(), bytes.size()});
    }
  }

  template <class T, std::size_t... kIndex>
  void apply_fields(protozero::pbf_reader& message, T& value, std::index_sequence<kIndex...> /*fields*/) const {
    while (message.next()) {
      const bool is_known = ((message.tag() == std::get<kIndex>(codec::kTags<T>).number &&
                              (apply(message, value.*std::get<kIndex>(codec::kTags<T>).member), true)) ||
                             ...);
      if (!is_known) message.skip();
    }
  }

  // No old item is used twice, so each can be moved.
  template <class List>
  void apply_steps(protozero::pbf_reader& steps, List old, List& items) const {
    for (std::size_t cursor = 0; steps.next();) {
      const auto take_old = [&]() -> auto& {
        require(cursor < old.size());
        return items.emplace_back(std::move(old[cursor++]));
      };
      if (steps.tag() == kSeek) {
        cursor = number_in(steps);
      } else if (steps.tag() == kKeep) {
        for (std::uint64_t left = number_in(steps); left > 0; --left) take_old();
      } else {
        apply(steps, steps.tag() == kAlter ? take_old() : items.emplace_back());
      }
    }
  }

  const Shared& shared_;
};

}  // namespace hollowmere::difference
