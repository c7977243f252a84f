#pragma once

// Users' files, read with a remark on whatever in them has no effect.

#include <string>

#include "cli/command.h"
#include "client/changes.h"

namespace hollowmere::cli {

PlantPtr load_plant_file(const std::string& path);
// Those that -f names.
client::Changes load_chain_files(const Arguments& arguments, const Plant& plant);

}  // namespace hollowmere::cli
