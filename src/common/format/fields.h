#pragma once

// Strict reading of a parsed document. Every failure is an InputError that gives the path of the field and the cause:
//
//   const Fields body(Field(value), {"changes", "atomic"});
//   const bool atomic = body.flag("atomic");
//   for (const Field change : body.get("changes").items()) ...
//
// The path is only put together on failure. For that a Field points to the Fields or Items that it came from, and must
// not outlive it.

#include <boost/json/value.hpp>
#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "format/limits.h"

namespace hollowmere::format {

class Items;

// A value and its place in the document.
class Field {
 public:
  explicit Field(const boost::json::value& root) : value_(&root) {}
  Field(const boost::json::value& value, const Field& parent, std::string_view key)
      : value_(&value), parent_(&parent), key_(key) {}
  Field(const boost::json::value& value, const Field& parent, std::size_t index)
      : value_(&value), parent_(&parent), index_(index) {}

  [[nodiscard]] const boost::json::value& value() const { return *value_; }
  // Such as "stages[0].wcet_us"; empty for the root.
  [[nodiscard]] std::string path() const;
  [[noreturn]] void fail(std::string_view cause) const;
  // Fails with "must be <wanted>, not <what it is>".
  [[noreturn]] void must_be(std::string_view wanted) const;

  [[nodiscard]] std::string_view text() const;
  // Text that passes name_fault: an id, a label or a zone.
  [[nodiscard]] std::string_view name() const;
  // The position of the text among `words`.
  [[nodiscard]] std::size_t one_of(std::initializer_list<std::string_view> words) const;
  [[nodiscard]] bool boolean() const;
  [[nodiscard]] double number(double least, double most) const;
  // 1e4 and 10000.0 are whole numbers too.
  template <std::integral Integer = std::int64_t>
  [[nodiscard]] Integer integer(std::int64_t least, std::int64_t most) const {
    return static_cast<Integer>(whole_number(least, most));
  }
  [[nodiscard]] const boost::json::object& object() const;
  // Throws TooLarge for a list that is longer than `most`.
  [[nodiscard]] Items items(std::size_t most = kMaxItems) const;

 private:
  static constexpr std::size_t kNoIndex = SIZE_MAX;

  [[nodiscard]] std::int64_t whole_number(std::int64_t least, std::int64_t most) const;

  const boost::json::value* value_;
  const Field* parent_ = nullptr;
  std::string_view key_;
  std::size_t index_ = kNoIndex;
};

// The items of a list.
class Items {
 public:
  struct Iterator {
    const Items* items;
    std::size_t index;

    Field operator*() const { return (*items)[index]; }
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;
  };

  [[nodiscard]] std::size_t size() const { return list_.value().get_array().size(); }
  [[nodiscard]] bool empty() const { return list_.value().get_array().empty(); }
  Field operator[](std::size_t index) const { return {list_.value().get_array()[index], list_, index}; }
  [[nodiscard]] Iterator begin() const { return {this, 0}; }
  [[nodiscard]] Iterator end() const { return {this, size()}; }

 private:
  friend class Field;
  explicit Items(const Field& list) : list_(list) {}

  Field list_;
};

// The members of an object.
class Fields {
 public:
  // Any member that is not among `known` is an error.
  Fields(const Field& object, std::initializer_list<std::string_view> known);
  // Ignores members that nobody asks for: for replies, to which a later version may add.
  explicit Fields(const Field& object) : self_(object), members_(object.object()) {}

  [[nodiscard]] Field get(std::string_view key) const;
  [[nodiscard]] std::optional<Field> find(std::string_view key) const;
  // False if it is left out.
  [[nodiscard]] bool flag(std::string_view key) const;

 private:
  Field self_;
  const boost::json::object& members_;
};

// Why the text cannot be an id, a label or a zone, or null if it can.
const char* name_fault(std::string_view text);

}  // namespace hollowmere::format
