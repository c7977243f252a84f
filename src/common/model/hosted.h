#pragma once

// A hosted device runs no agent. Its source or sink runs in the agent of the host that each grant names, so whatever is
// told to a source or a sink goes to that host. For any other device these functions give the device itself.

#include <absl/container/inlined_vector.h>
#include <optional>
#include <string>

#include "model/attached.h"
#include "model/chain.h"

namespace hollowmere {

// Whether the node can be named when an agent is started. Other devices live in the agent of their Plant::home.
bool has_own_agent(const Plant& plant, NodeIndex node);

// For a person, if the node is a passive switch or a hosted device, and so can never have an agent.
std::optional<std::string> why_it_runs_no_agent(const Plant& plant, NodeIndex node);

// These three give the device itself if the grant is without it.
NodeIndex source_host(const Plant& plant, const Grant& grant, NodeIndex source);
NodeIndex sink_host(const Plant& plant, const Grant& grant, NodeIndex sink);
NodeIndex host_of_end(const Plant& plant, const Grant& grant, NodeIndex device, ProgramRole end);
// Where the cycles of `duty.sink` are counted.
NodeIndex sink_host(const Duty& duty);

// When a host may begin, if the one before has until then by its own clock (Stint::after_us).
Micros begin_after(const Timing& timing, Micros after_us);

// The hosts that a grant can name for the device, and whether the node is one of them.
absl::InlinedVector<NodeIndex, 2> possible_hosts(const Plant& plant, NodeIndex device);
bool may_run_on(const Plant& plant, NodeIndex device, NodeIndex node);

// Whether the chain can have that source or sink on that host. An attached one goes where its program is attached, or
// anywhere while it is attached nowhere.
bool suits(const AttachedPrograms& programs, const Spec& spec, NodeIndex device, ProgramRole end, NodeIndex host);

}  // namespace hollowmere
