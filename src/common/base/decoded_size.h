#pragma once

// Two bytes on the wire can stand for a struct of hundreds. This tells what decoding would take, and allocates nothing.

#include "base/codec.h"

namespace hollowmere {
namespace codec {

template <class T>
std::size_t heap_of_fields(protozero::pbf_reader message);

// Of one occurrence of a field, which it reads past.
template <class T>
std::size_t heap_of_field(protozero::pbf_reader& message) {
  static_assert(!kIs<T, std::variant> && !kIs<T, std::shared_ptr>, "no message that is measured has had one so far");
  if (message.wire_type() != protozero::pbf_wire_type::length_delimited) {
    message.skip();
    return Sequence<T> ? sizeof(double) : 0;
  }
  if constexpr (Text<T>) {
    return message.get_view().size();
  } else if constexpr (PackedList<T>) {
    return message.get_view().size() * sizeof(typename T::value_type);  // an item has one byte at least
  } else if constexpr (Sequence<T>) {
    return sizeof(typename T::value_type) + heap_of_field<typename T::value_type>(message);
  } else if constexpr (kIs<T, std::optional>) {
    return heap_of_field<typename T::value_type>(message);
  } else if constexpr (Tagged<T>) {
    return heap_of_fields<T>(message.get_message());
  } else {
    message.skip();
    return 0;
  }
}

template <class T>
std::size_t heap_of_fields(protozero::pbf_reader message) {
  std::size_t bytes = 0;
  [[maybe_unused]] const auto takes = [&]<class Field, class Owner>(const Tag<Field Owner::*>& tag) {
    if (tag.number != message.tag()) return false;
    bytes += heap_of_field<Field>(message);
    return true;
  };
  while (message.next()) {
    if (!std::apply([&](const auto&... tag) { return (takes(tag) || ...); }, kTags<T>)) message.skip();
  }
  return bytes;
}

}  // namespace codec

// The bytes of a struct with TAGS and of all that it owns, once it is decoded from these fields. Throws DecodeError.
template <class T>
std::size_t decoded_size(std::string_view fields) try {
  return sizeof(T) + codec::heap_of_fields<T>({fields.data(), fields.size()});
} catch (const protozero::exception& error) {
  throw DecodeError(error.what());
}

}  // namespace hollowmere
