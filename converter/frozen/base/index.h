#pragma once

#include <fmt/format.h>

#include <concepts>
#include <cstdint>
#include <functional>
#include <utility>

namespace frozen {

// A position in the tables of one kind of thing. It mixes freely with numbers, but an index of another kind can neither
// stand in for it nor be compared with it.
template <class Kind>
class IndexOf {
 public:
  constexpr IndexOf() = default;
  constexpr IndexOf(std::integral auto number) : number_(static_cast<std::uint32_t>(number)) {}
  constexpr operator std::uint32_t() const { return number_; }

  constexpr IndexOf& operator++() { return *this = number_ + 1; }

  template <class Other>
    requires(!std::same_as<Kind, Other>)
  bool operator==(IndexOf<Other>) const = delete;

  template <class State>
  friend State AbslHashValue(State state, IndexOf index) {
    return State::combine(std::move(state), index.number_);
  }

 private:
  std::uint32_t number_ = 0;
};

}  // namespace frozen

template <class Kind>
struct fmt::formatter<frozen::IndexOf<Kind>> : fmt::formatter<std::uint32_t> {};
