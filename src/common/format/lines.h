#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "format/document.h"

namespace hollowmere::format {

inline std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kBlanks);
  return first == std::string_view::npos ? "" : text.substr(first, text.find_last_not_of(kBlanks) + 1 - first);
}

// Walks over the lines of a text that are not blank. They may end in LF, CRLF or CR.
class Lines {
 public:
  explicit Lines(std::string_view text) : rest_(text), end_(text.find('\n') == std::string_view::npos ? '\r' : '\n') {}

  std::optional<std::string_view> next() {
    while (!rest_.empty()) {
      const std::string_view line = rest_.substr(0, rest_.find(end_));
      rest_.remove_prefix(std::min(line.size() + 1, rest_.size()));
      ++number_;
      if (!trimmed(line).empty()) return line;
    }
    return std::nullopt;
  }

  // Of the line that next() gave last, from 1.
  [[nodiscard]] std::size_t number() const { return number_; }

  // Runs `read`, and puts that line's number before the message of any InputError.
  template <class Read>
  void blame(Read read) const {
    try {
      read();
    } catch (const InputError& error) {
      rethrow_at("line " + std::to_string(number_), error);
    }
  }

 private:
  std::string_view rest_;
  char end_;
  std::size_t number_ = 0;
};

}  // namespace hollowmere::format
