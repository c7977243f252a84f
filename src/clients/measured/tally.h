#pragma once

// What the readers of delay files share.

#include <absl/container/btree_map.h>

#include <optional>
#include <string_view>

#include "measured/delays.h"

namespace hollowmere::measured {

using format::Table;

// Adds up weights by delay, which it rounds up to whole microseconds.
class Tally {
 public:
  void add(double us, double weight);
  // For a timer that is due every `interval_us` and skips what it has missed: a delay also stands for the cycles that
  // fell due during it.
  void add_skipped_cycles(Micros interval_us);

  [[nodiscard]] bool empty() const { return weights_.empty(); }
  [[nodiscard]] double total() const { return total_; }
  [[nodiscard]] Micros longest() const { return weights_.rbegin()->first; }
  // A weight stands for `scale` samples. Those beyond `most_samples` are left off at the short end.
  [[nodiscard]] analysis::Series series(std::int64_t most_samples = analysis::kMaxSamples, double scale = 1) const;

 private:
  absl::btree_map<Micros, double> weights_;
  double total_ = 0;
};

// Nothing if the text is not cyclictest's.
std::optional<Delays> parse_cyclictest(std::string_view text, const DelayHints& hints);

struct HistogramForm {
  std::size_t edges = 0;  // the columns
  std::size_t counts = 0;
  double unit_us = 1;
  bool lower_edges = true;
  bool shares = false;  // the heading says so
  std::optional<std::int64_t> samples;
};

analysis::Series read_histogram(const Table& table, const HistogramForm& form);

}  // namespace hollowmere::measured
