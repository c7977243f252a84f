#pragma once

// Results go to standard output, and everything else to standard error. Whatever passes through here is only text to a
// terminal, wherever it came from.

#include <fmt/format.h>
#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace hollowmere::cli {

// Escapes control characters, line breaks among them.
std::string harmless(std::string_view text);

// The one way past that, for output that is no text or is harmless already.
void print_bytes(std::string_view text);

void print_line(std::string_view line);
template <class... Values>
void say(fmt::format_string<Values...> pattern, Values&&... values) {
  print_line(fmt::format(pattern, std::forward<Values>(values)...));
}
// After the first few of a list.
void note_the_rest(std::size_t all, std::size_t shown);
// On one line.
void print_json(const boost::json::value& value);
std::string json_text(const boost::json::value& value);

void remark(const std::string& line);
// May have several lines.
void complain(std::string_view message);

// Tells of long work once a second, or less often if nothing is new, and says nothing of short work.
class Meter {
 public:
  void show(const std::string& line);

 private:
  Micros next_ = monotonic_now() + kSecond;
  Micros repeat_at_ = 0;
  std::string last_;
};

// Such as "1 chain" and "3 chains".
std::string counted(std::size_t count, std::string_view noun);
// Such as "125 us", "2.5 ms" and "1.2 s".
std::string duration_text(double us);
// The first few of the texts, and how many more there are.
std::string some_of(const boost::json::array& texts, std::size_t most = 8);

class Table {
 public:
  // With no headings it only aligns its rows.
  explicit Table(std::vector<std::string> headings = {});

  void add(std::vector<std::string> row);
  [[nodiscard]] bool empty() const { return rows_.empty(); }
  void print(std::string_view indent = "") const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace hollowmere::cli
