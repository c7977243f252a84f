#pragma once

#include "planner/bookings.h"
#include "planner/marks.h"

namespace hollowmere::planner {

// Whether each place that has room for `longer` would do for `stage` too, and take at least as much.
bool competes_with(const Stage& stage, const Stage& longer);

// Whether counting shows that the open edge nodes cannot hold so many copies of a spec's jobs, each on nodes of its
// own. In a fixed phase, only the slots between the release and the deadline count. That is far quicker than a search
// that has to try every node and order.
bool has_too_few_lanes(const Topology& topology, Bookings& bookings, const Marks& marks, const Spec& spec,
                       int copies = 1);

}  // namespace hollowmere::planner
