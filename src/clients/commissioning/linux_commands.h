#pragma once

#include <string>
#include <vector>

#include "commissioning/setup.h"

namespace hollowmere::commissioning {

// The lines of a shell script that sets a Linux machine up as that node. Running it again, also after the plant has
// grown, interrupts no traffic. Throws an InputError if a port's name will not do for a network interface.
std::vector<std::string> linux_commands(const Plant& plant, const NodeSetup& setup, const Method& method);

}  // namespace hollowmere::commissioning
