#pragma once

// A hosted device has one host and one way there, for all of a chain's grants and fallbacks. So those are chosen before
// anything else is planned.

#include <optional>
#include <span>
#include <vector>

#include "model/segment.h"
#include "planner/bookings.h"
#include "planner/marks.h"

namespace hollowmere::planner {

using Stretches = std::vector<Stretch>;

struct HostChoices {
  std::vector<Stretches> sets;  // the best first; there is always one, which is empty if no device is hosted
  bool is_complete = true;      // otherwise there are too many combinations to try them all
};

// Sets of stretches for the spec's hosted sources and sinks. Together they try each host of each device, and up to a
// bound each combination of them. A stretch that the chain has booked comes first while it is open, so that a move
// leaves the camera alone. A host that lacks the device's program is tried only if none has it, or if it is among
// `was_on` and no open one has it.
HostChoices choices_of_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks, const Spec& spec,
                             std::span<const PartIndex> was_on = {});

// A host that lacks the processor time for the least that a new chain adds there: its device's turn, and a message if
// the stage beside that device cannot run on the host.
std::optional<AgentOverload> overloaded_host(const Plant& plant, const Bookings& bookings, const Spec& spec,
                                             const Stretches& stretches);

// Whether any part of it is failed, doubted or cordoned.
bool is_closed(const Plant& plant, const Marks& marks, const Stretch& stretch);

}  // namespace hollowmere::planner
