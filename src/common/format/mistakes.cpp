#include "format/mistakes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "format/text.h"

namespace hollowmere::format {
namespace {

constexpr std::size_t kMostMistakes = 50;

bool is_same(char a, char b) { return absl::ascii_tolower(a) == absl::ascii_tolower(b); }

// Whether so many letters added, dropped, changed or swapped turn one into the other. It branches four ways for each
// edit, which for three at most is quicker than a table.
bool is_within(std::string_view a, std::string_view b, std::size_t edits) {
  if (std::max(a.size(), b.size()) - std::min(a.size(), b.size()) > edits) return false;
  const std::size_t common = std::ranges::mismatch(a, b, is_same).in1 - a.begin();
  a.remove_prefix(common);
  b.remove_prefix(common);
  if (a.empty() || b.empty()) return true;
  if (edits-- == 0) return false;
  const bool swapped = a.size() > 1 && b.size() > 1 && is_same(a[0], b[1]) && is_same(a[1], b[0]);
  return is_within(a.substr(1), b.substr(1), edits) || is_within(a.substr(1), b, edits) ||
         is_within(a, b.substr(1), edits) || (swapped && is_within(a.substr(2), b.substr(2), edits));
}

}  // namespace

Fields Mistakes::fields_of(const Field& object, std::initializer_list<std::string_view> known) {
  Fields fields(object);
  attempt([&] { return Fields(object, known); });
  return fields;
}

void Mistakes::add(const InputError& error) {
  if (lines_.empty()) field_ = error.field();
  for (const absl::string_view line : absl::StrSplit(error.what(), '\n')) lines_.emplace_back(line);
  if (lines_.size() <= kMostMistakes) return;
  lines_.resize(kMostMistakes);
  lines_.push_back(fmt::format("there are more mistakes than these {}", kMostMistakes));
  raise();
}

void Mistakes::raise_for(std::string_view kind, std::string_view id) {
  for (std::string& line : lines_) line += id.empty() ? "" : fmt::format(" ({} {})", kind, quote(id));
  raise();
}

InputError Mistakes::error() const { return InputError(fmt::to_string(fmt::join(lines_, "\n")), field_); }

Nearest::Nearest(std::string_view wanted)
    : wanted_(wanted), most_edits_(std::min<std::size_t>((wanted.size() + 2) / 5, 3)) {}

// Among equals the first in the alphabet wins, so the order of the names does not matter.
void Nearest::consider(std::string_view name) {
  if (!is_within(wanted_, name, most_edits_)) return;
  if (best_.empty() || name < best_) best_ = name;
  for (; most_edits_ > 0 && is_within(wanted_, name, most_edits_ - 1); --most_edits_) best_ = name;
}

std::string Nearest::hint() const { return best_.empty() ? "" : "; the nearest is " + quote(best_); }

std::string nearest_valid(std::string_view noun, std::int64_t below, std::int64_t above) {
  if (below == 0 || above == 0) return fmt::format("the nearest valid {} is {}", noun, below + above);
  return fmt::format("the nearest valid {}s are {} and {}", noun, below, above);
}

}  // namespace hollowmere::format
