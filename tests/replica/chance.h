#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/time.h"

namespace hollowmere::simulation {

// SplitMix64's step: each bit of the two numbers changes about half of the result's.
constexpr std::uint64_t scramble(std::uint64_t key, std::uint64_t number) {
  std::uint64_t bits = key + (number + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// The name goes through FNV-1a, since std::hash may differ from one library to the next.
constexpr std::uint64_t scramble(std::uint64_t key, std::string_view name) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char letter : name) hash = (hash ^ static_cast<unsigned char>(letter)) * 0x100000001b3;
  return scramble(key, hash);
}

// The ways to draw from a `Source` that has `bits()`.
template <class Source>
class Draws {
 public:
  std::uint32_t below(std::size_t bound) { return static_cast<std::uint32_t>(next() % bound); }
  Micros between(Micros low, Micros high) { return low + static_cast<Micros>(next() % (high - low + 1)); }
  // As likely to be near `low` as within a factor of two of `high`: short and long faults both matter.
  Micros spread(Micros low, Micros high) {
    const auto doublings = static_cast<std::size_t>(std::bit_width(static_cast<std::uint64_t>(high / low)));
    const Micros from = low << below(doublings);
    return between(from, std::min(high, 2 * from));
  }
  bool percent(unsigned chance) { return chance > 0 && below(100) < chance; }
  template <class Items>
  const auto& any_of(const Items& items) {
    return items[below(items.size())];
  }
  // Each item draws a lot from its name. So the choice stays the same when other items come or go, unless one that
  // comes wins. There must be an item.
  template <class Items, class Name = std::identity>
  const auto& any_by_name(const Items& items, const Name& name = {}) {
    const std::uint64_t key = next();
    return *std::ranges::max_element(items, {}, [&](const auto& one) { return scramble(key, std::invoke(name, one)); });
  }

 private:
  std::uint64_t next() { return static_cast<Source&>(*this).bits(); }
};

// A stream of random numbers that follows from its key alone.
class Chance : public Draws<Chance> {
 public:
  explicit Chance(std::uint64_t key) : key_(key) {}

  std::uint64_t bits() { return scramble(key_, drawn_++); }

 private:
  std::uint64_t key_;
  std::uint64_t drawn_ = 0;
};

}  // namespace hollowmere::simulation
