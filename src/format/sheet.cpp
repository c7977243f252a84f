#include "format/sheet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/object.hpp>
#include <charconv>
#include <cmath>

#include "format/table.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

namespace json = boost::json;

std::string text_in(std::string_view cell) {
  return absl::StrReplaceAll(std::string(cell), {{"\"\"", "\""}, {"\r\n", "\n"}});
}

// "Delay (µs)" is delay_us.
std::string as_field_name(std::string_view heading) {
  const std::string plain = absl::StrReplaceAll(std::string(heading), {{"µ", "u"}, {"μ", "u"}});
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(plain), absl::ByAnyChar(" _-()[]\r\n"), absl::SkipEmpty());
  return fmt::to_string(fmt::join(words, "_"));
}

// Passing over a column such as "delay" or "lable" would prove deadlines on a plant that is not the user's.
bool may_mean(std::string_view heading, std::string_view field) {
  Nearest nearest(heading);
  nearest.consider(field);
  const auto first_word = [](std::string_view name) { return name.substr(0, name.find('_')); };
  return !nearest.name().empty() || (field.size() > 2 && first_word(heading) == first_word(field));
}

// For each of the table's columns: which it is, or null.
std::vector<const Column*> match_columns(const Table& table, std::span<const Column> columns) {
  Mistakes mistakes;
  std::vector<const Column*> matched;
  for (std::size_t index = 0; index < table.columns(); ++index) {
    const auto found = std::ranges::find(columns, as_field_name(table.heading(index)), &Column::name);
    if (found != columns.end() && std::ranges::count(matched, &*found) > 0)
      mistakes.add(InputError(fmt::format("has two columns {}", found->name)));
    matched.push_back(found == columns.end() ? nullptr : &*found);
  }
  for (const Column& column : columns) {
    if (std::ranges::count(matched, &column) > 0 || column.name == "description") continue;
    std::size_t index = 0;
    while (index < matched.size() && (matched[index] || !may_mean(as_field_name(table.heading(index)), column.name)))
      ++index;
    if (index < matched.size()) {
      mistakes.add(InputError(fmt::format("the column {} looks like {}; call it that, or something unlike it",
                                          quote(table.heading(index)), column.name)));
    } else if (column.required) {
      mistakes.add(InputError(fmt::format("needs a column {}; it has {}", column.name, table.describe_columns())));
    }
  }
  mistakes.raise();
  return matched;
}

// What is no number stays text, for the field's reader to refuse.
json::value number_in(std::string_view cell) {
  std::string digits(cell);
  std::ranges::replace(digits, ',', '.');
  if (digits.ends_with('%')) digits = std::string(trimmed(std::string_view(digits).substr(0, cell.size() - 1))) + "e-2";
  double value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (error != std::errc() || end != digits.data() + digits.size() || !std::isfinite(value)) return json::value(cell);
  return value;
}

json::value list_in(std::string_view cell) {
  json::array items;
  for (const absl::string_view item : absl::StrSplit(text_in(cell), absl::ByAnyChar(",;|\n"), absl::SkipWhitespace()))
    items.emplace_back(trimmed({item.data(), item.size()}));
  return items;
}

json::value value_in(std::string_view cell, const Column& column, Mistakes& mistakes) {
  if (column.kind == Column::list) return list_in(cell);
  if (column.kind == Column::text) return json::value(text_in(cell));
  if (column.kind == Column::word) return json::value(absl::AsciiStrToLower(text_in(cell)));
  if (!may_mark_thousands(cell)) return number_in(cell);
  std::string whole(cell);
  whole.erase(cell.size() - 4, 1);
  mistakes.add(InputError(fmt::format("{}: {} may be thousands or a fraction; write {} or {}", column.name, quote(cell),
                                      whole, std::string(cell) + '0')));
  return number_in(whole);
}

json::object object_of(const Table& table, const Table::Row& row, const std::vector<const Column*>& matched,
                       Mistakes& mistakes) {
  json::object object;
  std::vector<std::string> notes;
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index].empty()) continue;
    if (index >= matched.size()) {
      mistakes.add(InputError(fmt::format("has {} cells, but the header has {}", row.size(), matched.size())));
      break;
    }
    if (matched[index] == nullptr) {
      const std::string heading = text_in(table.heading(index));
      notes.push_back(heading + (heading.empty() ? "" : ": ") + text_in(row[index]));
    } else if (matched[index]->name == "description") {
      notes.insert(notes.begin(), text_in(row[index]));
    } else {
      object[matched[index]->name] = value_in(row[index], *matched[index], mistakes);
    }
  }
  if (!notes.empty()) object["description"] = fmt::to_string(fmt::join(notes, "; "));
  return object;
}

void require_utf8(std::string_view text) {
  const std::size_t bad = find_bad_utf8(text);
  if (bad == std::string_view::npos) return;
  throw InputError(fmt::format(R"(line {}: is not UTF-8; in the spreadsheet, save it as "CSV UTF-8")",
                               std::ranges::count(text.substr(0, bad), '\n') + 1));
}

}  // namespace

Sheet load_sheet(const std::string& path, std::span<const Column> columns, std::size_t most_rows, Mistakes& mistakes) {
  Sheet sheet;
  Mistakes of_rows;
  naming(path, [&] {
    if (path.ends_with(".xlsx") || path.ends_with(".xls") || path.ends_with(".ods"))
      throw InputError(R"(is a workbook; in the spreadsheet, save the sheet as "CSV UTF-8")");
    const std::string text = read_text(path, kMaxDocumentBytes);
    require_utf8(text);
    const Table table(text, "id");
    const std::vector<const Column*> matched = match_columns(table, columns);
    table.for_each_record([&](const Table::Row& row, const Lines& lines) {
      if (sheet.rows.size() == most_rows) throw TooLarge(fmt::format("has more than {} rows", most_rows));
      Mistakes of_row;
      sheet.rows.push_back(object_of(table, row, matched, of_row));
      sheet.lines.push_back(lines.number());
      of_rows.attempt([&] { lines.blame([&] { of_row.raise(); }); });
    });
  });
  mistakes.attempt([&] { naming(path, [&] { of_rows.raise(); }); });
  return sheet;
}

}  // namespace hollowmere::format
