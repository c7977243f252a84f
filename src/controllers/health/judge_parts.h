#pragma once

#include <span>

#include "base/shared_vector.h"
#include "health/evidence.h"
#include "health/judge_passive.h"
#include "ledger/command.h"

namespace hollowmere::health {

// Where a judgement begins, apart from the agents' reports. The rest of the plant is not looked at. Either list may
// have more than it must, and both ascend.
struct Scope {
  std::span<const NodeIndex> unheard;  // every node that has an agent, and is not heard
  std::span<const PartIndex> unwell;   // every part that is not healthy at present
  std::ptrdiff_t homes = 0;            // as `count_homes`
};

// How many nodes can have an agent of their own.
std::ptrdiff_t count_homes(const Plant& plant);

// The verdicts in which the evidence differs from the present health, which is by part. It changes nothing, and
// remembers nothing. docs/internals/failures.md has its rules. A plant with segments needs `passive`.
ledger::SetHealth judge_parts(const Plant& plant, const Evidence& evidence, const SharedVector<Health>& present,
                              const Scope& scope, PlantTime now, const PassiveEvidence* passive = nullptr);

}  // namespace hollowmere::health
