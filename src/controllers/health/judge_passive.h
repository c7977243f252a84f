#pragma once

// Judges the parts that have no witness of their own: passive switches, and the links that segments cross.
// docs/internals/failures.md has the rules.

#include <absl/container/btree_map.h>
#include <span>
#include <vector>

#include "health/way_words.h"
#include "ledger/failures/bad_way.h"

namespace hollowmere::health {

struct Verdict {
  Condition condition = Condition::healthy;
  PlantTime since;
};

// What the judge needs beyond the cables' evidence, in a plant with passive switches or hosted devices.
struct PassiveEvidence {
  const WayWords& words;
  std::span<const ledger::BadWay> bad_ways;  // that the ledger has
  // Agents may have yet to get the probes of a new plant, and would seem to vouch for them.
  bool is_plant_new = false;
  // And those probes have yet to measure what their links lose.
  bool are_probes_new = false;
};

struct PassiveVerdicts {
  absl::btree_map<PartIndex, Verdict> parts;  // the others stay as they are
  std::vector<ledger::BadWay> ways;           // those that change; a healthy one leaves the ledger
};

// `unwell` has the passive switches and their links that are not healthy at present, and `lost` the agents' nodes that
// are now judged to have fallen silent.
PassiveVerdicts judge_passive(const PassiveEvidence& passive, const Evidence& evidence,
                              const SharedVector<Health>& present, std::span<const PartIndex> unwell,
                              const absl::btree_map<NodeIndex, Verdict>& lost, PlantTime now);

}  // namespace hollowmere::health
