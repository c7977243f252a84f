#pragma once

// What one node does for one protected grant when a hop further on has failed.

#include <absl/container/inlined_vector.h>

#include "agent/grant_table.h"

namespace hollowmere::agent {

// A fallback that should carry.
struct Switch {
  GrantId fallback = 0;
  GrantId twin = 0;
  bool avoids_far_node = false;
  bool has_reserve = true;

  // Returns false if the fallback is no longer that twin's.
  bool apply(const GrantTable& grants, dataplane::Dataplane& dataplane, protocol::Defect defect,
             const dataplane::Moment& now) const;
};

struct Switching {
  // A link of the grant that leads to the node, and the place before it.
  struct Upstream {
    ResourceIndex link = 0;
    protocol::PlaceIndex place = 0;
  };

  absl::InlinedVector<Switch, 2> switches;
  absl::InlinedVector<Upstream, 2> upstream;  // where the news must go on to, since the switches do not settle it
};

// For the node at that place, back through its stages.
Switching switching_at(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed,
                       protocol::PlaceIndex place);

protocol::PlaceIndex place_before(const GrantTable::Entry& entry, HopIndex link);

}  // namespace hollowmere::agent
