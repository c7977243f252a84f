#pragma once

#include <stdexcept>
#include <string>
#include <utility>

namespace hollowmere {

// Something that a user wrote is wrong. The message names the place and the cause.
class InputError : public std::runtime_error {
 public:
  explicit InputError(const std::string& message, std::string field = {})
      : std::runtime_error(message), field_(std::move(field)) {}

  // The path of the field at fault, such as "stages[0].wcet_us", or empty.
  [[nodiscard]] const std::string& field() const { return field_; }

 private:
  std::string field_;
};

// The input is past a stated limit on size.
class TooLarge : public InputError {
 public:
  using InputError::InputError;
};

}  // namespace hollowmere
