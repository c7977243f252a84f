#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/chain.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// The rules for the ports of segments in docs/switches.md, written out again with none of the ledger's sums. A rate
// counts at all times, so segments have no slots to add up.
class PortRules {
 public:
  explicit PortRules(World& world) : world_(world) {}

  // Takes the place of the chain's earlier status, and requires that all ports hold.
  void book(const Plant& plant, const Chain& chain);
  // A new plant may have slower links or smaller switches, so call this for each.
  void require_room(const Plant& plant, Revision revision) const;
  void clear() { grants_.clear(); }

 private:
  World& world_;
  std::map<std::string, std::vector<Holding>> grants_;  // by chain
};

}  // namespace hollowmere::simulation
