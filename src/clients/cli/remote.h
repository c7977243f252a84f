#pragma once

// What the commands that talk to controllers share.

#include <optional>
#include <vector>

#include "cli/command.h"
#include "client/calls.h"
#include "cluster/manifest.h"

namespace hollowmere::cli {

// The command's own options, and those that say where the controllers are.
std::vector<Option> with_connection(std::vector<Option> options);
// For a command that changes something. settings_of() passes it on.
inline const Option kMessage{"-m,--message", "Why, for the statuses and the history"};

struct Target {
  client::Settings settings;
  std::optional<cluster::Manifest> local;  // if `up` started it
};

// From the options, or else the environment.
Target target_of(const Arguments& arguments);
inline client::Settings settings_of(const Arguments& arguments) { return target_of(arguments).settings; }

// Whether the controllers have accepted a change from this process. A failure after that is no bad input, and does
// not mean that nothing was changed.
bool has_changed_something();

// In words for a person.
std::string message_of(const client::ApiError& error);
// Prints the error, and returns the exit code for it.
int report_error(const client::ApiError& error, bool as_json);

}  // namespace hollowmere::cli
