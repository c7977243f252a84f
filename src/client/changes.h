#pragma once

// The files that `apply`, `plan` and `retire` take.

#include <boost/json/value.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/chain.h"

namespace hollowmere::client {

struct Change {
  std::string id;
  SpecPtr spec;  // null retires it
  std::optional<Revision> if_match;
  bool interrupt = false;
  std::string grants;  // the JSON members "grants" and "fallbacks" that it had where the file was made; may be empty
};

struct Changes {
  std::vector<Change> list;
  bool atomic = false;
  bool make_room = false;
};

// Adds the changes of a file, or of standard input for "-", in JSON, JSON lines or YAML. It holds a spec, a status or a
// change; a list of them; a changeover; or a ledger. Throws InputError, naming the file and the place.
void load_changes(const std::string& path, const Plant& plant, Changes& changes);

// The body of POST /v1/changeovers, with a line for each change.
std::string write_changeover(std::span<const Change> changes, bool atomic, const Plant& plant, bool make_room = false);

}  // namespace hollowmere::client
