#pragma once

// A way is a fixed path across passive switches between two nodes that send: two agents, or a hosted device and its
// host. All of its links are in one tree (model/trees.h), and it takes the same links in both directions. The switches
// are configured for all ways before any chain is known, and every segment of a grant is one of them. A hosted device's
// own cable to its host is a way too, with one link.

#include <absl/functional/function_ref.h>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "model/segment.h"
#include "model/trees.h"

namespace hollowmere {

// The name of a way, as seen from one of its ends.
struct Way {
  ResourceIndex first = 0;  // the link that leaves the sender
  ResourceIndex last = 0;   // the link that reaches the receiver
  TreeIndex tree = 0;       // the lowest of those that have this path, so that a path has only one name
  bool operator==(const Way&) const = default;

  [[nodiscard]] std::tuple<std::uint32_t, std::uint32_t, TreeIndex> key() const { return {first, last, tree}; }
  auto operator<=>(const Way& other) const { return key() <=> other.key(); }
  template <class State>
  friend State AbslHashValue(State state, const Way& way) {
    return State::combine(std::move(state), way.key());
  }

  TAGS(first = 1, last = 2, tree = 3);
};

// The same way, as seen from its other end.
inline Way reversed(const Way& way) { return {opposite(way.last), opposite(way.first), way.tree}; }
// The one of those two names on which both ends agree.
inline Way undirected(const Way& way) { return std::min(way, reversed(way)); }

// Nothing if no tree has all the links, or if they do not lead from one node that sends to another.
std::optional<Way> way_of(const Plant& plant, std::span<const ResourceIndex> links);
std::optional<Way> way_of(const Plant& plant, const Segment& segment);
// Whether each of its segments is a way.
bool keeps_to_ways(const Plant& plant, const Grant& grant);
// In the order in which a frame passes them. Empty if the plant has no such way, which is so for a name from before
// one of its links was removed.
std::vector<ResourceIndex> links_of(const Plant& plant, const Way& way);
// Each path once, those with the fewest links first.
std::vector<Way> ways_between(const Plant& plant, NodeIndex sender, NodeIndex receiver);

// The IPv4 address that the node at the end of a way has on that link and tree, if the plant states the link's.
std::optional<std::uint32_t> address_on(const Plant& plant, LinkIndex link, TreeIndex tree);

// What the switches must know to deliver one tree's frames to some nodes that hang on the same switch.
struct Destination {
  TreeIndex tree = 0;
  std::span<const ResourceIndex> lasts;   // the links from that switch to those nodes
  std::span<const ResourceIndex> trunks;  // the switch that one of these leaves sends the frames on by it
};

// Leaves out what no way needs. On a ring most trees repeat the paths of lower ones, so a node is reached on few trees.
void for_each_destination(const Plant& plant, absl::FunctionRef<void(const Destination&)> visit);

}  // namespace hollowmere
