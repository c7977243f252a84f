#include "cli/terminal.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <algorithm>
#include <cmath>
#include <system_error>

#include "client/interrupt.h"
#include "format/real.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;

// Also escapes the marks that turn the direction of text, with which an id could disguise the rest of its line.
void write_text(std::string& out, std::string_view text) {
  static const auto marks = [] {
    std::vector<std::pair<std::string, std::string>> all;
    for (const int code : {0x202A, 0x202B, 0x202C, 0x202D, 0x202E, 0x2066, 0x2067, 0x2068, 0x2069}) {
      const std::string utf8{'\xE2', static_cast<char>(0x80 | (code >> 6 & 0x3F)),
                             static_cast<char>(0x80 | (code & 0x3F))};
      all.emplace_back(utf8, fmt::format("\\u{:04x}", code));
    }
    return all;
  }();
  if (text.find('\xE2') == std::string_view::npos) return format::write_string(out, text);
  std::string quoted;
  format::write_string(quoted, text);
  out += absl::StrReplaceAll(quoted, marks);
}

// Boost's own serializer writes 2.5 as 2.5E0, and lets a terminal's 8-bit controls through.
void write_value(std::string& out, const json::value& value) {
  switch (value.kind()) {
    case json::kind::string:
      return write_text(out, value.get_string());
    case json::kind::int64:
      return format::write_number(out, value.get_int64());
    case json::kind::uint64:
      return format::write_number(out, value.get_uint64());
    case json::kind::double_:
      return format::write_real(out, value.get_double());
    case json::kind::array:
      return format::write_list(out, value.get_array(), [&](const json::value& item) { write_value(out, item); });
    case json::kind::object:
      out += '{';
      for (const auto& member : value.get_object()) {
        if (&member != value.get_object().begin()) out += ',';
        write_text(out, member.key());
        out += ':';
        write_value(out, member.value());
      }
      out += '}';
      return;
    default:
      out += value.is_null() ? "null" : value.get_bool() ? "true" : "false";
  }
}

void write_error(const std::string& text) { std::fputs(text.c_str(), stderr); }

std::size_t width_of(const std::string& text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

std::string harmless(std::string_view text) {
  std::string quoted;
  write_text(quoted, text);
  return absl::StrReplaceAll(quoted.substr(1, quoted.size() - 2), {{R"(\")", R"(")"}, {R"(\\)", R"(\)"}});
}

void print_bytes(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return;
  // The reader, such as `head`, has seen enough.
  if (errno == EPIPE) throw client::Interrupted();
  throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

void print_line(std::string_view line) { print_bytes(harmless(line) + '\n'); }

std::string json_text(const json::value& value) {
  std::string text;
  write_value(text, value);
  return text;
}

void note_the_rest(std::size_t all, std::size_t shown) {
  if (all > shown) say("... and {} more, which -o json lists", all - shown);
}

void print_json(const json::value& value) { print_bytes(json_text(value) + '\n'); }

void remark(const std::string& line) { write_error(harmless(line) + '\n'); }

void complain(std::string_view message) {
  const std::vector<std::string> lines = absl::StrSplit(fmt::format("hollowmere: {}", message), '\n');
  std::ranges::for_each(lines, remark);
}

void Meter::show(const std::string& line) {
  const Micros now = monotonic_now();
  if (now < (line == last_ ? repeat_at_ : next_)) return;
  next_ = now + kSecond;
  repeat_at_ = now + 15 * kSecond;
  last_ = line;
  remark(line);
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : noun.ends_with('s') ? "es" : "s");
}

std::string duration_text(double us) {
  if (std::abs(us) < 1e3) return fmt::format("{:.0f} us", us);
  return std::abs(us) < 1e6 ? fmt::format("{:g} ms", std::round(us) / 1e3) : fmt::format("{:.3g} s", us / 1e6);
}

std::string some_of(const json::array& texts, std::size_t most) {
  std::string list;
  for (std::size_t i = 0; i < std::min(texts.size(), most); ++i) {
    list += fmt::format("{}{}", i == 0 ? "" : ", ", texts[i].as_string().c_str());
  }
  return texts.size() > most ? fmt::format("{} and {} more", list, texts.size() - most) : list;
}

Table::Table(std::vector<std::string> headings) {
  if (!headings.empty()) add(std::move(headings));
}

void Table::add(std::vector<std::string> row) {
  for (std::string& cell : row) cell = harmless(cell);
  rows_.push_back(std::move(row));
}

void Table::print(std::string_view indent) const {
  std::vector<std::size_t> widths;
  for (const auto& row : rows_) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
  }
  std::string text;
  for (const auto& row : rows_) {
    std::string line(indent);
    for (std::size_t i = 0; i < row.size(); ++i) line += fmt::format("{:<{}}", row[i], widths[i] + 3);
    text.append(line, 0, line.find_last_not_of(' ') + 1) += '\n';
  }
  print_bytes(text);
}

}  // namespace hollowmere::cli
