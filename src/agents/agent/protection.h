#pragma once

#include <absl/container/btree_map.h>
#include <utility>

#include "agent/checklist_facts.h"
#include "agent/grant_table.h"
#include "agent/program_watch.h"

namespace hollowmere::agent {

// Turns single protected grants to their fallbacks, with no controller.
//
// A node whose program fails a grant sends a notice upstream along it. A node that keeps frames for that case sends
// them on. Switching ends when the notices do.
class ProtectionSwitch {
 public:
  ProtectionSwitch(const GrantTable& grants, dataplane::Dataplane& dataplane)
      : grants_(grants), dataplane_(dataplane) {}

  // To a grant whose program is not ready on a node here, or has failed on its last frame, that node is as silent as a
  // dead one. Call it at each tick, and when a program comes, goes or fails.
  //
  // A new spec's frames go to no fallback while the program has lived through none of them. A mistyped recipe would
  // kill that copy too, which the old spec and other chains need (ledger/changes/deadly_trial.h).
  void check_programs(const ProgramWatch& programs, const ChecklistFacts& facts, const dataplane::Moment& now);
  void receive(const protocol::DefectNotice& notice, const dataplane::Moment& now);

 private:
  // Over each link that leads to the node.
  void pass_from(const GrantTable::Entry& entry, NodeIndex node, const protocol::Defect& defect,
                 const dataplane::Moment& now);
  void pass(const GrantTable::Entry& entry, protocol::DefectNotice notice, const dataplane::Moment& now);

  const GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
  absl::btree_map<std::pair<GrantId, std::uint32_t>, Micros> stopped_;  // since when, by grant and the stage's place
};

}  // namespace hollowmere::agent
