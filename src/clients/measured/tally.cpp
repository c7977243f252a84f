#include "measured/tally.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cmath>

#include "base/error.h"

namespace hollowmere::measured {
namespace {

// Rounds up, but not for the last bit of a product such as 1.1 * 1000.
std::int64_t round_up(double number) { return static_cast<std::int64_t>(std::ceil(number * (1 - 1e-12))); }

}  // namespace

void Tally::add(double us, double weight) {
  constexpr double kLongestUs = 3.6e9;
  constexpr std::size_t kMaxDistinct = 10'000'000;
  if (weight == 0) return;
  if (!(us <= kLongestUs)) throw InputError(fmt::format("a delay of {:g} us is over an hour; is it a timestamp?", us));
  weights_[round_up(us)] += weight;
  total_ += weight;
  if (total_ > analysis::kMaxSamples) throw TooLarge(fmt::format("there are over {} samples", analysis::kMaxSamples));
  if (weights_.size() > kMaxDistinct) throw TooLarge(fmt::format("there are over {} different delays", kMaxDistinct));
}

void Tally::add_skipped_cycles(Micros interval_us) {
  for (Micros us = longest(); us > interval_us; us = std::prev(weights_.find(us))->first) {
    add(static_cast<double>(us - interval_us), weights_[us]);
  }
}

analysis::Series Tally::series(std::int64_t most_samples, double scale) const {
  if (empty()) throw InputError("has no samples");
  // Counted from the long end, so that rounding can only move a sample to a longer delay.
  analysis::Series series;
  double weight = 0;
  std::int64_t counted = 0;
  for (const auto& [us, bin_weight] : boost::adaptors::reverse(weights_)) {
    weight += bin_weight;
    const std::int64_t count = std::clamp<std::int64_t>(round_up(weight * scale), 1, most_samples);
    if (count > counted) series.bins.push_back({us, count - counted});
    counted = count;
  }
  std::ranges::reverse(series.bins);
  return series;
}

}  // namespace hollowmere::measured
