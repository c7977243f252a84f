#pragma once

// Keeps a crowd of agents on one machine from holding up the controllers. It lasts as long as the processes do.

#include <cstddef>

#include "cluster/manifest.h"

namespace hollowmere::cluster {

// How many of the cores the agents should stay off. None, unless they are very many and still have room on the rest.
std::size_t cores_for_controllers(const Manifest& manifest, std::size_t cores);

// Linux shares the cores equally between sessions, so beside a thousand agents all of a controller's threads together
// get the share of one agent. This gives the controllers' sessions more, which takes root; otherwise it does nothing.
void favour_controllers(const Manifest& manifest);

// Gives the controllers and the agents cores of their own, if cores_for_controllers says so. Otherwise an agent's
// tick interrupts a controller's thread thousands of times a second. Call it once the controllers are ready.
void divide_cores(const Manifest& manifest);

}  // namespace hollowmere::cluster
