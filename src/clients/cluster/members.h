#pragma once

// Works out the command lines of a local cluster's processes, and adds them to its manifest.

#include "cluster/manifest.h"
#include "cluster/ports.h"
#include "model/plant.h"

namespace hollowmere::cluster {

void make_credentials(Manifest& manifest, bool tls);
void add_controllers(Manifest& manifest, std::size_t count, PortClaim& ports);
void add_agent(Manifest& manifest, std::vector<std::string> nodes);
// An agent that an earlier release has described has none. It must not be running, as it is known by its arguments.
void give_program_socket(const Manifest& manifest, Process& agent);
void add_agents(Manifest& manifest, const Plant* plant, const std::vector<std::string>& hosts, std::size_t count);

}  // namespace hollowmere::cluster
