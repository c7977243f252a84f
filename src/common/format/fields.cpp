#include "format/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <cmath>

#include "base/containment.h"
#include "base/error.h"
#include "format/mistakes.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

std::string describe(const boost::json::value& value) {
  if (value.is_object()) return "an object";
  if (value.is_array()) return "a list";
  if (value.is_string()) return "the text " + quote(value.get_string());
  if (value.is_double()) return fmt::format("{}", value.get_double());
  return boost::json::serialize(value);
}

std::string with_path(const std::string& path, std::string_view cause) {
  return path.empty() ? std::string(cause) : fmt::format("{}: {}", path, cause);
}

}  // namespace

std::string Field::path() const {
  if (parent_ == nullptr) return "";
  const std::string above = parent_->path();
  if (index_ != kNoIndex) return fmt::format("{}[{}]", above, index_);
  return fmt::format("{}{}{}", above, above.empty() ? "" : ".", name_fault(key_) ? quote(key_) : std::string(key_));
}

void Field::fail(std::string_view cause) const { throw InputError(with_path(path(), cause), path()); }

void Field::must_be(std::string_view wanted) const {
  fail(fmt::format("{}must be {}, not {}", parent_ == nullptr ? "the document " : "", wanted, describe(*value_)));
}

std::string_view Field::text() const {
  if (!value_->is_string()) must_be(value_->is_number() || value_->is_bool() ? "text in quotes" : "text");
  return value_->get_string();
}

std::string_view Field::name() const {
  const std::string_view name = text();
  if (const char* fault = name_fault(name)) fail(fmt::format("{} {}", quote(name), fault));
  return name;
}

std::size_t Field::one_of(std::initializer_list<std::string_view> words) const {
  const auto* found = value_->is_string() ? std::ranges::find(words, text()) : words.end();
  if (found == words.end()) must_be(fmt::format("one of {}", fmt::join(words, ", ")));
  return found - words.begin();
}

bool Field::boolean() const {
  if (!value_->is_bool()) must_be("true or false");
  return value_->get_bool();
}

double Field::number(double least, double most) const {
  const double number = value_->is_number() ? value_->to_number<double>() : NAN;
  if (!(number >= least && number <= most)) must_be(fmt::format("a number from {} to {}", least, most));
  return number + 0.0;  // turns -0 into 0
}

std::int64_t Field::whole_number(std::int64_t least, std::int64_t most) const {
  std::optional<std::int64_t> whole;
  if (value_->is_int64()) {
    whole = value_->get_int64();
  } else if (value_->is_uint64() && value_->get_uint64() <= INT64_MAX) {
    whole = value_->get_uint64();
  } else if (const double* real = value_->if_double();
             real && std::abs(*real) <= 0x1p53 && std::floor(*real) == *real) {
    whole = static_cast<std::int64_t>(*real);
  }
  if (!whole || *whole < least || *whole > most) must_be(fmt::format("a whole number from {} to {}", least, most));
  return *whole;
}

const boost::json::object& Field::object() const {
  if (!value_->is_object()) must_be("an object");
  return value_->get_object();
}

Items Field::items(std::size_t most) const {
  if (!value_->is_array()) must_be("a list");
  const std::size_t size = value_->get_array().size();
  if (size > most) throw TooLarge(with_path(path(), fmt::format("has {} items; the limit is {}", size, most)), path());
  return Items(*this);
}

Fields::Fields(const Field& object, std::initializer_list<std::string_view> known) : Fields(object) {
  safe_point();
  Mistakes mistakes;
  for (const auto& member : members_) {
    const std::string_view key = member.key();
    if (std::ranges::find(known, key) != known.end()) continue;
    Nearest nearest(key);
    for (const std::string_view name : known) nearest.consider(name);
    const std::string cause = fmt::format("unknown field{}; known here: {}", nearest.hint(), fmt::join(known, ", "));
    mistakes.attempt([&] { Field(member.value(), self_, key).fail(cause); });
  }
  mistakes.raise();
}

Field Fields::get(std::string_view key) const {
  if (const std::optional<Field> found = find(key)) return *found;
  Field(self_.value(), self_, key).fail("is missing");
}

std::optional<Field> Fields::find(std::string_view key) const {
  const auto* found = members_.find(key);
  if (found == members_.end()) return std::nullopt;
  return Field(found->value(), self_, found->key());
}

bool Fields::flag(std::string_view key) const {
  const std::optional<Field> found = find(key);
  return found && found->boolean();
}

const char* name_fault(std::string_view text) {
  static_assert(kMaxNameBytes == 253);
  if (text.empty()) return "is empty";
  if (text.size() > kMaxNameBytes) return "is longer than 253 bytes";
  if (std::ranges::all_of(text, [](char letter) { return letter >= 0x20 && letter < 0x7f; })) return nullptr;
  if (find_bad_utf8(text) != std::string_view::npos) return "is not UTF-8";
  return has_control_character(text) ? "has a control character" : nullptr;
}

}  // namespace hollowmere::format
