#pragma once

// The judge as it would be with no memory and no shortcuts: each time, it reads every node and every part.

#include <numeric>

#include "health/judge_deaths.h"
#include "health/judge_parts.h"
#include "health/judge_programs.h"

namespace hollowmere::health {

inline ledger::SetHealth judge_every_part(const Plant& plant, const Evidence& evidence,
                                          const SharedVector<Health>& present, PlantTime now,
                                          const PassiveEvidence* passive = nullptr) {
  std::vector<NodeIndex> nodes(plant.nodes().size());
  std::vector<PartIndex> parts(present.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::iota(parts.begin(), parts.end(), 0);
  return judge_parts(plant, evidence, present, {nodes, parts, count_homes(plant)}, now, passive);
}

inline ledger::SetHealth judge_everything(const ledger::Tables& tables, const Evidence& evidence, const WaysInUse* ways,
                                          PlantTime now) {
  const Plant& plant = *tables.plant;
  ledger::SetHealth set;
  if (ways != nullptr) {
    const WayWords words(*ways, evidence, now, timers::kLeastPatience);
    const PassiveEvidence passive{words, tables.bad_ways};
    set = judge_every_part(plant, evidence, tables.health, now, &passive);
  } else {
    set = judge_every_part(plant, evidence, tables.health, now);
  }
  set.programs =
      judge_programs(plant, evidence, *tables.programs, now, starting_grants(tables), lost_hosts(tables, now));
  std::ranges::move(judge_unheard_losses(tables, evidence, now), std::back_inserter(set.programs));
  set.suspects = judge_deaths(tables, evidence, set.programs, now, set.verdicts);
  return set;
}

}  // namespace hollowmere::health
