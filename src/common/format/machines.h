#pragma once

// The agents' machines in JSON, as a cluster's ledger and `status` give them.

#include <string>

#include "format/fields.h"
#include "model/machine.h"

namespace hollowmere::format {

void write_machine(std::string& out, const Machine& machine);
// A list with an object for each agent's process. Nodes that the plant has lost are left out, as they are on reading.
void write_machines(std::string& out, const Machines& machines, const Plant& plant);
Machines read_machines(const Field& list, const Plant& plant);

}  // namespace hollowmere::format
