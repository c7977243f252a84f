#pragma once

// Each file of this folder declares its commands as `const Registration` objects. Only main.cpp knows the parser.

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace hollowmere::cli {

// The same in every command.
enum ExitCode : int { kOk = 0, kFaultOrChanges = 1, kBadInput = 2, kRefused = 3, kOutcomeUnknown = 4, kFailed = 5 };

struct Option {
  enum Kind : std::uint8_t { optional, required, flag, list };

  std::string names;  // "--dir", "-f,--file", or "PLANT" for a positional argument
  std::string help;
  Kind kind = optional;
  std::string fallback;  // the default of an optional one
};

// Options are looked up by their last name, such as "--file". A value of the wrong form throws InputError.
class Arguments {
 public:
  explicit Arguments(std::map<std::string, std::vector<std::string>> values) : values_(std::move(values)) {}

  // The command has such an option.
  [[nodiscard]] bool takes(const std::string& name) const { return values_.contains(name); }
  [[nodiscard]] bool has(const std::string& name) const { return !list(name).empty(); }
  [[nodiscard]] const std::vector<std::string>& list(const std::string& name) const { return values_.at(name); }
  [[nodiscard]] std::string text(const std::string& name) const { return has(name) ? list(name).front() : ""; }
  [[nodiscard]] std::int64_t integer(const std::string& name, std::int64_t least, std::int64_t most) const;
  [[nodiscard]] double number(const std::string& name, double least, double most) const;
  // Such as 500ms, 30s or 2m.
  [[nodiscard]] Micros duration(const std::string& name) const;
  // Every command takes -o json.
  [[nodiscard]] bool json() const { return text("--output") == "json"; }

 private:
  std::map<std::string, std::vector<std::string>> values_;
};

// Empty if the variable is not set.
std::string environment(const char* name);

struct Command {
  std::string group;  // its heading in the help
  std::string name;
  std::string summary;
  std::vector<Option> options;
  std::function<int(const Arguments&)> run;
};

std::vector<Command>& commands();

struct Registration {
  explicit Registration(Command command) { commands().push_back(std::move(command)); }
};

}  // namespace hollowmere::cli
