#pragma once

#include "agent/grant_table.h"

namespace hollowmere::agent {

// Turns protected chains to their fallbacks, with no controller.
//
// A node that misses a neighbour sends a notice upstream along each protected grant that leads there. A node that
// keeps frames for that case sends them on. It has no state: switching ends when the notices do.
class ProtectionSwitch {
 public:
  ProtectionSwitch(const GrantTable& grants, dataplane::Dataplane& dataplane)
      : grants_(grants), dataplane_(dataplane) {}

  // `link` is the direction that leaves the node which has missed it.
  void on_defect(ResourceIndex link, const protocol::Defect& defect, const dataplane::Moment& now);
  void receive(const protocol::DefectNotice& notice, const dataplane::Moment& now);

 private:
  void pass(const GrantTable::Entry& entry, protocol::DefectNotice notice, const dataplane::Moment& now);
  // Returns whether that settles it, so that the notice need go no further.
  bool switch_over(const GrantTable::Entry& entry, const protocol::DefectNotice& notice, const dataplane::Moment& now);

  const GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
};

}  // namespace hollowmere::agent
