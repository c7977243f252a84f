#pragma once

// JSON's smallest pieces, and users' text made safe to show.

#include <charconv>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

namespace hollowmere::format {

// With its quotes. Control characters are escaped and bytes that are not UTF-8 replaced, so the result is valid JSON
// and does nothing to a terminal.
void write_string(std::string& out, std::string_view text);
// The shortest form that reads back the same; null if it is not finite.
void write_number(std::string& out, double number);

template <std::integral Integer>
void write_number(std::string& out, Integer number) {
  char digits[24];
  out.append(digits, std::to_chars(digits, digits + sizeof digits, number).ptr - digits);
}

// Microseconds since 1970 as RFC 3339, in UTC and to the millisecond, with its quotes.
void write_time(std::string& out, std::int64_t wall_us);

// Writes `[a,b,c]`, calling `write_item` for each.
template <class Items, class WriteItem>
void write_list(std::string& out, Items&& items, WriteItem write_item) {
  out += '[';
  bool first = true;
  for (const auto& item : items) {
    if (!first) out += ',';
    first = false;
    write_item(item);
  }
  out += ']';
}

// For a message: as write_string, but cut short if it is long.
std::string quote(std::string_view text);

// Where the first byte that is not UTF-8 is, or npos.
std::size_t find_bad_utf8(std::string_view text);
bool has_control_character(std::string_view text);

}  // namespace hollowmere::format
