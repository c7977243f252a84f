#pragma once

// A chain whose frames may kill a program (health/judge_deaths.h) is kept apart from the program's other chains where
// there is a choice. The judge bars only the copies that those have already, and one repair may place them all.

#include "planner/bookings.h"

namespace hollowmere::planner {

// Whether the chain would share the program on that node with another, while either of the two is a suspect.
bool meets_suspect(const Bookings& bookings, NodeIndex node, ProgramKey program, ChainKey chain);
// The same for any stage of the grant.
bool meets_suspect(const Bookings& bookings, const Grant& grant);

}  // namespace hollowmere::planner
