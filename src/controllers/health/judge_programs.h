#pragma once

#include <functional>
#include <vector>

#include "health/evidence.h"
#include "ledger/tables.h"
#include "model/attached.h"

namespace hollowmere::health {

// Whether a chain has a grant that has yet to start, and runs the program on that node.
using IsStarting = std::function<bool(ChainKey, ProgramKey, NodeIndex)>;
// The tables must outlive the result.
IsStarting starting_grants(const ledger::Tables& tables);

// The programs whose agents say something else of them than the ledger does. Those of a node that is not heard stay as
// they are, since its own verdict covers them.
//
// A chain whose frames keep failing on a stage tries another node. If they fail there too, the frames are at fault, and
// all is as before. A stage that fails on all its chains is `degraded`, and gets no new one. If it goes on failing on
// frames that another node does well on, it has `failed`, as if it had died.
std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now,
                                            const IsStarting& is_starting = {});

}  // namespace hollowmere::health
