#pragma once

// The programs that are attached to the agents, as clients see them.

#include <functional>
#include <span>

#include "api/attention.h"
#include "api/json.h"
#include "ledger/tables.h"

namespace hollowmere::api {

// Leaves out those that have died and that no chain wants.
void add_programs(Object& out, const ledger::Tables& tables, std::span<const AttachedProgram> programs);

// Those that hang, fail or have died, if no chain's own shortfall tells of it.
void judge_programs(std::vector<Problem>& problems, const ledger::Tables& tables, std::span<const ChainPtr> attached);

// A program has lost some of its processes, and the chain's calls of it may now find the others busy.
// `attached` has at least all attached chains.
std::function<bool(const Chain&)> is_short_of_processes(const ledger::Tables& tables,
                                                        std::span<const ChainPtr> attached);
// Its frames fail wherever its stages run.
std::function<bool(const Chain&)> has_failing_frames(const ledger::Tables& tables);

}  // namespace hollowmere::api
