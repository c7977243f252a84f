#pragma once

#include "cli/command.h"
#include "format/delays.h"

namespace hollowmere::cli {

// `profile --run-times FILE` and `profile --program NAME`: prints a list for `wcet_us` that bounds what was measured.
int profile_run_times(const Arguments& arguments, const format::DelayHints& hints);

}  // namespace hollowmere::cli
