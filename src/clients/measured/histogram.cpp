// A table of bins with counts or shares. Each check here is for a way in which such a table can hide long delays, or
// seem to hold more samples than it does.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "format/table.h"
#include "format/text.h"
#include "measured/tally.h"

namespace hollowmere::measured {
namespace {

struct Bin {
  double edge_us = 0;
  double weight = 0;
};

std::vector<Bin> read_bins(const Table& table, const HistogramForm& form) {
  absl::btree_map<double, double> weights;
  table.for_each_row([&](const Table::Row& row) {
    const auto [bin, is_new] = weights.emplace(table.number(row, form.edges) * form.unit_us, 0);
    if (!is_new && form.lower_edges) {
      throw InputError(fmt::format("the bin {} is listed twice; are these samples, with a counter?",
                                   format::quote(row[form.edges])));
    }
    bin->second += table.number(row, form.counts);
    if (weights.size() > 1'000'000) throw TooLarge("there are over 1000000 bins");
  });
  std::vector<Bin> bins;
  bins.reserve(weights.size());
  for (const auto& [edge_us, weight] : weights) bins.push_back({edge_us, weight});
  return bins;
}

void refuse_running_totals(const std::vector<Bin>& bins) {
  constexpr std::size_t kTooManyForChance = 5;
  if (bins.size() < kTooManyForChance || !std::ranges::is_sorted(bins, {}, &Bin::weight)) return;
  if (bins.front().weight == bins.back().weight || bins[bins.size() - 2].weight == 0) return;
  throw InputError(
      "its counts never fall, so they look like running totals; give each bin's own, and end with a row of count 0");
}

// No row says where the last bin ends. It is as wide as the others only if they are all alike, and if it does not
// collect everything that is longer.
double end_of_last_bin(const std::vector<Bin>& bins) {
  const auto unknown = [](std::string_view cause) {
    return InputError(fmt::format("{}; add a last row with that bin's upper edge and a count of 0", cause));
  };
  if (bins.size() < 2) throw unknown("has one bin, whose width is unknown");
  const Bin& last = bins.back();
  if (last.weight == 0) return last.edge_us;
  std::vector<double> widths;
  for (std::size_t i = 1; i < bins.size(); ++i) widths.push_back(bins[i].edge_us - bins[i - 1].edge_us);
  const auto [narrowest, widest] = std::ranges::minmax(widths);
  constexpr double kRoundedEdges = 1.05;
  if (widest > narrowest * kRoundedEdges) throw unknown("its bins differ in width, so the last one's is unknown");
  if (bins.size() > 3 && last.weight > 2 * bins[bins.size() - 2].weight + 5) {
    throw unknown("its last bin holds far more than the one before, so it may collect all longer delays");
  }
  return last.edge_us + widest;
}

// If the rows give middles or upper edges instead, this overstates each delay by at most one bin.
void move_to_upper_edges(std::vector<Bin>& bins) {
  const double end = end_of_last_bin(bins);
  for (std::size_t i = 0; i < bins.size(); ++i) bins[i].edge_us = i + 1 < bins.size() ? bins[i + 1].edge_us : end;
}

// Turns each share into the most samples that can have been rounded to it.
void count_shares(std::vector<Bin>& bins, const format::Precision& precision, double samples) {
  double sum = 0;
  double doubt = 0;
  for (const Bin& bin : bins) {
    sum += bin.weight;
    doubt += precision.step_at(bin.weight) / 2;
  }
  if (sum == 0) throw InputError("has no samples");
  if (precision.whole() && sum == samples) return;
  // Shares of 1, of 100, of a million and so on.
  const double whole = std::pow(10.0, std::round(std::log10(sum)));
  if (std::abs(sum - whole) > doubt + whole * 1e-9) {
    throw InputError(fmt::format("its bins add up to {:g}, and not to 1, 100 or --samples; are rows missing?", sum));
  }
  const double hidden = std::floor(precision.step_at(0) / 2 / whole * samples);
  if (hidden >= 1) {
    throw InputError(
        fmt::format("its shares are rounded to {:g}, so a 0 or a missing row may hide {} of the {} samples; give "
                    "counts, or more decimals",
                    precision.step_at(0), hidden, samples));
  }
  for (Bin& bin : bins) {
    const double most = std::floor((bin.weight + precision.step_at(bin.weight) / 2) / whole * samples);
    bin.weight = std::max(most, bin.weight / whole * samples);
  }
}

}  // namespace

analysis::Series read_histogram(const Table& table, const HistogramForm& form) {
  std::vector<Bin> bins = read_bins(table, form);
  refuse_running_totals(bins);
  const format::Precision precision = table.precision(form.counts);
  if (form.samples) {
    count_shares(bins, precision, static_cast<double>(*form.samples));
  } else if (form.shares || !precision.whole()) {
    throw InputError("its bins hold shares, not counts: say with --samples how many there were");
  }
  if (form.lower_edges) move_to_upper_edges(bins);
  Tally tally;
  for (const Bin& bin : bins) tally.add(bin.edge_us, bin.weight);
  return tally.series(form.samples.value_or(analysis::kMaxSamples));
}

}  // namespace hollowmere::measured
