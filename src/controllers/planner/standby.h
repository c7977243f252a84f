#pragma once

// A standby has its twin's phase. It shares no edge node with it, and no link or switch that the topology lets it
// avoid. A part that is only full or unhealthy can be avoided, so it is never shared: the standby is refused instead.
// It also keeps out of its twin's zones, but only where there is room for that.

#include "planner/diagnosis.h"

namespace hollowmere::planner {

// Plans a standby for a booked grant.
Plan plan_standby(GrantSearch& search, const Spec& spec, const Grant& twin, SearchFilter filter, Detail detail);

// Plans a grant and its standby together. The first must leave a way for the second.
Plan plan_pair(GrantSearch& search, const Spec& spec, SearchFilter filter, Detail detail);

// A part that the two share though the topology has a way around it, if there is one.
std::optional<PartIndex> shared_needlessly(GrantSearch& search, const Spec& spec, const Grant& standby,
                                           const Grant& twin);

// Why no grant of the pair takes the way around that part.
Refusal refuse_to_share(GrantSearch& search, const Spec& spec, PartIndex part, Detail detail);

// The parts of the grant that the spec's protection names and no route can do without, whatever its load and its time,
// and the source and the sink. Ascending.
std::vector<PartIndex> unavoidable_parts(GrantSearch& search, const Spec& spec, const Grant& grant);

}  // namespace hollowmere::planner
