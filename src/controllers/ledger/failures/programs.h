#pragma once

// What the ledger keeps and tells of the verdicts on users' programs.

#include <functional>
#include <span>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Whether a chain that has not been retired has it as its source or its sink, or could call it on that node.
std::function<bool(const AttachedProgram&)> is_wanted(const Tables& tables);

// The table after the verdicts, without the programs that have gone for good.
AttachedProgramsPtr with_programs(const Tables& tables, std::span<const AttachedProgram> verdicts,
                                  std::span<const Suspect> suspects = {});

// For the history, before the verdict takes effect: an entry for each of these chains whose results it stops or lets
// flow again. The death of a stage has none, since its chains tell of their displacement.
std::vector<HistoryEntry> story_of(const Tables& tables, const AttachedProgram& verdict,
                                   const std::function<std::span<const ChainPtr>()>& chains_near);

// Whether the grant has a hosted source or sink on a host that lacks its program, while another host has it.
bool is_on_wrong_host(const Tables& tables, const Holding& holding, ProgramRole end);
// Whether the version has too few programs as its sources, or as its sinks, on the nodes where its grants call them.
bool lacks_programs(const Tables& tables, const Version& version, ProgramRole end);

}  // namespace hollowmere::ledger
