#pragma once

// Moves that no request is waiting for: onto idle edge nodes, and out of the middle of free time.

#include <string>
#include <vector>

#include "job_pool/progress.h"
#include "ledger/tables.h"
#include "planner/planner.h"

namespace hollowmere::healing {

// The room that one round frees can be used only by the next.
inline constexpr int kRebalanceRounds = 8;

// One round of moves, each of which is worth making by itself. The planner must mirror the tables, and is left so.
std::vector<ledger::Move> plan_rebalance(planner::Planner& planner, const ledger::Tables& tables,
                                         job_pool::Progress& progress);

// The ids that all rounds would move, once for each move.
std::vector<std::string> rehearse_rebalance(const ledger::Tables& tables, job_pool::Progress& progress);

}  // namespace hollowmere::healing
