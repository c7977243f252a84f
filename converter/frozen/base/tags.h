#pragma once

// How a struct that is stored or sent declares its form, for base/codec.h. docs/internals/storage.md has the rules.

#include <boost/preprocessor/seq/enum.hpp>
#include <boost/preprocessor/seq/transform.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstdint>
#include <tuple>

// Gives each field its number, as in `FROZEN_TAGS(id = 1, grants = 2);`. A field without one, or a number that is given
// twice, does not compile. Once released, a number keeps its type, its default and its meaning, and is never used
// again.
#define FROZEN_TAGS(...)                                                                                     \
  template <class Self>                                                                                      \
  static constexpr auto tags() {                                                                             \
    return std::make_tuple(                                                                                  \
        BOOST_PP_SEQ_ENUM(BOOST_PP_SEQ_TRANSFORM(FROZEN_TAG, Self, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)))); \
  }                                                                                                          \
  static constexpr bool kTagged = true
// NOLINTNEXTLINE(bugprone-macro-parentheses): `field = number` must come apart.
#define FROZEN_TAG(unused, Self, numbered) ::frozen::codec::Tagger{} * &Self::numbered

// The fields follow each other without numbers. That is smaller and quicker, but the struct can never change.
#define FROZEN_PACKED_FIELDS static constexpr bool kPacked = true

namespace frozen {

// A field that needs no number, takes no bytes, and is decoded as its default. Comparisons ignore it.
template <class T>
struct Unstored {
  T value{};
  bool operator==(const Unstored& /*other*/) const { return true; }
};

namespace codec {

template <class Member>
struct Tag {
  Member member;
  std::uint32_t number = 0;

  // NOLINTNEXTLINE(misc-unconventional-assign-operator): it lets FROZEN_TAGS read like a .proto file.
  constexpr Tag operator=(std::uint32_t given) const { return {member, given}; }
};

struct Tagger {
  template <class Member>
  constexpr Tag<Member> operator*(Member member) const {
    return {member};
  }
};

}  // namespace codec
}  // namespace frozen
