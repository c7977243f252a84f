#pragma once

// A request's path and query, decoded. Everything here throws InputError.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace hollowmere::api {

class Target {
 public:
  explicit Target(std::string_view text);

  // Whether the path fits a pattern such as "/v1/chains/{id}".
  [[nodiscard]] bool matches(std::string_view pattern) const;
  // What stands in the place of the {...} of a pattern that matches; empty if it has none.
  [[nodiscard]] std::string_view placeholder(std::string_view pattern) const;

  void refuse_parameters_but(std::span<const std::string_view> known) const;
  [[nodiscard]] std::vector<std::string_view> all(std::string_view name) const;
  // These refuse a parameter that is given twice.
  [[nodiscard]] std::optional<std::string_view> text(std::string_view name) const;
  [[nodiscard]] std::optional<std::uint64_t> number(std::string_view name) const;
  [[nodiscard]] std::optional<std::int64_t> time(const std::string& name) const;  // in microseconds since 1970
  [[nodiscard]] bool flag(std::string_view name) const;

 private:
  std::vector<std::string> segments_;
  std::vector<std::pair<std::string, std::string>> parameters_;
};

// A whole number that is not negative. `name` is the parameter or header that it came in.
std::uint64_t parse_number(std::string_view text, std::string_view name);

// The parts between the separators, empty ones too.
std::vector<std::string_view> split(std::string_view text, char separator);

}  // namespace hollowmere::api
