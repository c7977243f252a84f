#pragma once

// What the nodes of a protected grant do when a hop further on has failed.

#include <absl/container/inlined_vector.h>
#include <span>
#include <vector>

#include "agent/grant_table.h"

namespace hollowmere::agent {

// A fallback that should carry.
struct Switch {
  GrantId fallback = 0;
  GrantId twin = 0;
  protocol::Bypass bypass;

  // Returns false if the fallback is no longer that twin's.
  bool apply(const GrantTable& grants, dataplane::Dataplane& dataplane, protocol::Defect defect,
             const dataplane::Moment& now) const;
};

// Of one node.
struct Switching {
  // A link of the grant that leads to the node, and the place before it.
  struct Upstream {
    ResourceIndex link = 0;
    protocol::PlaceIndex place = 0;
  };

  absl::InlinedVector<Switch, 2> switches;
  absl::InlinedVector<Upstream, 2> upstream;  // where the news must go on to, since the switches do not settle it
};

// A link or a segment of a grant that has fallen silent. Valid until the table changes.
class FailedHop {
 public:
  // `is_heard` says that the hop itself works, and only the program beyond it has failed.
  FailedHop(const GrantTable& grants, const GrantTable::Entry& entry, HopIndex failed, bool is_heard = false);

  [[nodiscard]] protocol::PlaceIndex near_place() const;
  // For the node at that place, back through its stages.
  [[nodiscard]] Switching switching_at(protocol::PlaceIndex place) const;
  // Of the grant's frames, from the link and the node beyond it. If the grant has a tick of its own, its gap counts on
  // this, and it is from all that the fallback covers: any of that may have failed together.
  [[nodiscard]] dataplane::Clearance clearance(const Grant& fallback) const;

  // The first segment of a fallback around the far node.
  struct Detour {
    ResourceIndex way = 0;
    NodeIndex far_node = 0;
  };
  // Those that leave from the same node as the failed segment, for another, and share a passive part with it that this
  // fallback covers. If one of them is silent too, that part is likelier to have failed than the far node.
  [[nodiscard]] std::vector<Detour> detours_beside(const Grant& fallback) const;

 private:
  struct Way {
    const GrantTable::Entry* fallback = nullptr;
    absl::InlinedVector<protocol::Keeping, 2> keepings;
  };
  using Ways = absl::InlinedVector<Way, 1>;

  [[nodiscard]] Ways ways_around(const GrantTable& grants, std::span<const PartIndex> parts) const;
  [[nodiscard]] Ways ways_around_node_at(const GrantTable& grants, protocol::PlaceIndex place) const;
  bool add_switches(protocol::PlaceIndex place, Switching& out) const;
  void add_place(protocol::PlaceIndex place, Switching& out) const;

  const GrantTable::Entry& entry_;
  HopIndex failed_;
  bool is_heard_;
  Walk hops_;
  Ways around_far_node_;
  Ways around_link_;  // for a segment, around any of its links and passive switches
  Ways around_near_node_;
};

}  // namespace hollowmere::agent
