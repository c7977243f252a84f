// Boost.JSON's parser with our own tree builder. Its stock one keeps the last of two equal keys, and in 1.81 reads some
// decimals one bit off, which would move a link's capacity away from the exact figure.

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <charconv>
#include <optional>
#include <vector>

#include "format/document.h"
#include "format/limits.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

namespace json = boost::json;

// Finished values wait on a stack until their list or object ends, so that each is allocated once at its final size.
class Builder {
 public:
  static constexpr std::size_t max_object_size = kMaxItems;
  static constexpr std::size_t max_array_size = kMaxItems;
  static constexpr std::size_t max_key_size = kMaxTextBytes;
  static constexpr std::size_t max_string_size = kMaxTextBytes;

  Builder(json::storage_ptr storage, std::size_t most_values)
      : storage_(std::move(storage)), most_values_(most_values) {
    stack_.reserve(40);
  }
  Builder(std::string_view list_key, TakeItem take) : list_key_(list_key), take_(take) {}

  json::value release() { return std::move(stack_.back()); }
  // Set when the builder, and not the parser, stopped the parse.
  [[nodiscard]] const std::string& fault() const { return fault_; }

  bool on_document_begin(json::error_code&) { return true; }
  bool on_document_end(json::error_code&) { return true; }
  bool on_comment_part(json::string_view, json::error_code&) { return true; }
  bool on_comment(json::string_view, json::error_code&) { return true; }
  bool on_key_part(json::string_view part, std::size_t, json::error_code&) { return keep(part); }
  bool on_string_part(json::string_view part, std::size_t, json::error_code&) { return keep(part); }
  bool on_number_part(json::string_view part, json::error_code&) { return keep(part); }
  bool on_key(json::string_view last, std::size_t, json::error_code& error) { return push(whole(last), error); }
  bool on_string(json::string_view last, std::size_t, json::error_code& error) { return push(whole(last), error); }
  bool on_int64(std::int64_t number, json::string_view, json::error_code& error) { return push(number, error); }
  bool on_uint64(std::uint64_t number, json::string_view, json::error_code& error) { return push(number, error); }
  bool on_bool(bool truth, json::error_code& error) { return push(truth, error); }
  bool on_null(json::error_code& error) { return push(nullptr, error); }

  bool on_double(double number, json::string_view last, json::error_code& error) {
    const json::string_view digits = whole(last);
    if (std::from_chars(digits.data(), digits.data() + digits.size(), number).ec == std::errc()) {
      return push(number, error);
    }
    return stop(fmt::format("the number {} is out of range", quote(digits)), json::error::syntax, error);
  }

  bool on_object_begin(json::error_code&) {
    if (depth_++ == 0) root_is_object_ = true;
    return true;
  }

  bool on_array_begin(json::error_code&) {
    if (++depth_ == kListDepth && take_ && root_is_object_ && stack_.back().get_string() == list_key_) {
      values_before_list_ = values_;
    }
    return true;
  }

  bool on_array_end(std::size_t size, json::error_code& error) {
    if (depth_-- == kListDepth && values_before_list_) {
      values_before_list_.reset();
      size = 0;
    }
    const auto first = stack_.end() - static_cast<std::ptrdiff_t>(size);
    json::array list(std::make_move_iterator(first), std::make_move_iterator(stack_.end()), storage_);
    stack_.erase(first, stack_.end());
    return push(std::move(list), error);
  }

  bool on_object_end(std::size_t size, json::error_code& error) {
    --depth_;
    const auto first = stack_.end() - static_cast<std::ptrdiff_t>(2 * size);
    json::object object(size, storage_);
    for (auto key = first; key != stack_.end(); key += 2) {
      if (object.emplace(key->get_string(), std::move(key[1])).second) continue;
      return stop(fmt::format("the object that ends here has the key {} twice", quote(key->get_string())),
                  json::error::syntax, error);
    }
    stack_.erase(first, stack_.end());
    return push(std::move(object), error);
  }

 private:
  static constexpr std::size_t kListDepth = 2;

  bool keep(json::string_view part) {
    parts_.append(part.data(), part.size());
    return true;
  }

  json::string_view whole(json::string_view last) {
    if (parts_.empty()) return last;
    keep(last);
    return parts_;
  }

  template <class Value>
  bool push(Value&& value, json::error_code& error) {
    if (++values_ > most_values_) {
      return stop(fmt::format("there are more than {} values", most_values_), json::error::array_too_large, error);
    }
    stack_.emplace_back(std::forward<Value>(value), storage_);
    parts_.clear();
    if (values_before_list_ && depth_ == kListDepth) {
      (*take_)(stack_.back());
      stack_.pop_back();
      values_ = *values_before_list_;
    }
    return true;
  }

  bool stop(std::string fault, json::error code, json::error_code& error) {
    fault_ = std::move(fault);
    error = code;
    return false;
  }

  json::storage_ptr storage_;
  std::size_t most_values_ = kMaxValues;
  std::vector<json::value> stack_;
  std::string parts_;
  std::string fault_;
  std::size_t values_ = 0;
  std::size_t depth_ = 0;
  bool root_is_object_ = false;
  std::string_view list_key_;
  std::optional<TakeItem> take_;
  std::optional<std::size_t> values_before_list_;  // set while inside the list whose items are handed out
};

// The limit that the error stands for, or nothing if it is an error of form.
std::string limit_passed(json::error_code error) {
  if (error == json::error::too_deep) return fmt::format("nesting is deeper than the limit of {}", kMaxDepth);
  if (error == json::error::array_too_large || error == json::error::object_too_large) {
    return fmt::format("a list or an object has more than {} items", kMaxItems);
  }
  if (error == json::error::string_too_large || error == json::error::key_too_large) {
    return fmt::format("a text is longer than {} bytes", kMaxTextBytes);
  }
  return "";
}

std::string syntax_fault(std::string_view text, std::size_t at, json::error_code error) {
  if (text.find_first_not_of(" \t\r\n") == std::string_view::npos) return "there is no JSON: it is empty";
  if (error == json::error::incomplete) return "the JSON ends too early";
  if (find_bad_utf8(text.substr(at)) == 0) return "the text is not UTF-8; save it as UTF-8";
  if (text.substr(at).starts_with("//") || text.substr(at).starts_with("/*"))
    return "JSON allows no comments; YAML does";
  const std::string rest = quote(text.substr(at, std::min<std::size_t>(text.find_first_of("\r\n", at) - at, 30)));
  if (error == json::error::extra_data) return fmt::format("the JSON has ended, but {} follows", rest);
  const std::string_view before = text.substr(0, at);
  const bool closes = at < text.size() && (text[at] == '}' || text[at] == ']');
  if (closes && before.substr(0, before.find_last_not_of(" \t\r\n") + 1).ends_with(',')) {
    return "JSON allows no comma after the last item";
  }
  return fmt::format("not valid JSON at {}", rest);
}

template <class... Arguments>
json::value parse(std::string_view text, std::size_t first_line, Arguments... for_builder) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  json::parse_options options;
  options.max_depth = kMaxDepth;
  json::basic_parser<Builder> parser(options, std::move(for_builder)...);
  json::error_code error;
  const std::size_t at = parser.write_some(false, text.data(), text.size(), error);
  if (!error && at == text.size()) return parser.handler().release();

  if (!error) error = json::error::extra_data;
  const std::string_view before = text.substr(0, at);
  const std::string place =
      fmt::format("line {}, column {}: ", first_line + std::ranges::count(before, '\n'), at - before.rfind('\n'));
  const std::string& fault = parser.handler().fault();
  const std::string limit = limit_passed(error);
  if (!limit.empty()) throw TooLarge(place + (fault.empty() ? limit : fault));
  throw InputError(place + (fault.empty() ? syntax_fault(text, at, error) : fault));
}

}  // namespace

json::value parse_json(std::string_view text, json::storage_ptr storage, std::size_t first_line) {
  return parse(text, first_line, std::move(storage), kMaxValues);
}

json::value parse_reply(std::string_view text) try {
  return parse(text, 1, json::make_shared_resource<json::monotonic_resource>(), SIZE_MAX);
} catch (const InputError&) {
  return nullptr;
}

json::value parse_json_items(std::string_view text, std::string_view key, TakeItem take) {
  return parse(text, 1, key, take);
}

}  // namespace hollowmere::format
