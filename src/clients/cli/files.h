#pragma once

// Users' files, read with a remark on whatever in them has no effect.

#include <string>
#include <variant>
#include <vector>

#include "cli/command.h"
#include "client/changes.h"
#include "model/scenario.h"

namespace hollowmere::cli {

PlantPtr load_plant_file(const std::string& path);
// Those that -f names.
client::Changes load_chain_files(const Arguments& arguments, const Plant& plant);
std::vector<SpecPtr> specs_in(const client::Changes& changes);

// A scenario, or what `apply` takes.
using Input = std::variant<std::vector<Event>, client::Changes>;
std::vector<Input> load_inputs(const std::vector<std::string>& paths, const Plant& plant);

}  // namespace hollowmere::cli
