#include "repair/regrow.h"

#include <algorithm>
#include <ranges>

#include "analysis/proof.h"
#include "ledger/grants/roster.h"
#include "model/protection.h"
#include "model/seats.h"

namespace hollowmere::repair {
namespace {

using Grants = std::vector<GrantPtr>;

// The hops that lead to the remnant's sinks, in their order.
Grant pruned(const Plant& plant, const Spec& spec, const Grant& grant, const Remnant& remnant) {
  const Walk hops = walk(spec, grant);
  const auto takes = [&](const WalkedHop& hop, HopIndex before) {
    return !hop.is_job() || remnant.has({hop.stage(), hops[before].message});
  };
  std::vector<bool> stays(hops.size());
  for (const Sink& sink : remnant.sinks) {
    if (const std::optional<HopIndex> arrival = arrival_at(plant, hops, sink)) stays[*arrival] = true;
  }
  for (const WalkedHop& hop : std::views::reverse(hops)) {
    for (const HopIndex before : hop.after()) stays[before] = stays[before] || (stays[hop.index] && takes(hop, before));
  }
  const auto place_of = [&](HopIndex hop) { return std::count(stays.begin(), stays.begin() + hop, true); };
  Grant rest = grant;
  rest.hops.clear();
  rest.wiring.clear();
  for (const WalkedHop& hop : hops) {
    if (!stays[hop.index]) continue;
    rest.hops.push_back(*hop.hop);
    Wire& wire = rest.wiring.emplace_back(Wire{hop.message});
    for (const HopIndex before : hop.after()) {
      if (takes(hop, before)) wire.after.push_back(place_of(before));
    }
  }
  rest.kept_at = place_of(grant.kept_at);
  rest.without = remnant.without;
  bind_to_chain(rest, spec);
  bind_seats(rest, spec, plant);
  rest.books_headers = grant.books_headers;
  return rest;
}

// What is left of the best grant and its twins needs no room and no search. Empty if the first will not do.
Grants pruned_family(const ledger::Tables& tables, const Version& version, const ledger::Need& need) {
  const Plant& plant = *tables.plant;
  const Holding& best = *need.best;
  const auto is_closed = [&](PartIndex part) { return !is_open_to(tables, need, part, false); };
  const Remnant remnant = remnant_of(tables, best);
  Grants family;
  const auto add = [&](const Holding& holding) {
    Grant rest = pruned(plant, need.spec(), *holding.grant, remnant);
    if (any_part(plant, rest, is_closed) || ledger::takes_a_closed_way(tables, need, rest, false) ||
        !tables.programs->can_run(rest) || analysis::proof_fault(plant, need.spec(), rest))
      return;
    std::erase_if(rest.covers, [&](PartIndex part) { return !uses(plant, *family.front(), part); });
    if (!holding.grant->is_fallback() || (rest.is_fallback() && rest.kept_at < rest.hops.size()))
      family.push_back(std::make_shared<const Grant>(std::move(rest)));
  };
  add(best);
  for (const Holding& holding : version.grants) {
    if (!family.empty() && holding.twin == best.id && holding.phase != Phase::draining) add(holding);
  }
  return family;
}

planner::Plan search(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                     const ledger::Need& need, planner::PlanOptions options) {
  const Spec& spec = need.spec();
  const auto plan_as = [&](bool must_gain, bool alone) {
    std::tie(options.must_gain, options.alone) = std::pair(must_gain, alone);
    return planner.plan(spec, options);
  };
  const bool has_twins = asks_for_protection(spec) && !options.alone;
  const bool is_alone = options.alone;
  planner::Plan plan = plan_as(true, is_alone);
  if (std::holds_alternative<Refusal>(plan) && has_twins) plan = plan_as(true, true);
  if (std::holds_alternative<Grants>(plan) || need.kind != ledger::Need::branch) return plan;
  if (Grants family = pruned_family(tables, version, need); !family.empty()) return family;
  plan = plan_as(false, is_alone);
  return std::holds_alternative<Refusal>(plan) && has_twins ? plan_as(false, true) : plan;
}

}  // namespace

GrantPtr remnant_for(const ledger::Tables& tables, const Version& version, const ledger::Need& need) {
  const Grants family = pruned_family(tables, version, need);
  return family.empty() ? nullptr : family.front();
}

planner::Plan regrow(const ledger::Tables& tables, planner::Planner& planner, const Version& version,
                     const ledger::Need& need, planner::PlanOptions options) {
  planner::Plan plan = search(tables, planner, version, need, options);
  if (std::holds_alternative<Grants>(plan)) return plan;
  std::vector<PartIndex> cordoned = parts_on(*tables.plant, *need.best->grant);
  std::erase_if(cordoned, [&](PartIndex part) {
    return tables.health[part].mode == Mode::open || !is_open_to(tables, need, part, false);
  });
  if (cordoned.empty()) return plan;
  for (const PartIndex part : cordoned) planner.set_open(part, true);
  plan = search(tables, planner, version, need, std::move(options));
  for (const PartIndex part : cordoned) planner.set_open(part, false);
  return plan;
}

}  // namespace hollowmere::repair
