// YAML as another way to write the same tree. A bare word is a number or a truth value only where YAML 1.1 and 1.2
// could not be read to mean two different ones. `no`, `010` and `1:30` stay text, which a field that wants a number or
// a truth value then refuses by name.

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/exceptions.h>
#include <yaml-cpp/parser.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <optional>
#include <vector>

#include "format/document.h"
#include "format/limits.h"
#include "format/lines.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

namespace json = boost::json;

template <class Number>
std::optional<Number> number_in(std::string_view word) {
  Number number{};
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  return error == std::errc() && end == word.data() + word.size() ? std::optional(number) : std::nullopt;
}

bool is_plain_decimal(std::string_view word) {
  if (word.starts_with('-')) word.remove_prefix(1);
  const bool octal = word.size() > 1 && word[0] == '0' && word[1] >= '0' && word[1] <= '9';
  return !octal && word.find_first_not_of("0123456789.eE+-") == std::string_view::npos;
}

json::value bare_word(std::string_view word, const json::storage_ptr& storage) {
  if (word == "true" || word == "True" || word == "TRUE") return json::value(true, storage);
  if (word == "false" || word == "False" || word == "FALSE") return json::value(false, storage);
  if (is_plain_decimal(word)) {
    if (const auto whole = number_in<std::int64_t>(word)) return json::value(*whole, storage);
    if (const auto whole = number_in<std::uint64_t>(word)) return json::value(*whole, storage);
    if (const auto real = number_in<double>(word)) return json::value(*real, storage);
  }
  return json::value(word, storage);
}

std::string place_of(const YAML::Mark& mark) {
  return fmt::format("line {}, column {}: ", mark.line + 1, mark.column + 1);
}

// yaml-cpp reports these as something else, often lines later, and an editor does not show them.
std::string_view unseen_cause(std::string_view text) {
  if (text.find("\n\t") != std::string_view::npos) return "; a line is indented with a tab, which YAML does not allow";
  return text.find(":\u00a0") != std::string_view::npos ? "; a colon is followed by a no-break space" : "";
}

// yaml-cpp lets a quoted text run to the end of the file, or over any lines up to the next quote. Programs do fold long
// texts, so a line counts as swallowed only if it reads as a member or an item.
bool lacks_closing_quote(std::string_view scalar) {
  while (scalar.starts_with('&') || scalar.starts_with('!')) {
    scalar = trimmed(scalar.substr(std::min(scalar.find_first_of(" \t\n"), scalar.size())));
  }
  if (!scalar.starts_with('"') && !scalar.starts_with('\'')) return false;
  const char quote_mark = scalar.front();
  const std::string_view escape = quote_mark == '"' ? "\\" : "''";
  std::size_t end = 1;
  for (; end < scalar.size(); ++end) {
    if (scalar.substr(end).starts_with(escape)) {
      ++end;
    } else if (scalar[end] == quote_mark) {
      break;
    }
  }
  if (end >= scalar.size()) return true;
  const std::string_view text = scalar.substr(0, end);
  Lines later(text.substr(std::min(text.find('\n'), text.size())));
  while (const auto line = later.next()) {
    const std::string_view words = trimmed(*line);
    if (words.starts_with("- ") || words.starts_with('#') || words.ends_with(':')) return true;
    if (words.find(": ") != std::string_view::npos) return true;
  }
  return false;
}

// yaml-cpp writes the escape \_, a no-break space, as one byte of Latin-1.
std::string mend_escapes(std::string_view text) {
  std::string mended;
  for (std::size_t at = 0; (at = find_bad_utf8(text)) != std::string_view::npos; text.remove_prefix(at + 1)) {
    mended.append(text.substr(0, at)).append(text[at] == '\xa0' ? "\u00a0" : text.substr(at, 1));
  }
  return mended.append(text);
}

// The text with every line ended by LF alone. yaml-cpp takes no lone CR for the end of a comment, and takes some
// control characters for the end of the file.
std::string plain_lines(std::string_view text) {
  if (text.starts_with("\ufeff")) text.remove_prefix(std::string_view("\ufeff").size());
  std::string lines;
  lines.reserve(text.size());
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (absl::ascii_iscntrl(letter) && !absl::ascii_isspace(letter)) {
      throw InputError(fmt::format("line {}: there is a control character", std::ranges::count(lines, '\n') + 1));
    }
    if (!text.substr(at).starts_with("\r\n")) lines += letter == '\r' ? '\n' : letter;
  }
  return lines;
}

// yaml-cpp reads to the end of a bracket that might be a key before it reports anything, and keeps some 250 bytes for
// each byte on the way. This stops it when it has read too far without a report.
class Source final : public std::stringbuf {
 public:
  explicit Source(const std::string& text) : std::stringbuf(text, std::ios::in) {}

  void note_progress() { unreported_ = 0; }

 private:
  std::streamsize xsgetn(char* to, std::streamsize size) override {
    unreported_ += size;
    if (unreported_ <= kMaxYamlReadAhead) return std::stringbuf::xsgetn(to, size);
    throw TooLarge(fmt::format("one text or nesting of brackets is longer than YAML's limit of {} KiB; use JSON",
                               kMaxYamlReadAhead >> 10));
  }

  std::size_t unreported_ = 0;
};

// Builds from the parser's events, so that the limits stop a hostile file before its tree exists.
class Builder final : public YAML::EventHandler {
 public:
  Builder(std::string_view file, Source& source, json::storage_ptr storage)
      : file_(file), source_(source), storage_(std::move(storage)), documents_(storage_) {}

  json::value release() {
    if (documents_.empty()) throw InputError("there is no YAML: it is empty");
    return documents_.size() == 1 ? std::move(documents_.front()) : json::value(std::move(documents_));
  }

  void OnDocumentStart(const YAML::Mark& mark) override {
    // yaml-cpp 0.7 meets a stray comma by reporting empty documents without end.
    if (mark.pos == document_position_) throw InputError(place_of(mark) + "not valid YAML");
    document_position_ = mark.pos;
    anchors_.clear();
  }
  void OnDocumentEnd() override {}

  void OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    spend(mark, 1);
    add({json::value(storage_), 1, 0}, anchor);
  }

  void OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    const auto found = anchors_.find(anchor);
    if (found == anchors_.end()) throw InputError(place_of(mark) + "an alias is inside its own anchor");
    spend(mark, found->second.cost);
    check_depth(found->second.depth);
    add(found->second, YAML::NullAnchor);
  }

  void OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                const std::string& given) override {
    const std::string text = tag == "?" ? given : mend_escapes(given);
    const std::size_t cost = 1 + text.size() / sizeof(json::value);
    spend(mark, cost);
    if (tag != "?" && lacks_closing_quote(file_.substr(std::min<std::size_t>(mark.pos, file_.size())))) {
      fail("this quote is not closed on its line");
    }
    if (text.size() > kMaxTextBytes) too_large(fmt::format("a text is longer than {} bytes", kMaxTextBytes));
    if (find_bad_utf8(text) != std::string_view::npos) fail("the text is not UTF-8; save it as UTF-8");
    if (tag != "?" && tag != "!" && tag != "tag:yaml.org,2002:str") fail("tags other than !!str are not supported");
    add({tag == "?" && !wants_key() ? bare_word(text, storage_) : json::value(text, storage_), cost, 0}, anchor);
  }

  void OnSequenceStart(const YAML::Mark& mark, const std::string& /*tag*/, YAML::anchor_t anchor,
                       YAML::EmitterStyle::value /*style*/) override {
    open(mark, json::array(storage_), anchor);
  }
  void OnMapStart(const YAML::Mark& mark, const std::string& /*tag*/, YAML::anchor_t anchor,
                  YAML::EmitterStyle::value /*style*/) override {
    open(mark, json::object(storage_), anchor);
  }
  void OnSequenceEnd() override { close(); }
  void OnMapEnd() override { close(); }

 private:
  struct Tree {
    json::value value;
    std::size_t cost;  // about the number of values that a copy takes
    std::size_t depth;
  };

  struct Open {
    Tree tree;
    YAML::anchor_t anchor;
    std::optional<std::string> key;
  };

  [[noreturn]] void fail(const std::string& cause) const { throw InputError(place_of(mark_) + cause); }
  [[noreturn]] void too_large(const std::string& cause) const { throw TooLarge(place_of(mark_) + cause); }

  void spend(const YAML::Mark& mark, std::size_t cost) {
    mark_ = mark;
    source_.note_progress();
    spent_ += cost;
    if (spent_ > kMaxYamlValues)
      too_large(fmt::format("there are over {} values, with aliases written out", kMaxYamlValues));
  }

  void check_depth(std::size_t more) const {
    if (open_.size() + more > kMaxDepth) too_large(fmt::format("nesting is deeper than the limit of {}", kMaxDepth));
  }

  [[nodiscard]] bool wants_key() const {
    return !open_.empty() && open_.back().tree.value.is_object() && !open_.back().key;
  }

  void open(const YAML::Mark& mark, json::value empty, YAML::anchor_t anchor) {
    spend(mark, 1);
    check_depth(1);
    open_.push_back({{std::move(empty), 1, 1}, anchor, std::nullopt});
  }

  void close() {
    Open done = std::move(open_.back());
    open_.pop_back();
    if (json::object* object = done.tree.value.if_object()) merge(*object);
    add(std::move(done.tree), done.anchor);
  }

  // `<<: *defaults` supplies the members that the object does not give itself.
  void merge(json::object& object) const {
    json::value* merged = object.if_contains("<<");
    if (merged == nullptr) return;
    json::array sources(storage_);
    if (merged->is_array()) {
      sources = std::move(merged->get_array());
    } else {
      sources.push_back(std::move(*merged));
    }
    object.erase("<<");
    for (json::value& source : sources) {
      if (!source.is_object()) fail("<< takes an object or a list of objects");
      for (auto& member : source.get_object()) object.emplace(member.key(), std::move(member.value()));
    }
  }

  void add(Tree tree, YAML::anchor_t anchor) {
    if (anchor != YAML::NullAnchor) {
      spend(mark_, tree.cost);
      anchors_.insert_or_assign(anchor, tree);
    }
    if (open_.empty()) {
      if (!tree.value.is_null()) documents_.push_back(std::move(tree.value));
      return;
    }
    Open& parent = open_.back();
    parent.tree.cost += tree.cost;
    parent.tree.depth = std::max(parent.tree.depth, tree.depth + 1);
    if (json::array* list = parent.tree.value.if_array()) {
      list->push_back(std::move(tree.value));
    } else if (parent.key) {
      parent.tree.value.get_object().emplace(*parent.key, std::move(tree.value));
      parent.key.reset();
    } else {
      if (!tree.value.is_string()) fail("a key must be text");
      parent.key = std::string(tree.value.get_string());
      if (parent.tree.value.get_object().contains(*parent.key))
        fail("the key " + quote(*parent.key) + " is here twice");
    }
  }

  std::string_view file_;
  Source& source_;
  json::storage_ptr storage_;
  json::array documents_;
  std::vector<Open> open_;
  std::map<YAML::anchor_t, Tree> anchors_;
  YAML::Mark mark_;
  int document_position_ = -1;
  std::size_t spent_ = 0;
};

}  // namespace

json::value parse_yaml(std::string_view text, json::storage_ptr storage) {
  if (text.size() > kMaxYamlBytes) {
    throw TooLarge(fmt::format("is larger than YAML's limit of {} MiB; use JSON", kMaxYamlBytes >> 20));
  }
  const std::string lines = plain_lines(text);
  Source source(lines);
  std::istream stream(&source);
  Builder builder(lines, source, std::move(storage));
  try {
    YAML::Parser parser(stream);
    while (parser.HandleNextDocument(builder)) {
    }
  } catch (const YAML::Exception& error) {
    throw InputError(fmt::format("{}not valid YAML: {}{}", place_of(error.mark), quote(error.msg), unseen_cause(text)));
  }
  return builder.release();
}

}  // namespace hollowmere::format
