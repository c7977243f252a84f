#include "cli/command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/time/time.h>

#include "base/error.h"

namespace hollowmere::cli {

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::int64_t Arguments::integer(const std::string& name, std::int64_t least, std::int64_t most) const {
  std::int64_t value = 0;
  if (absl::SimpleAtoi(text(name), &value) && value >= least && value <= most) return value;
  throw InputError(
      absl::StrCat(name, " must be a whole number from ", least, " to ", most, ", not '", text(name), "'"));
}

double Arguments::number(const std::string& name, double least, double most) const {
  double value = 0;
  if (absl::SimpleAtod(text(name), &value) && value >= least && value <= most) return value;
  throw InputError(absl::StrCat(name, " must be a number from ", least, " to ", most, ", not '", text(name), "'"));
}

Micros Arguments::duration(const std::string& name) const {
  absl::Duration value;
  if (absl::ParseDuration(text(name), &value) && value > absl::ZeroDuration() && value <= absl::Hours(1000)) {
    return absl::ToInt64Microseconds(value);
  }
  throw InputError(absl::StrCat(name, " must be a time with a unit, such as 500ms or 30s, not '", text(name), "'"));
}

}  // namespace hollowmere::cli
