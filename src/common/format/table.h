#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/lines.h"

namespace hollowmere::format {

enum class DecimalMark : std::uint8_t { unstated, point, comma };

// Microseconds in one of a unit such as "ms", or nothing if the word is no unit.
std::optional<double> microseconds_in(std::string_view unit);

// How finely the numbers of a column are written. Programs drop the zeros at a number's end, so the finest cell speaks
// for all.
struct Precision {
  int decimals = 0;
  int digits = 1;  // significant ones
  bool has_fractions = false;

  [[nodiscard]] bool whole() const { return !has_fractions; }
  // From this number to the next that could have been written, whether decimals or digits were limited.
  [[nodiscard]] double step_at(double number) const;
};

// "CableDelay (µs)" has cable, delay and us.
std::vector<std::string> words_of(std::string_view heading);

// Such as 10.000 or 10,000, which is ten or ten thousand.
bool may_mark_thousands(std::string_view cell);

// Rows of cells between commas, semicolons, tabs, bars or spaces. Titles above the header, empty rows and lines that
// start with # are passed over. Throws InputError.
class Table {
 public:
  using Row = std::vector<std::string_view>;

  // Of measurements, with or without a header.
  Table(std::string_view text, DecimalMark mark);
  // Of records, under the first row that has this heading. A quoted cell may have several lines, and a row may start
  // with #.
  Table(std::string_view text, std::string_view heading);

  [[nodiscard]] std::size_t columns() const { return header_.size(); }
  // Empty if there is no header.
  [[nodiscard]] const std::string& heading(std::size_t column) const { return header_[column]; }
  // The column with this heading, or with this number from 1.
  [[nodiscard]] std::size_t column_named(std::string_view name) const;
  [[nodiscard]] std::size_t lines_before_rows() const { return before_rows_.number(); }
  // The headings, for a message.
  [[nodiscard]] std::string describe_columns() const;

  // Refuses a column whose points could as well stand between thousands.
  void check_points(std::size_t column) const;
  // A cell that must hold a number, at least 0.
  [[nodiscard]] double number(const Row& row, std::size_t column) const;
  [[nodiscard]] Precision precision(std::size_t column) const;
  // Refuses a table with a spreadsheet's row of totals or averages, which is no measurement.
  void check_for_summary(std::size_t column) const;

  // Errors that `visit` throws get the line's number.
  template <class Visit>
  void for_each_row(Visit visit) const {
    Row row;
    for (Lines lines = before_rows_; next_row(lines, row);) {
      lines.blame([&] {
        check_width(row);
        visit(row);
      });
    }
  }

  // Calls `visit(row, lines)`. Rows may differ in length.
  template <class Visit>
  void for_each_record(Visit visit) const {
    Row row;
    for (Lines lines = before_rows_; next_record(lines, row);) visit(row, lines);
  }

  // A line above the rows that names another unit than microseconds, or nothing.
  [[nodiscard]] const std::string& remark_with_unit() const { return remark_with_unit_; }

 private:
  bool next_record(Lines& lines, Row& row) const;
  void read_header(const Row& data);
  void read_remarks(std::string_view text);
  bool next_row(Lines& lines, Row& row) const;
  void check_width(const Row& row) const;

  DecimalMark mark_ = DecimalMark::unstated;
  char separator_ = ',';
  std::vector<std::string> header_;
  std::string remark_with_unit_;
  Lines before_rows_;
};

}  // namespace hollowmere::format
