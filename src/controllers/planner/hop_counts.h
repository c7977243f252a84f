#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/plant.h"

namespace hollowmere::planner {

// The fewest links from each switch and edge node to one sink, whatever is booked and whatever has failed. Each takes
// a slot at least, but those of a segment do not, so in a plant with segments all counts are zero.
class HopCounts {
 public:
  static constexpr std::int32_t kNoWay = INT32_MAX;

  // The plant must outlive this.
  explicit HopCounts(const Plant& plant) : plant_(plant) {}

  // Goes through the whole plant, unless the sink is the last call's.
  void open(NodeIndex sink);
  // Over switches alone, or by way of one or more edge nodes, of which the node itself may be one.
  [[nodiscard]] std::int32_t from(NodeIndex node, bool by_an_edge_node) const { return counts_[node][by_an_edge_node]; }

 private:
  const Plant& plant_;
  std::optional<NodeIndex> sink_;
  std::vector<NodeKind> kinds_;  // apart from the nodes, so that they stay in the cache
  std::vector<std::array<std::int32_t, 2>> counts_;
};

}  // namespace hollowmere::planner
