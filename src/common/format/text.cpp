#include "format/text.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <utility>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>

namespace hollowmere::format {
namespace {

namespace utf = boost::locale::utf;

unsigned char byte_at(std::string_view text, std::size_t at) { return static_cast<unsigned char>(text[at]); }

// The length of the character that `text` starts with, or 0 if it is not well-formed UTF-8.
std::size_t character_size(std::string_view text) {
  const char* end = text.data();
  const utf::code_point character = utf::utf_traits<char>::decode(end, text.data() + text.size());
  return utf::is_valid_codepoint(character) ? end - text.data() : 0;
}

// C0, DEL or C1. In each case the code point equals the character's last byte.
bool starts_with_control(std::string_view text) {
  const unsigned char lead = byte_at(text, 0);
  return lead < 0x20 || lead == 0x7f || (lead == 0xc2 && text.size() > 1 && byte_at(text, 1) < 0xa0);
}

bool is_plain(char letter) { return letter >= 0x20 && letter < 0x7f && letter != '"' && letter != '\\'; }

void write_escaped(std::string& out, std::string_view text) {
  while (!text.empty()) {
    const std::size_t size = character_size(text);
    if (size == 0) {
      out += "\\ufffd";
    } else if (starts_with_control(text)) {
      out += text.front() == '\n' ? "\\n" : fmt::format("\\u{:04x}", byte_at(text, size - 1));
    } else {
      if (text.front() == '"' || text.front() == '\\') out += '\\';
      out += text.substr(0, size);
    }
    text.remove_prefix(std::max<std::size_t>(size, 1));
  }
}

}  // namespace

void write_string(std::string& out, std::string_view text) {
  out += '"';
  if (std::ranges::all_of(text, [](char letter) { return is_plain(letter); })) {
    out += text;
  } else {
    write_escaped(out, text);
  }
  out += '"';
}

void write_number(std::string& out, double number) {
  if (std::isfinite(number)) {
    fmt::format_to(std::back_inserter(out), "{}", number);
  } else {
    out += "null";
  }
}

void write_time(std::string& out, std::int64_t wall_us) {
  // Most statuses that a thread writes one after another are of the same second.
  thread_local std::int64_t second = INT64_MIN;
  thread_local std::string start;
  const std::int64_t ms = std::max<std::int64_t>(wall_us, 0) / 1000;
  if (std::exchange(second, ms / 1000) != ms / 1000)
    start = absl::FormatTime("\"%E4Y-%m-%dT%H:%M:%S.", absl::FromUnixSeconds(second), absl::UTCTimeZone());
  const auto digit = [ms](int unit) { return static_cast<char>('0' + ms / unit % 10); };
  out.append(start).append({digit(100), digit(10), digit(1), 'Z', '"'});
}

std::string quote(std::string_view text) {
  constexpr std::size_t kLongest = 80;
  std::string out;
  write_string(out, text.substr(0, kLongest));
  if (text.size() > kLongest) out += "...";
  return out;
}

std::size_t find_bad_utf8(std::string_view text) {
  for (std::size_t at = 0; at < text.size();) {
    const std::size_t size = character_size(text.substr(at));
    if (size == 0) return at;
    at += size;
  }
  return std::string_view::npos;
}

bool has_control_character(std::string_view text) {
  for (; !text.empty(); text.remove_prefix(1)) {
    if (starts_with_control(text)) return true;
  }
  return false;
}

}  // namespace hollowmere::format
