#include "feed/agent_view.h"

#include <algorithm>

#include "model/graph.h"

namespace hollowmere::feed {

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

protocol::Slice slice_for(const ledger::Tables& tables, std::span<const NodeIndex> hosted) {
  const Plant& plant = *tables.plant;
  protocol::Slice slice{plant.timing(), plant.layout().profiles};
  for (const NodeIndex node : hosted) {
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node)) {
      const NodeIndex far = plant.home(port.to);
      slice.ports.push_back({node, port.link, plant.links()[port.link], tables.addresses[far], tables.is_inherited(far),
                             tables.access->has_revoked(tables.agent_key(far))});
    }
  }
  return slice;
}

absl::InlinedVector<NodeIndex, 4> starts_of(const Plant& plant, const Grant& grant) {
  absl::InlinedVector<NodeIndex, 4> nodes{plant.from(grant.hops.front().resource)};
  for (const Wire& wire : grant.wiring) {
    if (wire.after.empty() && std::ranges::count(nodes, source_of(wire.message)) == 0)
      nodes.push_back(source_of(wire.message));
  }
  return nodes;
}

std::vector<NodeIndex> path_of(const Plant& plant, const Grant& grant) {
  const auto sources = starts_of(plant, grant);
  std::vector<NodeIndex> path;
  path.reserve(grant.hops.size() + sources.size());
  path.push_back(sources.front());
  for (const Hop& hop : grant.hops) path.push_back(plant.to(hop.resource));
  path.insert(path.end(), sources.begin() + 1, sources.end());
  return path;
}

std::vector<NodeIndex> audience_of(const Plant& plant, const Holding& holding) {
  std::vector<NodeIndex> nodes = path_of(plant, *holding.grant);
  if (holding.grant->without.empty() || !holding.spec->attached) return nodes;
  for (const Sink& sink : sinks_of(*holding.spec)) nodes.push_back(sink.node);
  return nodes;
}

std::vector<std::string> ids_for(const Plant& plant, const Grant& grant) {
  std::vector<std::string> ids;
  if (!grant.attached) return ids;
  for (const NodeIndex node : path_of(plant, grant)) ids.push_back(plant.nodes()[node].id);
  for (const NodeIndex node : grant.without) ids.push_back(plant.nodes()[node].id);
  return ids;
}

bool protects(const Chain& chain, const Holding& holding) {
  return chain.state == State::running && holding.generation == chain.generation &&
         (chain.spec->protection != Protection::none || chain.spec->standby);
}

bool escapes(const Plant& plant, const Chain& chain, const Holding& holding) {
  return chain.degraded && !uses(plant, *holding.grant, link_part(*chain.degraded));
}

}  // namespace hollowmere::feed
