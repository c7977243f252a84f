#include "controller/forecast.h"

#include <fmt/format.h>
#include <algorithm>

#include "analysis/proof.h"
#include "controller/repairs.h"
#include "controller/worker.h"
#include "model/plant_change.h"

namespace hollowmere::controller {
namespace {

// A ledger to try things on.
ledger::Ledger scratch_copy(const ledger::Tables& tables) {
  ledger::Tables copy = ledger::genesis(tables.plant, tables.epoch, true);
  copy.revision = tables.revision;
  copy.time_us = tables.time_us;
  copy.next_grant = tables.next_grant;
  tables.chains.for_each([&](const ChainPtr& chain) { copy.chains.push_back(chain); });
  for (PartIndex part = 0; part < tables.health.size(); ++part) copy.set_health(part, tables.health[part]);
  return ledger::Ledger(std::move(copy));
}

}  // namespace

Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain) {
  ledger::Ledger scratch = scratch_copy(tables);
  const std::vector<ChainPtr> hit = scratch.chains_on(parts);
  ledger::SetHealth failure;
  for (const PartIndex part : parts) failure.verdicts.push_back({part, Condition::failed, tables.time_us});
  scratch.apply(drain ? ledger::Command{ledger::SetMode{parts, Mode::draining}} : ledger::Command{failure});

  Forecast forecast;
  std::vector<ChainPtr> needy;
  for (const ChainPtr& before : hit) {
    const ChainPtr chain = scratch.find(before->id());
    const auto need = ledger::need_of(scratch.tables(), *chain);
    if (need && (drain || need->kind == ledger::Need::path)) {
      needy.push_back(chain);
    } else if (!drain && !chain->over() && chain->spec->standby) {
      forecast.covered.push_back(before);
    }
  }
  needy = most_urgent_first(scratch.tables(), needy);
  planner::Planner planner = planner_for(scratch.tables());
  const Round round = plan_repairs(scratch.tables(), planner, needy, {}, true);
  for (std::size_t index = 0; index < needy.size(); ++index) {
    if (round.refusals[index]) {
      forecast.lost.push_back({needy[index], round.refusals[index]});
    } else {
      forecast.replaced.push_back(needy[index]);
    }
  }
  return forecast;
}

}  // namespace hollowmere::controller
