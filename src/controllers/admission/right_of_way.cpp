#include "admission/right_of_way.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "admission/pending.h"
#include "admission/plan_request.h"
#include "base/sorted.h"
#include "ledger/effects.h"

namespace hollowmere::admission {
namespace {

// The next attempt plans only the puts that collided, so it comes well within this, unless its controller has died.
constexpr Micros kLongest = kSecond;

}  // namespace

void RightOfWay::describe(const ledger::Command& command, ledger::Effects& effects) {
  const auto* decide = std::get_if<ledger::Decide>(&command.action);
  const auto is_put = [](const ledger::Step& step) { return std::holds_alternative<ledger::Put>(step); };
  if (decide == nullptr || std::cmp_less_equal(std::ranges::count_if(decide->steps, is_put), kFewPuts)) return;
  ledger::RareEffects& rare = effects.edit_rare();
  rare.large_changeover = ledger::id_of(decide->steps.front());
  if (!effects.outcome.again || effects.books.is_nominated) return;
  for (const GrantPtr& grant : grants_of(*decide)) {
    for (const Hop& hop : grant->hops) rare.wanted.push_back(hop.resource);
  }
  sort_and_drop_repeats(rare.wanted);
}

void RightOfWay::on_applied(const ledger::RareEffects& effects, Micros now) {
  const std::string& name = effects.large_changeover;
  if (name.empty()) return;
  std::erase_if(by_changeover_, [&](const auto& one) { return one.first == name || one.second.until <= now; });
  if (!effects.wanted.empty()) by_changeover_[name] = {{effects.wanted.begin(), effects.wanted.end()}, now + kLongest};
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
