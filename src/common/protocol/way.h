#pragma once

// To an agent, a way across passive switches (model/ways.h) is a link to a neighbour like any other.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/ways.h"

namespace hollowmere::protocol {

// What the two ends of a link call it. For a cable that is its index, and for a way a hash with the highest bit set.
using LinkName = std::uint64_t;
inline constexpr LinkName kWayBit = LinkName{1} << 63;

// What agents need to know of a way. It reads the same whichever direction a segment takes.
struct WayView {
  LinkName name = 0;  // follows from its nodes and links alone, so it outlasts a change of the plant
  Way way;            // from `a` to `b`
  NodeIndex a = 0;
  NodeIndex b = 0;
  std::vector<PartIndex> parts;     // its links and passive switches, from `a` to `b`
  std::vector<std::string> ids;     // of those
  std::int32_t delay_us = 0;        // the longest crossings of its links together, without their queues
  std::optional<NodeIndex> device;  // of a stretch: the end that is a hosted device
  std::uint32_t a_ip = 0;           // the IPv4 addresses of its ends on this way, or 0 if the plant states none
  std::uint32_t b_ip = 0;
  bool operator==(const WayView&) const = default;

  [[nodiscard]] NodeIndex other_end(NodeIndex end) const { return end == a ? b : a; }

  TAGS(name = 1, way = 2, a = 3, b = 4, parts = 5, ids = 6, delay_us = 7, device = 8, a_ip = 9, b_ip = 10);
};

// How to reach the agent at the far end of a way. An agent is told before it gets its first way to that node, and
// again when this changes. The fields mean the same as in Slice::Port.
struct Contact {
  NodeIndex node = 0;
  std::string address;
  bool is_inherited = false;
  bool is_revoked = false;
  bool operator==(const Contact&) const = default;

  TAGS(node = 1, address = 2, is_inherited = 3, is_revoked = 4);
};

}  // namespace hollowmere::protocol
