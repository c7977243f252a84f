#include "analysis/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <limits>
#include <ranges>

namespace hollowmere::analysis {
namespace {

constexpr int kFineBits = 4;
constexpr Micros kBinsInAnOctave = 1 << kFineBits;
constexpr Micros kLongestUs = (Micros{1} << 32) - 1;
constexpr double kFalseAlarms = 1e-9;

constexpr std::uint16_t bin_of(Micros us) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(static_cast<std::uint64_t>(us))) - kFineBits - 1);
  return static_cast<std::uint16_t>(shift * kBinsInAnOctave + (us >> shift));
}

constexpr Micros shortest_in(Micros bin) {
  const Micros shift = std::max<Micros>(0, bin / kBinsInAnOctave - 1);
  return (bin - shift * kBinsInAnOctave) << shift;
}

constexpr int kBins = bin_of(kLongestUs) + 1;
static_assert(shortest_in(kBins) == kLongestUs + 1);

void count(std::vector<Histogram::Bin>& bins, Histogram::Bin more) {
  auto bin = std::ranges::lower_bound(bins, more.index, {}, &Histogram::Bin::index);
  if (bin == bins.end() || bin->index != more.index) bin = bins.insert(bin, {more.index});
  bin->count += more.count;
}

// Chernoff's bound: independent amounts between 0 and 1, whose sum is `expected` on average, reach `seen` with a chance
// of at most exp(-surprise).
double surprise(double seen, double expected) {
  if (seen <= expected) return 0;
  return expected > 0 ? seen * std::log(seen / expected) - seen + expected : std::numeric_limits<double>::infinity();
}

}  // namespace

void Histogram::add(Micros us, std::int64_t in_block) {
  us = std::clamp<Micros>(us, 0, kLongestUs);
  count(bins, {bin_of(us), 1});
  longest_us = std::max(longest_us, us);
  densest = std::max(densest, in_block);
}

void Histogram::add(const Histogram& other) {
  for (const Bin& bin : other.bins) count(bins, bin);
  longest_us = std::max(longest_us, other.longest_us);
  densest = std::max(densest, other.densest);
}

bool Histogram::is_valid() const {
  if (bins.empty()) return *this == Histogram{};
  return densest > 0 && longest_us >= 0 && longest_us <= kLongestUs && bins.back().index == bin_of(longest_us) &&
         std::ranges::adjacent_find(bins, std::greater_equal(), &Bin::index) == bins.end() &&
         std::ranges::all_of(bins, [](const Bin& bin) { return bin.count > 0 && bin.count <= kMaxSamples; });
}

std::int64_t Histogram::samples() const { return above(-1); }

std::int64_t Histogram::above(Micros us) const {
  std::int64_t longer = 0;
  for (const Bin& bin : bins) longer += shortest_in(bin.index) > us ? bin.count : 0;
  return !bins.empty() && longest_us > us ? std::max<std::int64_t>(longer, 1) : longer;
}

Micros Histogram::passed_by(double share) const {
  const double most = share * static_cast<double>(samples());
  const Series all = series();
  std::int64_t longer = 0;
  for (const Series::Bin& bin : std::views::reverse(all.bins)) {
    longer += bin.count;
    if (static_cast<double>(longer) > most) return bin.us;
  }
  return 0;
}

Series Histogram::series() const {
  Series series;
  for (const Bin& bin : bins) series.bins.push_back({std::min(shortest_in(bin.index + 1) - 1, longest_us), bin.count});
  return series;
}

std::optional<Micros> passed_by(const Jitter& profile, double share) {
  const auto times = std::views::iota(Micros{0}, kLongestUs);
  const auto first =
      std::ranges::partition_point(times, [&](Micros us) { return profile.exceeds(static_cast<double>(us)) > share; });
  return first != times.end() ? std::optional(*first) : std::nullopt;
}

// A block's late samples, divided by `densest`, are such an amount as Chernoff's bound needs. The doubt is shared among
// all the times that could be tested.
std::optional<Breach> find_breach(const Histogram& measured, const Jitter& profile, Micros allowance_us) {
  const auto samples = static_cast<double>(measured.samples());
  const auto densest = static_cast<double>(measured.densest);
  std::optional<Breach> surest;
  double most = std::log(kBins / kFalseAlarms);
  const auto allowed_above = [&](Micros us) { return profile.exceeds(static_cast<double>(us - allowance_us)); };
  if (samples > 0 && allowed_above(measured.longest_us - 1) == 0) surest = {measured.longest_us - 1, 1, 0};
  std::int64_t longer = 0;
  for (const Histogram::Bin& bin : std::views::reverse(measured.bins)) {
    longer += bin.count;
    const Micros us = shortest_in(bin.index) - 1;
    const double found = surprise(static_cast<double>(longer) / densest, allowed_above(us) * samples / densest);
    if (found < most) continue;
    most = found;
    surest = {us, longer, allowed_above(us)};
  }
  return surest;
}

std::optional<Breach> find_overrun(const Histogram& measured, const Jitter& profile, Micros wcet_us) {
  constexpr std::int64_t kFewestLonger = 10;
  if (const std::optional<Breach> breach = find_breach(measured, profile, wcet_us)) return breach;
  std::int64_t longer = 0;
  for (const Histogram::Bin& bin : measured.bins) longer += shortest_in(bin.index) > wcet_us ? bin.count : 0;
  if (longer < kFewestLonger || 2 * longer <= measured.samples()) return std::nullopt;
  return Breach{wcet_us, longer, 0};
}

}  // namespace hollowmere::analysis
