#include "analysis/tail_bound.h"

#include <algorithm>
#include <boost/math/special_functions/beta.hpp>
#include <cmath>
#include <set>

#include "base/check.h"

namespace hollowmere::analysis {
namespace {

// The last point alone decides whether a chain can be proven, so it gets this much of the doubt.
constexpr double kShareOfLastPoint = 0.5;

// To three digits, so that the table reads well.
double round_up(double chance) {
  const double scale = std::pow(10.0, 2 - std::floor(std::log10(chance)));
  return std::min(1.0, std::ceil(chance * scale) / scale);
}

// The table has a point at each delay that so many samples pass. These ranks must not depend on the delays.
std::vector<std::int64_t> ranks_for(std::int64_t samples) {
  std::vector<std::int64_t> ranks;
  for (std::int64_t rank = 0; rank < samples; rank = std::max(rank + 1, rank + std::min(rank / 2, samples / 10))) {
    ranks.push_back(rank);
  }
  return ranks;
}

// Whatever the distribution, the chance of passing the sample that k of n samples pass is no worse than a
// Beta(k + 1, n - k) variable (Wilks, 1941). Each point takes that variable's upper quantile, and the points' doubts
// add up to `doubt`.
Jitter bound_series(const Series& series, double doubt) {
  const std::int64_t samples = series.samples();
  const std::vector<std::int64_t> ranks = ranks_for(samples);
  Jitter bound;
  auto bin = series.bins.rbegin();
  std::int64_t later = 0;  // the samples in the bins above `bin`
  for (const std::int64_t rank : ranks) {
    for (; later + bin->count <= rank; ++bin) later += bin->count;
    const auto us = static_cast<double>(bin->us);
    if (!bound.table.empty() && bound.table.back().us == us) continue;
    const double share =
        rank == 0 ? kShareOfLastPoint : (1 - kShareOfLastPoint) / static_cast<double>(ranks.size() - 1);
    const double tail =
        boost::math::ibetac_inv(static_cast<double>(rank + 1), static_cast<double>(samples - rank), doubt * share);
    bound.table.push_back({us, round_up(tail)});
  }
  std::ranges::reverse(bound.table);
  return bound;
}

}  // namespace

std::int64_t Series::samples() const {
  std::int64_t total = 0;
  for (const Bin& bin : bins) total += bin.count;
  return total;
}

std::vector<Jitter::Point> bound_tail(std::span<const Series> all, double confidence) {
  CHECK(!all.empty() && confidence > 0 && confidence < 1);
  std::vector<Jitter> bounds;
  std::set<double> times;
  for (const Series& series : all) {
    bounds.push_back(bound_series(series, (1 - confidence) / static_cast<double>(all.size())));
    for (const Jitter::Point& point : bounds.back().table) times.insert(point.us);
  }
  std::vector<Jitter::Point> table;
  for (const double us : times) {
    double tail = 0;
    for (const Jitter& bound : bounds) tail = std::max(tail, bound.exceeds(us));
    if (tail < (table.empty() ? 1 : table.back().tail)) table.push_back({us, tail});
  }
  if (table.empty()) table.push_back({*times.rbegin(), 1});
  return table;
}

std::int64_t samples_needed(double tail, double confidence, std::size_t series) {
  const double doubt = (1 - confidence) / static_cast<double>(series) * kShareOfLastPoint;
  // Aims 1% lower, which is the most that rounding to three digits can add.
  return static_cast<std::int64_t>(std::ceil(std::log(doubt) / std::log1p(-tail / 1.01)));
}

}  // namespace hollowmere::analysis
