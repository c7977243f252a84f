#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>
#include <span>

namespace hollowmere::workload {

// The standard fixes an engine's output but not a distribution's, so these few are written out: a seed then means the
// same workload with any library.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  // In [0, 1).
  double fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  std::size_t below(std::size_t bound) { return engine_() % bound; }
  double exponential(double mean) { return -mean * std::log1p(-fraction()); }

  template <class Items>
  auto any_of(const Items& items) {
    return items[below(items.size())];
  }

  // An index, drawn by weights that are given as running totals.
  std::size_t weighted(std::span<const double> totals) {
    return std::ranges::lower_bound(totals, fraction() * totals.back()) - totals.begin();
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace hollowmere::workload
