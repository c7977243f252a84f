#pragma once

#include <absl/container/btree_set.h>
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

// Whether a device's host has failed, and its chains have all been repaired or revoked since.
using IsLostHost = std::function<bool(NodeIndex)>;
// The tables must outlive the result.
IsLostHost lost_hosts(const ledger::Tables& tables, PlantTime now);

// Whether a verdict on one of the node's programs may depend on other nodes' words, or theirs on this one.
bool has_ailing_program(const Testimony& last);

// The programs whose agents say something else of them than the ledger does. Those of a node that is not heard stay as
// they are, since its own verdict covers them. A device's programs on a lost host have gone, or its chains would look
// for no other host.
//
// A chain whose frames keep failing on a stage tries another node. If they fail there too, the frames are at fault, and
// all is as before. A stage that fails on all its chains is `degraded`, and gets no new one. If it goes on failing on
// frames that another node does well on, it has `failed`, as if it had died.
//
// While no program ails, `witnesses` may name the nodes whose words or health have changed since the ledger last
// agreed.
std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now,
                                            const IsStarting& is_starting = {}, const IsLostHost& is_lost = {},
                                            const absl::btree_set<NodeIndex>* witnesses = nullptr);

// The stages that had just gone when their agents became `unreachable`. Only a word of their return would end such a
// doubt, so they have `failed` at the usual age, and their chains do not stay displaced for ever.
std::vector<AttachedProgram> judge_unheard_losses(const ledger::Tables& tables, const Evidence& evidence,
                                                  PlantTime now);

}  // namespace hollowmere::health
