#include "planner/suspects.h"

#include <algorithm>

namespace hollowmere::planner {

bool meets_suspect(const Bookings& bookings, NodeIndex node, ProgramKey program, ChainKey chain) {
  const auto is_there = [&](const GrantPtr& grant) {
    return std::ranges::any_of(grant->programs,
                               [&](const ProgramUse& use) { return use.node == node && use.program == program; });
  };
  const auto suspects = std::ranges::equal_range(bookings.attached().suspects, program, {}, &Suspect::program);
  return std::ranges::any_of(suspects, [&](const Suspect& suspect) {
    if (suspect.chain != chain) return std::ranges::any_of(bookings.booked_for(suspect.chain), is_there);
    return std::ranges::max(bookings.occupancy().calls(node, program, chain)) > 0;
  });
}

bool meets_suspect(const Bookings& bookings, const Grant& grant) {
  return grant.attached && std::ranges::any_of(grant.programs, [&](const ProgramUse& use) {
           return meets_suspect(bookings, use.node, use.program, grant.chain);
         });
}

}  // namespace hollowmere::planner
