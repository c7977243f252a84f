#pragma once

#include "cli/command.h"
#include "measured/delays.h"

namespace hollowmere::cli {

// `profile --run-times FILE` and `profile --program NAME`: prints a list for `wcet_us` that bounds what was measured.
int profile_run_times(const Arguments& arguments, const measured::DelayHints& hints);

}  // namespace hollowmere::cli
