#include "admission/right_of_way.h"

#include <algorithm>

#include "admission/plan_request.h"

namespace hollowmere::admission {
namespace {

// The next attempt plans only the puts that collided, so it comes well within this, unless its controller has died.
constexpr Micros kLongest = kSecond;

}  // namespace

void RightOfWay::on_applied(const ledger::Decide& decide, const ledger::Outcome& outcome, Micros now) {
  wanted_.clear();
  const bool has_lost = outcome.again && !outcome.nominated.value;
  until_ = has_lost ? now + kLongest : 0;
  if (!has_lost) return;
  for (const GrantPtr& grant : grants_of(decide)) {
    for (const Hop& hop : grant->hops) wanted_.insert(hop.resource);
  }
}

bool RightOfWay::must_yield(const ledger::Decide& decide, Micros now) const {
  return now < until_ && std::ranges::any_of(grants_of(decide), [&](const GrantPtr& grant) {
           return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return wanted_.contains(hop.resource); });
         });
}

}  // namespace hollowmere::admission
