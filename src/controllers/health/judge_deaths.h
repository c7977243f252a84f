#pragma once

#include <span>
#include <vector>

#include "health/evidence.h"
#include "ledger/command.h"
#include "ledger/tables.h"
#include "model/attached.h"

namespace hollowmere::health {

// The chains whose frames a stage's process had in hand when it died or hung, each with the copies of that program that
// it must be kept from. Otherwise every repair would hand such frames to the next node, until no copy is left.
//
// One death may be the node's own, so it only keeps the chain from the program's last copy, if other chains need that.
// The frames are blamed if the program dies on a second node before it has answered any of them, or on a third. The
// chain then gets no copy that others use, and after the third none that it has not killed already.
//
// Returns only what differs from the ledger. `verdicts` and `parts` are those on programs, and on nodes and links, that
// go into it at the same time.
std::vector<Suspect> judge_deaths(const ledger::Tables& tables, const Evidence& evidence,
                                  std::span<const AttachedProgram> verdicts, PlantTime now,
                                  std::span<const ledger::SetHealth::Verdict> parts = {});

}  // namespace hollowmere::health
