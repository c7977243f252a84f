#include "api/target.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <absl/time/time.h>
#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "format/text.h"

namespace hollowmere::api {
namespace {

template <class Number>
bool read_whole(std::string_view text, Number& number, int base) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  return error == std::errc() && end == text.data() + text.size();
}

std::string decode(std::string_view text, char plus) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '%') {
      plain += text[at] == '+' ? plus : text[at];
      continue;
    }
    unsigned char byte = 0;
    if (at + 2 >= text.size() || !read_whole(text.substr(at + 1, 2), byte, 16)) {
      throw InputError(fmt::format("in the URL, {} has a % without two hexadecimal digits", format::quote(text)));
    }
    plain += static_cast<char>(byte);
    at += 2;
  }
  return plain;
}

[[noreturn]] void fail(std::string_view name, std::string_view cause) {
  throw InputError(fmt::format("{}: {}", name, cause), std::string(name));
}

// Takes "/first" off the front of a pattern, and gives "first".
std::string_view take_segment(std::string_view& pattern) {
  const std::string_view segment = pattern.substr(1, pattern.find('/', 1) - 1);
  pattern.remove_prefix(segment.size() + 1);
  return segment;
}

}  // namespace

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (std::size_t end = 0; (end = text.find(separator)) != std::string_view::npos; text.remove_prefix(end + 1)) {
    parts.push_back(text.substr(0, end));
  }
  parts.push_back(text);
  return parts;
}

std::uint64_t parse_number(std::string_view text, std::string_view name) {
  std::uint64_t number = 0;
  if (!read_whole(text, number, 10)) fail(name, "must be a whole number from 0 up, not " + format::quote(text));
  return number;
}

Target::Target(std::string_view text) {
  // A client that talks to a proxy names the whole URL, and the proxy may pass that on.
  for (const char* scheme : {"http://", "https://"}) {
    if (!absl::StartsWithIgnoreCase(std::string(text.substr(0, 8)), scheme)) continue;
    const std::size_t path = text.find_first_of("/?", std::string_view(scheme).size());
    text = path == std::string_view::npos ? "/" : text.substr(path);
  }
  if (!text.starts_with('/')) throw InputError("the request's path must begin with /");
  const std::size_t mark = text.find('?');
  for (const std::string_view segment : split(text.substr(1, mark - 1), '/')) segments_.push_back(decode(segment, '+'));
  if (mark == std::string_view::npos) return;
  for (const std::string_view pair : split(text.substr(mark + 1), '&')) {
    if (pair.empty()) continue;
    const std::size_t equals = pair.find('=');
    parameters_.emplace_back(decode(pair.substr(0, equals), ' '),
                             equals == std::string_view::npos ? "" : decode(pair.substr(equals + 1), ' '));
  }
}

bool Target::matches(std::string_view pattern) const {
  for (const std::string& segment : segments_) {
    if (pattern.empty()) return false;
    const std::string_view wanted = take_segment(pattern);
    if (wanted.starts_with('{') ? segment.empty() : wanted != segment) return false;
  }
  return pattern.empty();
}

std::string_view Target::placeholder(std::string_view pattern) const {
  for (const std::string& segment : segments_) {
    if (take_segment(pattern).starts_with('{')) return segment;
  }
  return {};
}

void Target::refuse_parameters_but(std::span<const std::string_view> known) const {
  for (const auto& [name, value] : parameters_) {
    if (std::ranges::find(known, name) != known.end()) continue;
    throw InputError(fmt::format("unknown query parameter {}; this call takes {}", format::quote(name),
                                 known.empty() ? "none" : fmt::to_string(fmt::join(known, ", "))),
                     name);
  }
}

std::vector<std::string_view> Target::all(std::string_view name) const {
  std::vector<std::string_view> values;
  for (const auto& [given, value] : parameters_) {
    if (given == name) values.emplace_back(value);
  }
  return values;
}

std::optional<std::string_view> Target::text(std::string_view name) const {
  const std::vector<std::string_view> values = all(name);
  if (values.size() > 1) fail(name, "is given more than once");
  return values.empty() ? std::nullopt : std::optional(values.front());
}

std::optional<std::uint64_t> Target::number(std::string_view name) const {
  const auto value = text(name);
  return value ? std::optional(parse_number(*value, name)) : std::nullopt;
}

std::optional<std::int64_t> Target::time(const std::string& name) const {
  const auto given = text(name);
  absl::Time parsed;
  if (!given) return std::nullopt;
  if (absl::ParseTime(absl::RFC3339_full, std::string(*given), &parsed, nullptr)) return absl::ToUnixMicros(parsed);
  throw InputError(name + ": must be a time such as 2027-01-06T22:00:00Z, not " + format::quote(*given), name);
}

bool Target::flag(std::string_view name) const {
  const std::string_view value = text(name).value_or("false");
  if (value != "true" && value != "false") fail(name, "must be true or false, not " + format::quote(value));
  return value == "true";
}

}  // namespace hollowmere::api
