#pragma once

#include "cluster/manifest.h"

namespace hollowmere::cluster {

// Linux shares the cores equally between sessions, so beside a thousand agents all of a controller's threads together
// get the share of one agent. This gives the controllers' sessions more, which takes root; otherwise it does nothing.
void favour_controllers(const Manifest& manifest);

}  // namespace hollowmere::cluster
