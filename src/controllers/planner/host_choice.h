#pragma once

// A hosted device has one host and one way there, for all of a chain's grants and fallbacks. So those are chosen before
// anything else is planned.

#include <vector>

#include "model/segment.h"
#include "planner/bookings.h"
#include "planner/marks.h"

namespace hollowmere::planner {

using Stretches = std::vector<Stretch>;

// Sets of stretches for the spec's hosted sources and sinks, the best first. Together they try each host of each
// device. A stretch that the chain has booked comes first while it is open, so that a move leaves the camera alone.
// There is always one set, which is empty if no device is hosted.
std::vector<Stretches> choices_of_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks,
                                        const Spec& spec);

// Whether any part of it is failed, doubted or cordoned.
bool is_closed(const Plant& plant, const Marks& marks, const Stretch& stretch);

}  // namespace hollowmere::planner
