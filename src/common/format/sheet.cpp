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

#include "format/limits.h"
#include "format/sheet_ports.h"
#include "format/table.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

namespace json = boost::json;

std::string text_in(std::string_view cell) {
  return absl::StrReplaceAll(std::string(cell), {{"\"\"", "\""}, {"\r\n", "\n"}});
}

using Words = std::vector<std::string>;

// "Delay (µs)" is delay_us.
std::string as_field_name(std::string_view heading) {
  const std::string plain = absl::StrReplaceAll(std::string(heading), {{"µ", "u"}, {"μ", "u"}});
  const Words words = absl::StrSplit(absl::AsciiStrToLower(plain), absl::ByAnyChar(" _-()[]\r\n"), absl::SkipEmpty());
  return fmt::to_string(fmt::join(words, "_"));
}

bool has_one_of(const Words& words, std::string_view listed) {
  const Words others = absl::StrSplit(std::string(listed), ' ', absl::SkipEmpty());
  return std::ranges::find_first_of(words, others) != words.end();
}

bool is_near(std::string_view word, std::string_view name) {
  Nearest nearest(word);
  nearest.consider(name);
  return !nearest.name().empty();
}

// Passing over a column such as "Cable delay" or "lable" would prove deadlines on a plant that is not the user's.
bool may_mean(std::string_view heading, const Column& column) {
  const Words words = words_of(heading);
  if (has_one_of(words, column.other_words)) return true;
  const std::string name = as_field_name(heading);
  const std::string_view stem = column.name.substr(0, column.name.find('_'));
  if (column.has_common_stem) {
    return (name.starts_with(column.name.front()) && is_near(name, column.name)) ||
           (has_one_of(words, stem) && has_one_of(words, column.words_with_stem));
  }
  const auto is_like = [&](const std::string& word) {
    return (word[0] == stem[0] && is_near(word, stem)) || word.find(stem) != std::string::npos;
  };
  return is_near(name, column.name) || (stem.size() > 2 && std::ranges::any_of(words, is_like));
}

// A new heading alone would make 4 us of the 4 under "Delay (ms)", so the advice names the field's unit.
std::string advice_for(const Column& column) {
  for (const auto& [ending, unit] : {std::pair{"_us", "microseconds"},
                                     {"_mb", "megabytes"},
                                     {"_bytes", "bytes"},
                                     {"mbps", "megabits a second"},
                                     {"reservable", "the share that chains may book, such as 0.9 or 90%"}}) {
    if (column.name.ends_with(ending))
      return fmt::format("convert its numbers to {}, if they are not, and then call it that", unit);
  }
  return "call it that";
}

// Why a column that is not listed cannot pass for a description, if so.
std::string doubt_of(std::string_view heading, std::span<const Column> columns, std::span<const Column*> matched) {
  const Words words = words_of(heading);
  if (words.empty() || has_one_of({words.front()}, "note notes comment comments description")) return {};
  for (const Column& column : columns) {
    if (std::ranges::count(matched, &column) == 0 && column.name != "description" && may_mean(heading, column))
      return fmt::format("looks like {}; {}", column.name, advice_for(column));
  }
  if (!has_one_of(words, "ns us ms usec msec microseconds milliseconds delay latency jitter")) return {};
  return "has times that the proof would leave out; add them, in microseconds, to the links' delay_us or jitter and "
         "remove it";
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
  Words doubted;
  for (std::size_t index = 0; index < matched.size(); ++index) {
    const std::string& heading = table.heading(index);
    if (const std::string doubt = matched[index] != nullptr ? "" : doubt_of(heading, columns, matched);
        !doubt.empty()) {
      mistakes.add(InputError(fmt::format("the column {} {}, or call it {} to keep it as a description", quote(heading),
                                          doubt, quote("Note: " + heading))));
      doubted.push_back(heading);
    }
  }
  for (const Column& column : columns) {
    const auto is_meant = [&](const std::string& heading) { return may_mean(heading, column); };
    if (column.required && std::ranges::count(matched, &column) == 0 && std::ranges::none_of(doubted, is_meant))
      mistakes.add(InputError(fmt::format("needs a column {}; it has {}", column.name, table.describe_columns())));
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

// What is neither stays text, for the field's reader to refuse.
json::value flag_in(std::string_view cell) {
  const Words word{absl::AsciiStrToLower(text_in(cell))};
  if (has_one_of(word, "true yes 1")) return true;
  return has_one_of(word, "false no 0") ? json::value(false) : json::value(cell);
}

json::value value_in(std::string_view cell, const Column& column, Mistakes& mistakes) {
  if (column.kind == Column::flag) return flag_in(cell);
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
  std::size_t note_bytes = 0;
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index].empty()) continue;
    if (index >= matched.size()) {
      mistakes.add(InputError(fmt::format("has {} cells, but the header has {}", row.size(), matched.size())));
      break;
    }
    if (matched[index] == nullptr) {
      if (note_bytes > kMaxDescriptionBytes) continue;
      const std::string heading = text_in(table.heading(index));
      notes.push_back(heading + (heading.empty() ? "" : ": ") + text_in(row[index]));
      // Each row gets a copy of the heading, so a small sheet could otherwise fill the memory.
      note_bytes += notes.back().size();
      if (note_bytes <= kMaxDescriptionBytes) continue;
      mistakes.add(InputError(fmt::format("description: is longer than {} bytes", kMaxDescriptionBytes)));
      notes.clear();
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
    for (std::size_t index = 0; index < matched.size(); ++index) {
      if (matched[index] == nullptr && !table.heading(index).empty())
        sheet.others.push_back(quote(table.heading(index)));
    }
    SheetPorts ports(table);
    table.for_each_record([&](const Table::Row& row, const Lines& lines) {
      if (sheet.rows.size() == most_rows) throw TooLarge(fmt::format("has more than {} rows", most_rows));
      Mistakes of_row;
      sheet.rows.push_back(object_of(table, row, matched, of_row));
      sheet.lines.push_back(lines.number());
      of_row.attempt([&] { ports.plug_in(row, lines.number()); });
      of_rows.attempt([&] { lines.blame([&] { of_row.raise(); }); });
    });
  });
  mistakes.attempt([&] { naming(path, [&] { of_rows.raise(); }); });
  return sheet;
}

}  // namespace hollowmere::format
