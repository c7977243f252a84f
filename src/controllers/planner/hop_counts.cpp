#include "planner/hop_counts.h"

#include <deque>
#include <utility>

namespace hollowmere::planner {

// Breadth first, back from the sink. A way that has met an edge node counts as one that passes it.
void HopCounts::open(NodeIndex sink) {
  if (std::exchange(sink_, sink) == sink) return;
  if (kinds_.empty()) {
    for (const Node& node : plant_.nodes()) kinds_.push_back(node.kind);
  }
  counts_.assign(kinds_.size(), {kNoWay, kNoWay});
  counts_[sink][0] = 0;
  std::deque<std::pair<NodeIndex, bool>> reached{{sink, false}};
  const auto reach = [&](NodeIndex node, bool by_edge, std::int32_t count) {
    if (counts_[node][by_edge] != kNoWay) return;
    counts_[node][by_edge] = count;
    if (kinds_[node] == NodeKind::network_switch || (kinds_[node] == NodeKind::edge && by_edge))
      reached.emplace_back(node, by_edge);
  };
  for (; !reached.empty(); reached.pop_front()) {
    const auto [node, by_edge] = reached.front();
    const std::int32_t count = counts_[node][by_edge] + (plant_.has_segments() ? 0 : 1);
    for (const Plant::Port& port : plant_.ports(node)) {
      reach(port.to, by_edge, count);
      if (kinds_[port.to] == NodeKind::edge) reach(port.to, true, count);
    }
  }
}

}  // namespace hollowmere::planner
