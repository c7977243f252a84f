#pragma once

#include <vector>

#include "health/evidence.h"
#include "model/attached.h"

namespace hollowmere::health {

// The programs whose agents say something else of them than the ledger does. Those of a node that is not heard stay as
// they are, since its own verdict covers them.
std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now);

}  // namespace hollowmere::health
