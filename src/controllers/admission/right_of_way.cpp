#include "admission/right_of_way.h"

#include <algorithm>
#include <ranges>

#include "admission/plan_request.h"

namespace hollowmere::admission {
namespace {

// The next attempt plans only the puts that collided, so it comes well within this, unless its controller has died.
constexpr Micros kLongest = kSecond;

}  // namespace

void RightOfWay::on_applied(const ledger::Decide& decide, const ledger::Outcome& outcome, Micros now) {
  const std::string& name = ledger::id_of(decide.steps.front());
  std::erase_if(by_changeover_, [&](const auto& one) { return one.first == name || one.second.until <= now; });
  if (!outcome.again || outcome.nominated.value) return;
  Wanted& wanted = by_changeover_[name] = {.until = now + kLongest};
  for (const GrantPtr& grant : grants_of(decide)) {
    for (const Hop& hop : grant->hops) wanted.resources.insert(hop.resource);
  }
}

bool RightOfWay::must_yield(const ledger::Decide& decide, Micros now) const {
  for (const Wanted& wanted : std::views::values(by_changeover_)) {
    if (now >= wanted.until) continue;
    for (const GrantPtr& grant : grants_of(decide)) {
      if (std::ranges::any_of(grant->hops, [&](const Hop& hop) { return wanted.resources.contains(hop.resource); }))
        return true;
    }
  }
  return false;
}

}  // namespace hollowmere::admission
