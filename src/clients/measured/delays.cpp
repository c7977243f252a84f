#include "measured/delays.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "format/table.h"
#include "format/text.h"
#include "measured/tally.h"
#include "model/spec.h"

namespace hollowmere::measured {
namespace {

using Words = std::initializer_list<std::string_view>;

// Headings often join their words, as in "minrtt" or "p99latency".
std::vector<std::string> words_in(const std::string& heading) {
  std::string spaced;
  for (std::string word : format::words_of(heading)) {
    // "5min" is minutes, but "eth0min" is not.
    if (word.size() > 3 && word.ends_with("min") && word.find_first_not_of("0123456789") == word.size() - 3)
      word += "utes";
    for (const char letter : word + ' ') {
      if (!spaced.empty() && absl::ascii_isdigit(letter) != absl::ascii_isdigit(spaced.back())) spaced += ' ';
      spaced += letter;
    }
  }
  return format::words_of(absl::StrReplaceAll(
      spaced, {{"latency", " latency "}, {"delay", " delay "}, {"jitter", " jitter "}, {"rtt", " rtt "}}));
}

bool mentions(const std::string& heading, Words wanted) {
  const std::vector<std::string> words = format::words_of(heading);
  return std::ranges::find_first_of(words, wanted) != words.end();
}

bool mentions_at_all(const std::string& heading, Words wanted) {
  const std::vector<std::string> words = words_in(heading);
  return mentions(heading, wanted) || std::ranges::find_first_of(words, wanted) != words.end();
}

// The one column whose heading passes the test.
template <class Test>
std::optional<std::size_t> only_column(const Table& table, Test test) {
  std::vector<std::size_t> found;
  for (std::size_t column = 0; column < table.columns(); ++column) {
    if (test(table.heading(column))) found.push_back(column);
  }
  return found.size() == 1 ? std::optional(found.front()) : std::nullopt;
}

bool is_count_heading(const std::string& heading) {
  return mentions(heading, {"count", "counts", "frequency", "occurrences", "samples", "share", "probability"});
}

bool is_upper_heading(const std::string& heading) { return mentions(heading, {"upper"}); }

bool is_delay_heading(const std::string& heading) {
  return mentions(heading, {"delay", "delays", "latency", "latencies", "jitter", "rtt"});
}

bool is_maximum_heading(const std::string& heading) {
  return mentions_at_all(heading, {"max", "maximum", "worst", "peak", "longest"});
}

// Whether each number under this heading stands for many samples, and can be less than the longest of them.
bool is_statistic_heading(const std::string& heading) {
  const auto is_one_of = [](std::string_view word, Words listed) { return std::ranges::count(listed, word) > 0; };
  const std::vector<std::string> words = words_in(heading);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string_view word = words[index];
    const auto begins_or_ends = [word](std::string_view part) {
      return word.starts_with(part) || word.ends_with(part);
    };
    if (std::ranges::any_of(Words{"avg", "average", "mean", "median", "percentile", "quantile"}, begins_or_ends))
      return true;
    if (word.size() < 2 || !absl::ascii_isdigit(word.front())) continue;
    if (index > 0 && is_one_of(words[index - 1], {"p", "q", "tp"})) return true;
    const std::string_view next = index + 1 < words.size() ? std::string_view(words[index + 1]) : "";
    const bool is_a_picture_size = word.size() > 2 && word.front() != '9';  // such as 720p
    if (is_one_of(next, {"th", "pc", "ile", "tile"}) || (next == "p" && !is_a_picture_size)) return true;
  }
  return mentions_at_all(heading, {"ave", "med", "typical", "smoothed", "srtt", "ewma", "percent", "perc", "pct",
                                   "pctl", "std", "stdev", "stddev", "mdev", "deviation", "rms"});
}

// A bound that is made from means or minima is no bound on a single frame. In a histogram, a minimum is a bin's edge.
void refuse_statistics(const std::string& heading, bool is_histogram) {
  const bool is_minimum = mentions_at_all(heading, {"min", "minimum", "best", "shortest", "fastest"});
  if (!is_statistic_heading(heading) && (is_histogram || !is_minimum || is_maximum_heading(heading))) return;
  throw InputError(fmt::format(
      "the column {} sums up several samples in each row, and hides the longest; give single samples, or name a "
      "column of maxima with --column",
      format::quote(heading)));
}

std::optional<std::size_t> count_column(const Table& table, const DelayHints& hints) {
  if (!hints.count_column.empty()) return table.column_named(hints.count_column);
  const auto headed = table.columns() > 1 ? only_column(table, is_count_heading) : std::nullopt;
  if (headed || !hints.histogram) return headed;
  if (table.columns() == 2) return hints.column.empty() ? 1 : 1 - table.column_named(hints.column);
  throw InputError(fmt::format("has {}; name the one of counts with --count-column", table.describe_columns()));
}

std::size_t delay_column(const Table& table, const DelayHints& hints, std::optional<std::size_t> counts) {
  if (!hints.column.empty()) return table.column_named(hints.column);
  if (table.columns() == 1 && !mentions(table.heading(0), {"count", "counts", "seq", "id", "index"})) return 0;
  if (counts && table.columns() == 2) return 1 - *counts;
  if (const auto upper = only_column(table, is_upper_heading); counts && upper) return *upper;
  if (const auto headed = only_column(table, is_delay_heading)) return *headed;
  throw InputError(fmt::format("has {}; name the one of delays with --column{}", table.describe_columns(),
                               counts ? "" : ", or pass --histogram if they are bins and counts"));
}

// Empty if it names none.
std::string unit_in(const std::string& written) {
  const std::string heading = absl::StrReplaceAll(written, {{"'", ""}});
  // In "mS", "uSec" and "MilliSeconds" the S starts no word.
  std::vector<std::string> words = format::words_of(absl::AsciiStrToLower(heading));
  if (std::ranges::none_of(words, [](const auto& word) { return format::microseconds_in(word).has_value(); }))
    words = format::words_of(
        absl::StrReplaceAll(heading, {{"mS", "ms"}, {"uS", "us"}, {"nS", "ns"}, {"iS", "is"}, {"oS", "os"}}));
  std::string unit;
  for (const std::string& word : words) {
    if (!format::microseconds_in(word)) continue;
    if (!unit.empty() && format::microseconds_in(unit) != format::microseconds_in(word)) return {};
    unit = word;
  }
  return unit;
}

// Beside "max_us", a column that is headed only "latency_us" holds means or spot checks.
void refuse_to_pass_over_maxima(const Table& table, std::size_t chosen) {
  if (is_maximum_heading(table.heading(chosen))) return;
  for (std::size_t column = 0; column < table.columns(); ++column) {
    const std::string& heading = table.heading(column);
    const bool is_time =
        is_delay_heading(heading) || !unit_in(heading).empty() || format::words_of(heading).size() == 1;
    if (!is_maximum_heading(heading) || !is_time) continue;
    throw InputError(fmt::format("the column {} may hide the longer delays in {}; name the one to read with --column",
                                 format::quote(table.heading(chosen)), format::quote(heading)));
  }
}

// Such as "latencyms" or "100us", or a heading with two units.
bool may_name_a_unit(const std::string& heading) {
  return std::ranges::any_of(format::words_of(absl::AsciiStrToLower(heading)), [](std::string_view word) {
    const std::size_t digits = std::min(word.find_first_not_of("0123456789"), word.size());
    if (digits > 0 && format::microseconds_in(word.substr(digits))) return true;
    for (; word.size() >= 2; word.remove_prefix(1)) {
      if (format::microseconds_in(word).value_or(1) != 1) return true;
    }
    return false;
  });
}

std::string unit_of(const Table& table, std::size_t column, const DelayHints& hints) {
  const std::string headed = unit_in(table.heading(column));
  if (!hints.unit.empty() && !headed.empty() &&
      format::microseconds_in(hints.unit) != format::microseconds_in(headed)) {
    throw InputError(
        fmt::format("--unit is {}, but the heading is {}", hints.unit, format::quote(table.heading(column))));
  }
  if (!hints.unit.empty() || !headed.empty()) return hints.unit.empty() ? headed : hints.unit;
  if (!table.remark_with_unit().empty()) {
    throw InputError(fmt::format("the line {} may give the unit; say which it is with --unit ns, us, ms or s",
                                 format::quote(table.remark_with_unit())));
  }
  // Milliseconds read as microseconds would give a profile that is no bound at all.
  if (may_name_a_unit(table.heading(column))) {
    throw InputError(fmt::format("the unit in the heading {} is not clear; give it with --unit ns, us, ms or s",
                                 format::quote(table.heading(column))));
  }
  table.for_each_row([&](const Table::Row& row) {
    const double delay = table.number(row, column);
    if (delay == std::floor(delay)) return;
    throw InputError(fmt::format("{} is not in whole microseconds; give its unit with --unit ns, us, ms or s", delay));
  });
  return "us";
}

// Some loggers give each row's unit in a column of its own.
void refuse_other_units(const Table& table, const std::string& unit) {
  const auto column = only_column(table, [](const auto& heading) { return mentions(heading, {"unit", "units"}); });
  if (!column) return;
  table.for_each_row([&](const Table::Row& row) {
    const std::vector<std::string> words = format::words_of(*column < row.size() ? row[*column] : "");
    const auto named = words.size() == 1 ? format::microseconds_in(words.front()) : std::nullopt;
    if (!named || named == format::microseconds_in(unit)) return;
    throw InputError(fmt::format("its unit is {}, and not {}; give all rows one unit, and name that with --unit",
                                 format::quote(row[*column]), unit));
  });
}

// Tools that keep a histogram count what fell outside it on a line of its own, which would pass for a remark or a
// title.
void refuse_unlisted_samples(std::string_view text) {
  format::Lines lines(text);
  while (const auto line = lines.next()) {
    const std::string words = absl::AsciiStrToLower(std::string(*line));
    for (const char* label : {"overflow", "outlier", "out of range"}) {
      if (words.find_first_of("123456789", words.find(label)) == std::string::npos) continue;
      throw InputError(fmt::format("line {}: {} counts samples that are in no bin; give them one, with an upper edge",
                                   lines.number(), format::quote(format::trimmed(*line))));
    }
  }
}

// A clock that counts whole milliseconds gives 0 for 999 us.
double unseen_in(const Table& table, std::size_t column, double unit_us) {
  const double step_us = table.precision(column).step_at(0) * unit_us;
  return step_us > 1.5 ? step_us : 0;
}

analysis::Series read_samples(const Table& table, std::size_t column, double unit_us) {
  const double unseen_us = unseen_in(table, column, unit_us);
  Tally tally;
  table.for_each_row([&](const Table::Row& row) { tally.add(table.number(row, column) * unit_us + unseen_us, 1); });
  return tally.series();
}

Delays parse_table(std::string_view text, const DelayHints& hints) {
  const Table table(text, hints.mark);
  const std::optional<std::size_t> counts = count_column(table, hints);
  const std::size_t delays = delay_column(table, hints, counts);
  if (counts == delays) throw InputError("the delays and the counts cannot be the same column");
  if (!counts && hints.samples) throw InputError("is a list of samples, and --samples is for a histogram of shares");
  if (hints.interval_us) throw InputError("is not cyclictest's output, which is what --interval is for");
  refuse_statistics(table.heading(delays), counts.has_value());
  if (hints.column.empty()) refuse_to_pass_over_maxima(table, delays);
  table.check_points(delays);
  if (counts) table.check_points(*counts);
  table.check_for_summary(counts.value_or(delays));
  const std::string unit = unit_of(table, delays, hints);
  refuse_other_units(table, unit);
  const double unit_us = format::microseconds_in(unit).value();
  const std::string place =
      fmt::format("in column {}, in {}, from line {}", delays + 1, unit, table.lines_before_rows() + 1);
  if (!counts) return {{read_samples(table, delays, unit_us)}, "samples " + place};

  refuse_unlisted_samples(text);
  const std::string& heading = table.heading(*counts);
  if (mentions(heading, {"cumulative", "cum", "cdf", "ccdf"})) {
    throw InputError(
        fmt::format("the column {} holds running totals; give each bin's own count", format::quote(heading)));
  }
  const HistogramForm form{.edges = delays,
                           .counts = *counts,
                           .unit_us = unit_us,
                           .lower_edges = !is_upper_heading(table.heading(delays)),
                           .shares = mentions(heading, {"share", "probability", "percent", "ppm"}),
                           .samples = hints.samples};
  return {{read_histogram(table, form)},
          fmt::format("a histogram with counts in column {} and {} edges {}", *counts + 1,
                      form.lower_edges ? "lower" : "upper", place)};
}

void check_unit(const DelayHints& hints) {
  if (!hints.unit.empty() && !format::microseconds_in(hints.unit)) {
    throw InputError("--unit must be ns, us, ms or s, not " + format::quote(hints.unit));
  }
}

std::size_t size_column(const Table& table) {
  const auto is_size = [](const std::string& heading) {
    return mentions(heading, {"frames", "batch", "size"}) &&
           !mentions(heading, {"time", "ns", "us", "ms", "s", "second", "sec"});
  };
  if (const auto headed = only_column(table, is_size)) return *headed;
  if (table.columns() == 2 && table.heading(0).empty()) return 0;
  throw InputError(fmt::format("has {}; one must be headed \"frames\" or \"batch size\"", table.describe_columns()));
}

std::size_t time_column(const Table& table, const DelayHints& hints, std::size_t sizes) {
  if (hints.column.empty() && table.columns() != 2)
    throw InputError(fmt::format("has {}; name the one of run times with --column", table.describe_columns()));
  const std::size_t times = hints.column.empty() ? 1 - sizes : table.column_named(hints.column);
  const std::string& heading = table.heading(times);
  if (times == sizes || heading.find('/') != std::string::npos || mentions(heading, {"fps", "throughput", "per"}))
    throw InputError(fmt::format("the column {} does not hold the time of a whole batch", format::quote(heading)));
  refuse_statistics(heading, false);
  return times;
}

}  // namespace

RunTimes parse_run_times(std::string_view text, const DelayHints& hints) {
  check_unit(hints);
  const Table table(text, hints.mark);
  const std::size_t sizes = size_column(table);
  const std::size_t times = time_column(table, hints, sizes);
  table.check_points(times);
  const double unit_us = format::microseconds_in(unit_of(table, times, hints)).value();
  const double unseen_us = unseen_in(table, times, unit_us);
  RunTimes longest;
  table.for_each_row([&](const Table::Row& row) {
    const double frames = table.number(row, sizes);
    const double us = std::ceil(table.number(row, times) * unit_us + unseen_us);
    if (frames != std::floor(frames) || frames < 1 || frames > kMaxSeats)
      throw InputError(fmt::format("a batch has 1 to {} frames, not {}", kMaxSeats, frames));
    if (us > INT32_MAX) throw InputError(fmt::format("{} us is too long for a stage", us));
    Micros& known_us = longest[static_cast<std::int64_t>(frames)];
    known_us = std::max(known_us, static_cast<Micros>(us));
  });
  if (longest.empty()) throw InputError("has no run time");
  return longest;
}

Delays parse_delays(std::string_view text, const DelayHints& hints) {
  check_unit(hints);
  std::optional<Delays> cyclictest = parse_cyclictest(text, hints);
  if (!cyclictest) return parse_table(text, hints);
  if (!hints.column.empty() || !hints.count_column.empty() || hints.samples) {
    throw InputError("is cyclictest's output, which takes no --column, --count-column or --samples");
  }
  return std::move(*cyclictest);
}

}  // namespace hollowmere::measured
