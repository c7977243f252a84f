#include "format/selector.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <functional>

#include "base/error.h"
#include "format/lines.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

constexpr std::string_view kReserved = " =!,()";

// Whatever passes can be written in a selector.
const char* label_fault(std::string_view text, bool may_be_empty) {
  if (may_be_empty && text.empty()) return nullptr;
  if (text.find_first_of(kReserved) != std::string_view::npos) return "has a space or one of = ! , ( )";
  return name_fault(text);
}

// Quotes, wildcards and other languages' operators. Taken as part of a value, they would make `!=` pick every chain.
bool is_stray(char32_t letter) {
  constexpr std::u32string_view kSigns = U"\"'`;|&*?~^<>$[]{}\u00a0\u00ab\u00b4\u00bb\ufeff";
  // Typographic spaces, dashes and quotes; mathematical signs; East Asian punctuation; and wide forms.
  constexpr std::array<std::u32string_view, 4> kBlocks{U"\u2000\u206f", U"\u2200\u22ff", U"\u3000\u3002",
                                                       U"\uff00\uff65"};
  return kSigns.find(letter) != std::u32string_view::npos ||
         std::ranges::any_of(kBlocks, [&](auto block) { return letter >= block[0] && letter <= block[1]; });
}

// A backslash makes a stray sign or another backslash part of a label, and before any other letter is part of it
// itself. Throws InputError for a stray sign without it.
std::string unescaped(std::string_view text, const std::string& field) {
  using boost::locale::conv::utf_to_utf;
  if (find_bad_utf8(text) != std::string_view::npos) throw InputError(field + ": is not UTF-8", field);
  std::u32string plain;
  bool escaped = false;
  for (const char32_t letter : utf_to_utf<char32_t>(text.data(), text.data() + text.size())) {
    if (!escaped && is_stray(letter)) {
      throw InputError(fmt::format("{}: {} has the sign {}, but a selector has no quotes, wildcards or comparisons. "
                                   "Write line!=4 or line notin (3,4). If a label has that sign, put \\ before it",
                                   field, quote(text), utf_to_utf<char>(&letter, &letter + 1)),
                       field);
    }
    if (escaped && letter != '\\' && !is_stray(letter)) plain += U'\\';
    escaped = !escaped && letter == '\\';
    if (!escaped) plain += letter;
  }
  return utf_to_utf<char>(escaped ? plain + U'\\' : plain);
}

// Takes the word off the front, if it is there.
bool take(std::string_view& text, std::string_view word) {
  if (!text.starts_with(word)) return false;
  text = trimmed(text.substr(word.size()));
  return true;
}

// At the commas outside parentheses.
std::vector<std::string_view> split_list(std::string_view text) {
  std::vector<std::string_view> items;
  bool inside = false;
  for (std::size_t at = 0, start = 0; at <= text.size(); ++at) {
    if (at == text.size() || (text[at] == ',' && !inside)) {
      items.push_back(trimmed(text.substr(start, at - start)));
      start = at + 1;
    } else if (text[at] == '(' || text[at] == ')') {
      inside = text[at] == '(';
    }
  }
  return items;
}

}  // namespace

std::vector<ChainLabel> read_chain_labels(const Field& field) {
  if (field.object().size() > kMaxLabels)
    field.fail(fmt::format("has {} labels; the limit is {}", field.object().size(), kMaxLabels));
  std::vector<ChainLabel> labels;
  for (const auto& [key, given] : field.object()) {
    const Field value(given, field, key);
    if (const char* fault = label_fault(key, false)) field.fail(fmt::format("the key {} {}", quote(key), fault));
    if (const char* fault = label_fault(value.text(), true))
      value.fail(fmt::format("{} {}", quote(value.text()), fault));
    labels.push_back({key, std::string(value.text())});
  }
  std::ranges::sort(labels, {}, &ChainLabel::key);
  return labels;
}

bool Selector::read_term(std::string_view text, Term& term) {
  const bool is_absent = take(text, "!");
  term.key = text.substr(0, text.find_first_of(kReserved));
  take(text, term.key);
  term.negated = is_absent;
  if (label_fault(term.key, false) != nullptr) return false;
  if (text.empty() || is_absent) return text.empty();
  term.negated = text.starts_with("!=") || text.starts_with("notin");
  if (take(text, "!=") || take(text, "==") || take(text, "=")) {
    term.values.emplace_back(text);
  } else if ((take(text, "notin") || take(text, "in")) && text.ends_with(')') && take(text, "(")) {
    for (const std::string_view value : split_list(text.substr(0, text.size() - 1))) term.values.emplace_back(value);
  }
  // Nothing after `!=` is mostly a variable that was not set, and would pick every chain.
  const auto is_sound = [&](const std::string& value) { return label_fault(value, !term.negated) == nullptr; };
  return !term.values.empty() && std::ranges::all_of(term.values, is_sound);
}

Selector::Selector(std::string_view text, const std::string& field) {
  const std::string plain = unescaped(text, field);
  const std::vector<std::string_view> terms = split_list(plain);
  if (terms.size() > kMaxLabels)
    throw InputError(fmt::format("{}: has {} terms; the limit is {}", field, terms.size(), kMaxLabels), field);
  for (const std::string_view term : terms) {
    if (read_term(term, terms_.emplace_back())) continue;
    throw InputError(
        fmt::format("{}: {} is no term such as line=4, line!=4, line in (3,4), line or !line", field, quote(term)),
        field);
  }
}

bool Selector::picks(std::span<const ChainLabel> labels) const {
  return std::ranges::all_of(terms_, [&](const Term& term) {
    const auto label = std::ranges::find(labels, term.key, &ChainLabel::key);
    const bool has =
        label != labels.end() && (term.values.empty() || std::ranges::count(term.values, label->value) > 0);
    return has != term.negated;
  });
}

const ChainLabel* Selector::nearly_spares(std::span<const ChainLabel> labels) const {
  const auto is_like = [](const std::string& a, const std::string& b) {
    return absl::EqualsIgnoreCase(absl::StrReplaceAll(a, {{"\\", ""}}), absl::StrReplaceAll(b, {{"\\", ""}}));
  };
  for (const Term& term : terms_) {
    for (const ChainLabel& label : labels) {
      if (term.negated && is_like(label.key, term.key) &&
          (term.values.empty() || std::ranges::any_of(term.values, std::bind_front(is_like, label.value)))) {
        return &label;
      }
    }
  }
  return nullptr;
}

}  // namespace hollowmere::format
