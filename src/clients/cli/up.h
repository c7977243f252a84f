#pragma once

#include "cli/command.h"
#include "cluster/local.h"

namespace hollowmere::cli {

// Reads --dir, --controllers, --agents, --traffic, --planners and --tls.
cluster::UpOptions up_options(const Arguments& arguments);

}  // namespace hollowmere::cli
