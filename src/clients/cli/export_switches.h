#pragma once

#include "cli/command.h"

namespace hollowmere::cli {

// `export --switches`.
int export_switches(const Arguments& arguments);

}  // namespace hollowmere::cli
