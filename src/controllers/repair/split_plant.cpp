#include "repair/split_plant.h"

#include <algorithm>

#include "analysis/survival.h"

namespace hollowmere::repair {
namespace {

using Grants = std::vector<GrantPtr>;
using ledger::Need;

constexpr int kMostSearches = 4;

// A part that the bound stages cannot avoid may have a way around for the chain itself.
GrantPtr unbound(const Plant& plant, const Spec& spec, const Spec& bound, Grant grant) {
  const std::vector<Stretch> stretches = stretches_of(plant, grant);
  std::erase_if(grant.unavoidable, [&](PartIndex part) {
    return analysis::has_way_around(plant, spec, part, stretches) &&
           !analysis::has_way_around(plant, bound, part, stretches);
  });
  return std::make_shared<const Grant>(std::move(grant));
}

}  // namespace

void SplitPlant::improve(const ledger::Tables& tables, planner::Planner& planner, const Need& need,
                         planner::PlanOptions options, planner::Plan& plan) {
  if (need.kind > Need::branch && need.kind != Need::regrowth && need.kind != Need::free_room) return;
  const std::vector<NodeIndex> may_lack = options.may_lack;
  std::size_t lacks = need.mends_a_graph() ? may_lack.size() : SIZE_MAX;
  if (const auto* grants = std::get_if<Grants>(&plan)) lacks = grants->front()->without.size();
  if (lacks == 0) return;

  std::call_once(surveyed_, [&] {
    plant_ = tables.plant;
    for (PartIndex part = 0; part < tables.health.size(); ++part) {
      if (!tables.health[part].takes_grants()) closed_.push_back(part);
    }
    wiring_.emplace(*plant_, closed_);
  });
  if (plant_ != tables.plant || !wiring_->has_choices()) return;

  const auto is_better = [&](const Remnant& left) {
    const auto is_spared = [&](NodeIndex end) { return std::ranges::count(may_lack, end) > 0; };
    return !left.sinks.empty() && left.without.size() < lacks && std::ranges::all_of(left.without, is_spared);
  };
  options.alone = true;
  options.mends = nullptr;  // its stages may be on other islands
  int searches = 0;
  wiring_->bind_stages(need.spec(), {}, is_better, [&](const Spec& bound, const Remnant& left) {
    options.may_lack = left.without;
    const planner::Plan other = planner.plan(bound, options);
    if (const auto* grants = std::get_if<Grants>(&other)) {
      lacks = grants->front()->without.size();
      plan = Grants{unbound(*plant_, need.spec(), bound, *grants->front())};
    }
    return ++searches == kMostSearches;
  });
}

}  // namespace hollowmere::repair
