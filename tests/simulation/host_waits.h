#pragma once

#include <string>
#include <vector>

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// When no host could be sure that one of the chain's devices was its own, so that none served it. A new host waits for
// a former one that is broken, and a host falls silent if it has lost the controllers while another one is broken.
std::vector<Breakdowns::Span> waits_of_hosts(const Record& record, const Breakdowns& breakdowns, const std::string& id);

}  // namespace hollowmere::simulation
