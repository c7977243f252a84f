#pragma once

// Speaks to the sockets on which a local cluster's processes simulate faults.

#include <span>
#include <string>

#include "cluster/manifest.h"
#include "model/plant.h"

namespace hollowmere::cluster {

// Sends one line, and again until it is obeyed: a process that has just been started takes a moment to listen, and to
// learn its share of the plant. Throws std::runtime_error if the process ends, or has not obeyed in 20 s.
void tell(const Process& process, const std::string& line);

// Ends the cuts between processes. Without that, there may be no controller that can give the plant.
void end_cuts(std::span<const Process> controllers, std::span<const Process> agents);
// Undoes every fault of an agent's nodes and links.
void restore_parts(const Process& agent, const Plant& plant);

}  // namespace hollowmere::cluster
