#include "format/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <utility>

#include "format/text.h"

namespace hollowmere::format {
namespace {

constexpr std::size_t kMaxColumns = 1'000;
constexpr std::size_t kMostTitles = 100;
constexpr std::size_t kMostLinesOfARow = 100;
constexpr std::string_view kSeparators = "\t;|,";  // a comma comes last, since it may be inside a number

// What programs and spreadsheets write where a number is missing.
bool starts_with_no_value(std::string_view cell) {
  const std::string word = absl::AsciiStrToLower(std::string(cell.substr(0, cell.find_first_of("!? \t;|,"))));
  static constexpr std::array<std::string_view, 14> kWords{"nan",    "inf",  "infinity", "na",   "n/a",
                                                           "null",   "lost", "timeout",  "#n/a", "#div/0",
                                                           "#value", "#ref", "#num",     "#name"};
  return std::ranges::find(kWords, word) != kWords.end();
}

bool is_row(std::string_view line) {
  line = trimmed(line);
  if (line.starts_with('#')) return starts_with_no_value(line);
  return line.find_first_not_of(" \t;|,\"\x1a") != std::string_view::npos;
}

// Tools such as sockperf close their table with a ruled line. Among the rows, dashes may stand for a lost sample.
std::string_view without_closing_rule(std::string_view text) {
  constexpr std::size_t kShortestRule = 5;
  std::string_view last_line;
  for (Lines lines(text); const auto line = lines.next();) {
    if (is_row(*line)) last_line = trimmed(*line);
  }
  const auto is_stroke = [](char letter) { return letter == '-' || letter == '=' || letter == '_'; };
  const bool is_rule = std::cmp_greater_equal(std::ranges::count_if(last_line, is_stroke), kShortestRule) &&
                       last_line.find_first_not_of("-=_+ \t;|,\"") == std::string_view::npos;
  return is_rule ? text.substr(0, last_line.data() - text.data()) : text;
}

// The first `letter` that is not between quotes. Only a mark that starts a cell opens one, unlike that in 19".
std::size_t find_unquoted(std::string_view line, char letter, std::string_view separators = kSeparators) {
  bool quoted = false;
  bool may_open = true;
  for (std::size_t at = 0; at < line.size(); ++at) {
    const char here = line[at];
    if (here == letter && !quoted) return at;
    if (here == '"') {
      // Two in a row stand for one.
      const bool closes = std::exchange(quoted, !quoted && may_open);
      may_open = closes;
    } else if (!quoted) {
      may_open = separators.find(here) != std::string_view::npos ||
                 (may_open && here == ' ' && (at == 0 || line[at - 1] != '"'));
    }
  }
  return std::string_view::npos;
}

// A line of one cell gives a separator that no line has, so that its header stays whole.
char separator_of(std::string_view line, bool decimal_comma) {
  for (const char letter : kSeparators) {
    if (find_unquoted(line, letter) != std::string_view::npos && !(letter == ',' && decimal_comma)) return letter;
  }
  return find_unquoted(trimmed(line), ' ') != std::string_view::npos ? ' ' : '\n';
}

void split(std::string_view line, char separator, Table::Row& row) {
  row.clear();
  for (std::size_t end = 0; end != std::string_view::npos; line.remove_prefix(end + 1)) {
    if (row.size() == kMaxColumns) throw TooLarge(fmt::format("a line has more than {} columns", kMaxColumns));
    if (separator == ' ') line = trimmed(line);
    end = find_unquoted(line, separator, {&separator, 1});
    std::string_view cell = trimmed(line.substr(0, end));
    if (cell.size() >= 2 && cell.front() == '"' && cell.back() == '"') cell = trimmed(cell.substr(1, cell.size() - 2));
    row.push_back(cell);
  }
}

bool starts_as_number(std::string_view cell) {
  const std::size_t first = cell.find_first_not_of("+-.,<>=~'");
  return first != std::string_view::npos && absl::ascii_isdigit(cell[first]);
}

bool is_unit_or_nothing(std::string_view cell) {
  const std::size_t first = cell.find_first_not_of("([-");
  return first == std::string_view::npos || microseconds_in(cell.substr(first, cell.find_first_of(")]") - first));
}

// A row that could be data counts as data, so that a damaged first sample is reported and not taken for a title.
bool looks_like(const Table::Row& row, const Table::Row& data) {
  for (std::size_t column = 0; column < std::min(row.size(), data.size()); ++column) {
    const bool is_data = starts_as_number(row[column]) || (data.size() == 1 && starts_with_no_value(row[column]));
    if (is_data && starts_as_number(data[column])) return true;
  }
  return false;
}

// Whether it names a unit that passes the test. The "60 s" of a remark is no unit of the samples.
bool mentions_a_unit(std::string_view remark, bool (*test)(double microseconds)) {
  const std::vector<std::string> words = words_of(absl::StrReplaceAll(std::string(remark), {{"'", ""}}));
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string before = index > 0 ? words[index - 1] : "";
    const bool is_also_a_word = words[index] == "s" || words[index] == "second";
    const std::optional<double> unit = microseconds_in(words[index]);
    if (unit && test(*unit) && !starts_as_number(before) && (!is_also_a_word || before == "in")) return true;
  }
  return false;
}

bool is_summary_label(std::string_view cell) {
  static constexpr std::array<std::string_view, 15> kWords{"total", "totals",  "subtotal", "grand",   "sum",
                                                           "count", "average", "avg",      "mean",    "median",
                                                           "min",   "minimum", "max",      "maximum", "stdev"};
  if (cell.empty() || !absl::ascii_isalpha(cell.front())) return false;
  const std::string word = absl::AsciiStrToLower(std::string(cell.substr(0, cell.find_first_of(" :"))));
  return std::ranges::find(kWords, word) != kWords.end();
}

}  // namespace

std::optional<double> microseconds_in(std::string_view unit) {
  const auto is = [unit](std::initializer_list<std::string_view> names) { return std::ranges::count(names, unit) > 0; };
  if (is({"ns", "nsec", "nsecs", "nanos", "nanosecond", "nanoseconds"})) return 1e-3;
  if (is({"us", "\u00b5s", "\u03bcs", "usec", "usecs", "micros", "microsecond", "microseconds"})) return 1;
  if (is({"ms", "msec", "msecs", "millis", "millisecond", "milliseconds"})) return 1e3;
  if (is({"s", "sec", "secs", "second", "seconds"})) return 1e6;
  return std::nullopt;
}

std::vector<std::string> words_of(std::string_view heading) {
  std::string spaced;
  for (const char letter : absl::StrReplaceAll(std::string(heading), {{"µ", "u"}, {"μ", "u"}, {"%", " percent "}})) {
    if (absl::ascii_isupper(letter) && !spaced.empty() && absl::ascii_islower(spaced.back())) spaced += ' ';
    spaced += absl::ascii_ispunct(letter) || absl::ascii_isspace(letter) ? ' ' : letter;
  }
  return absl::StrSplit(absl::AsciiStrToLower(spaced), ' ', absl::SkipEmpty());
}

bool may_mark_thousands(std::string_view cell) {
  const std::size_t mark = cell.find_first_of(".,");
  return mark >= 1 && mark <= 3 && cell.front() != '0' && cell.size() == mark + 4 &&
         std::ranges::count_if(cell, absl::ascii_isdigit) + 1 == std::ssize(cell);
}

double Precision::step_at(double number) const {
  const double by_decimals = std::pow(10.0, -decimals);
  return number > 0 ? std::max(by_decimals, std::pow(10.0, std::floor(std::log10(number)) + 1 - digits)) : by_decimals;
}

Table::Table(std::string_view text, DecimalMark mark) : mark_(mark), before_rows_(without_closing_rule(text)) {
  // The first lines may be titles of any shape, so the last line sets the form.
  std::string_view last_line;
  for (Lines lines = before_rows_; const auto line = lines.next();) {
    if (is_row(*line)) last_line = *line;
  }
  separator_ = separator_of(last_line, mark == DecimalMark::comma);
  Row last;
  split(last_line, separator_, last);
  if (std::ranges::none_of(last, starts_as_number)) {
    throw InputError(last_line.empty() ? "has no samples" : "its last line has no number: " + quote(last_line));
  }

  header_.resize(last.size());
  read_header(last);
  read_remarks(text);
}

// Some programs write the header behind a #. A remark that passed for one must not make the samples shorter.
void Table::read_remarks(std::string_view text) {
  Row row;
  const bool has_header = !std::ranges::all_of(header_, &std::string::empty);
  for (Lines lines(text); const auto line = lines.next();) {
    if (is_row(*line) && lines.number() > before_rows_.number()) break;
    if (mentions_a_unit(*line, [](double us) { return us != 1; })) remark_with_unit_ = trimmed(*line);
    if (has_header || mentions_a_unit(*line, [](double us) { return us < 1; })) continue;
    const std::string_view remark = trimmed(*line).substr(std::min<std::size_t>(1, trimmed(*line).size()));
    split(remark, separator_, row);
    const bool is_header = columns() > 1 ? row.size() == columns() && std::ranges::none_of(row, starts_as_number)
                                         : !remark.empty() && trimmed(remark).find(' ') == std::string_view::npos;
    if (is_header) header_.assign(row.begin(), row.end());
  }
}

Table::Table(std::string_view text, std::string_view heading) : before_rows_(text) {
  const auto is_wanted = [&](std::string_view cell) { return absl::AsciiStrToLower(std::string(cell)) == heading; };
  Row row;
  for (Lines start = before_rows_; start.number() < kMostTitles; start = before_rows_) {
    for (const char separator : kSeparators) {
      separator_ = separator;
      before_rows_ = start;
      if (!next_record(before_rows_, row) || row.size() < 2 || std::ranges::none_of(row, is_wanted)) continue;
      header_.assign(row.begin(), row.end());
      return;
    }
    if (before_rows_.number() == start.number()) break;
  }
  throw InputError(fmt::format("has no header: a row near its top must name the columns, and one of them {}", heading));
}

bool Table::next_record(Lines& lines, Row& row) const {
  while (auto record = lines.next()) {
    const std::size_t first_line = lines.number();
    // A mark after the end is found only if every quote has been closed.
    while (find_unquoted(std::string(*record) + '\0', '\0', {&separator_, 1}) == std::string_view::npos) {
      const auto more = lines.next();
      if (!more || lines.number() > first_line + kMostLinesOfARow)
        throw InputError(fmt::format("line {}: a quote is not closed", first_line));
      record = std::string_view(record->data(), more->data() + more->size());
    }
    split(*record, separator_, row);
    if (!std::ranges::all_of(row, [](std::string_view cell) { return cell.empty() || cell == "\x1a"; })) return true;
  }
  return false;
}

void Table::read_header(const Row& data) {
  Row row;
  std::size_t width = columns();
  for (Lines lines = before_rows_; next_row(lines, row) && !looks_like(row, data); before_rows_ = lines) {
    const bool adds_units = std::ranges::all_of(row, is_unit_or_nothing);
    width = row.size();
    row.resize(columns());
    for (std::size_t column = 0; column < columns(); ++column) {
      const std::string cell(row[column]);
      header_[column] = adds_units ? std::string(trimmed(header_[column] + " " + cell)) : cell;
    }
  }
  if (width >= columns()) return;
  throw InputError(
      fmt::format("line {}: the header has fewer cells than the last row, which has {}; for numbers such as "
                  "1,5 pass --decimal-comma, keep units out of the cells, and start a title with #",
                  before_rows_.number(), columns()));
}

// A file that writes 1.234 for a thousand and more would otherwise be read a thousand times too short.
void Table::check_points(std::size_t column) const {
  if (mark_ != DecimalMark::unstated) return;
  std::string_view doubtful;
  bool suspicious = separator_ == ';';
  bool settled = false;
  for_each_row([&](const Row& row) {
    const std::string_view cell = row[column];
    if (cell.find('.') == std::string_view::npos) {
      suspicious = true;
    } else if (may_mark_thousands(cell)) {
      doubtful = cell;
    } else {
      settled = true;
    }
  });
  if (settled || !suspicious || doubtful.empty()) return;
  throw InputError(
      fmt::format("column {}: the point in {} may mark thousands; if so take it out, and if not pass "
                  "--decimal-point",
                  column + 1, quote(doubtful)));
}

Precision Table::precision(std::size_t column) const {
  Precision finest;
  for_each_row([&](const Row& row) {
    const double value = number(row, column);
    const std::string_view mantissa = row[column].substr(0, row[column].find_first_of("eE"));
    const std::string_view significant =
        mantissa.substr(std::min(mantissa.find_first_of("123456789"), mantissa.size()));
    const auto digits = static_cast<int>(std::ranges::count_if(significant, absl::ascii_isdigit));
    const std::size_t mark = mantissa.find_first_of(".,");
    int decimals = mark == std::string_view::npos ? 0 : static_cast<int>(mantissa.size() - mark - 1);
    if (mantissa.size() < row[column].size()) {
      decimals = value > 0 ? digits - 1 - static_cast<int>(std::floor(std::log10(value))) : 0;
    }
    finest = {std::max(finest.decimals, decimals), std::max(finest.digits, digits),
              finest.has_fractions || value != std::floor(value)};
  });
  return finest;
}

void Table::check_for_summary(std::size_t column) const {
  std::size_t rows = 0;
  std::size_t labelled = 0;
  std::string label;
  for_each_row([&](const Row& row) {
    ++rows;
    const auto found = std::ranges::find_if(row, is_summary_label);
    if (found != row.end() && labelled++ == 0) label = *found;
  });
  // Where most rows have such a word, it is part of the data.
  if (labelled > 0 && 2 * labelled <= rows) {
    throw InputError(fmt::format("the row {} sums up the others, and is no measurement; take it out", quote(label)));
  }
  double sum = 0;
  double last = 0;
  std::size_t terms = 0;
  for_each_row([&](const Row& row) {
    terms += last > 0 ? 1 : 0;
    sum += std::exchange(last, number(row, column));
  });
  if (terms >= 3 && std::abs(sum - last) <= last * 1e-9) {
    throw InputError("its last row is the total of the others, and no measurement; take it out");
  }
}

bool Table::next_row(Lines& lines, Row& row) const {
  while (const auto line = lines.next()) {
    if (!is_row(*line)) continue;
    split(*line, separator_, row);
    return true;
  }
  return false;
}

void Table::check_width(const Row& row) const {
  if (row.size() == columns()) return;
  throw InputError(fmt::format("has {} cells, but the last row has {}", row.size(), columns()));
}

std::size_t Table::column_named(std::string_view name) const {
  const auto found = std::ranges::find_if(
      header_, [&](const std::string& one) { return absl::EqualsIgnoreCase(one, std::string(name)); });
  if (found != header_.end()) return found - header_.begin();
  for (std::size_t column = 0; column < columns(); ++column) {
    if (name == std::to_string(column + 1)) return column;
  }
  throw InputError(fmt::format("has no column {}; it has {}", quote(name), describe_columns()));
}

std::string Table::describe_columns() const {
  std::vector<std::string> names;
  names.reserve(columns());
  for (const std::string& name : header_) {
    names.push_back(std::to_string(names.size() + 1) + (name.empty() ? "" : " " + quote(name)));
  }
  return fmt::format("{} {}", columns() == 1 ? "column" : "columns", fmt::join(names, ", "));
}

double Table::number(const Row& row, std::size_t column) const {
  const std::string_view cell = row[column];
  const auto fail = [&](std::string_view cause) {
    throw InputError(fmt::format("column {}: {} {}", column + 1, quote(cell), cause));
  };
  const bool decimal_comma = mark_ == DecimalMark::comma;
  if (cell.find(decimal_comma ? '.' : ',') != std::string_view::npos) {
    fail(decimal_comma ? "has a point; with --decimal-comma, take out the marks between thousands"
                       : "has a comma: pass --decimal-comma if it starts a fraction, and otherwise take it out");
  }
  std::string digits(cell.substr(cell.starts_with('+') ? 1 : 0));
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (error != std::errc() || end != digits.data() + digits.size() || !std::isfinite(value)) fail("is not a number");
  if (value < 0) fail("is negative");
  return value;
}

}  // namespace hollowmere::format
