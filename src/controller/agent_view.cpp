#include "controller/agent_view.h"

#include <algorithm>

namespace hollowmere::controller {

std::vector<NodeIndex> hosted_by(const Plant& plant, const std::vector<NodeIndex>& named) {
  std::vector<NodeIndex> hosted;
  for (const NodeIndex node : named) {
    if (!plant.has_part(node_part(node)) || plant.home(node) != node) continue;
    hosted.push_back(node);
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.home(port.to) == node) hosted.push_back(port.to);
    }
  }
  std::ranges::sort(hosted);
  hosted.erase(std::unique(hosted.begin(), hosted.end()), hosted.end());
  return hosted;
}

protocol::Slice slice_for(const ledger::Tables& tables, const std::vector<NodeIndex>& hosted) {
  const Plant& plant = *tables.plant;
  protocol::Slice slice{plant.timing(), plant.layout().profiles};
  for (const NodeIndex node : hosted) {
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node)) {
      slice.ports.push_back({node, port.link, plant.links()[port.link], tables.addresses[plant.home(port.to)]});
    }
  }
  return slice;
}

std::vector<NodeIndex> path_of(const Plant& plant, const Grant& grant) {
  std::vector<NodeIndex> path;
  path.reserve(grant.hops.size() + 1);
  path.push_back(plant.from(grant.hops.front().resource));
  for (const Hop& hop : grant.hops) path.push_back(plant.to(hop.resource));
  return path;
}

Micros end_of_duty(const ledger::Change& change) {
  const Chain& after = *change.after;
  if (after.duty) {
    const Micros from_us = after.duty->from_us;
    const Micros period_us = change.before->duty->period_us;
    for (const Holding& old : after.grants) {
      if (old.generation != change.before->duty->generation || old.stop_us != from_us || old.start_us >= from_us)
        continue;
      // A move to an earlier phase cuts the last period short, though its frame has left and no new one stands for it.
      const Micros last_us = from_us - 1 - (from_us - 1 - old.start_us) % period_us;
      if (last_us / period_us < from_us / period_us) return last_us + period_us;
    }
    return from_us;
  }
  // A chain that was retired without draining gave up the instances that were on their way.
  const bool cut_short =
      after.state == State::retired && std::ranges::none_of(after.grants, [&](const Holding& holding) {
        return holding.generation == change.before->duty->generation && holding.stop_us >= after.changed_us;
      });
  return after.changed_us - (cut_short ? change.before->duty->deadline_us : 0);
}

}  // namespace hollowmere::controller
