#pragma once

#include "base/shared_vector.h"
#include "health/evidence.h"
#include "health/judge_passive.h"
#include "ledger/command.h"

namespace hollowmere::health {

// The verdicts in which the evidence differs from the present health, which is by part. It changes nothing, and
// remembers nothing. docs/internals/failures.md has its rules. A plant with segments needs `passive`.
ledger::SetHealth judge(const Plant& plant, const Evidence& evidence, const SharedVector<Health>& present,
                        PlantTime now, const PassiveEvidence* passive = nullptr);

}  // namespace hollowmere::health
