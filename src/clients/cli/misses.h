#pragma once

#include "cli/command.h"

namespace hollowmere::cli {

// `explain CHAIN --misses`. Returns the exit code.
int explain_misses(const Arguments& arguments);

}  // namespace hollowmere::cli
