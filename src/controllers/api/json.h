#pragma once

#include <concepts>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "format/text.h"

namespace hollowmere::api {

// Writes the members of one JSON object straight into a string, from its construction to its destruction.
class Object {
 public:
  explicit Object(std::string& out) : out_(out) { out_ += '{'; }
  ~Object() { out_ += '}'; }
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  // Goes on with the object, not an empty one, that `out` ends in.
  static Object reopen(std::string& out) { return {out, Reopen{}}; }

  // The caller appends whole members, each after a comma.
  std::string& text() { return out_; }

  // The caller appends the value.
  std::string& key(std::string_view name) {
    if (out_.back() != '{') out_ += ',';
    format::write_string(out_, name);
    return out_ += ':';
  }

  template <class Value>
  Object& add(std::string_view name, const Value& value) {
    write(key(name), value);
    return *this;
  }

  // A list of the plain values that `value_of` gives for the items.
  template <class Items, class ValueOf = std::identity>
  Object& list(std::string_view name, const Items& items, ValueOf value_of = {}) {
    format::write_list(key(name), items, [&](const auto& item) { write(out_, value_of(item)); });
    return *this;
  }

  // A list of objects, each filled by `fill(Object&, item)`.
  template <class Items, class Fill>
  Object& objects(std::string_view name, const Items& items, Fill fill) {
    format::write_list(key(name), items, [&](const auto& item) {
      Object object(out_);
      fill(object, item);
    });
    return *this;
  }

 private:
  struct Reopen {};
  Object(std::string& out, Reopen /*tag*/) : out_(out) { out_.pop_back(); }

  template <class Value>
  static void write(std::string& out, const Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      out += value ? "true" : "false";
    } else if constexpr (std::same_as<Value, std::nullopt_t>) {
      out += "null";
    } else if constexpr (std::is_arithmetic_v<Value>) {
      format::write_number(out, value);
    } else if constexpr (requires { value.has_value(); }) {
      value ? write(out, *value) : write(out, std::nullopt);
    } else {
      format::write_string(out, value);
    }
  }

  std::string& out_;
};

// The text of the object that `fill(Object&)` writes.
template <class Fill>
std::string json(Fill fill) {
  std::string out;
  {
    Object object(out);
    fill(object);
  }
  return out;
}

}  // namespace hollowmere::api
