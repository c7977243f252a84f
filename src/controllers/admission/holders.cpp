#include "admission/holders.h"

#include <algorithm>

#include "analysis/proof.h"
#include "model/graph.h"

namespace hollowmere::admission {
namespace {

constexpr std::uint32_t kFar = 1 << 20;

// In links, over switches alone.
std::vector<std::uint32_t> distances_from(const Plant& plant, NodeIndex start) {
  std::vector<std::uint32_t> distances(plant.nodes().size(), kFar);
  distances[start] = 0;
  std::vector<NodeIndex> queue{start};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const Plant::Port& port : plant.ports(queue[next])) {
      if (distances[port.to] != kFar) continue;
      distances[port.to] = distances[queue[next]] + 1;
      if (plant.nodes()[port.to].kind == NodeKind::network_switch) queue.push_back(port.to);
    }
  }
  return distances;
}

double rate_of(const Hop& hop, const Grant& grant) {
  double amount = 0;
  for (const Run& run : hop.runs) amount += static_cast<double>(run.count) * run.amount;
  return amount / grant.period_us / std::max<int>(hop.seats, 1);
}

bool may_visit(const Plant& plant, const Spec& spec, NodeIndex index) {
  const Node& node = plant.nodes()[index];
  if (node.kind != NodeKind::edge)
    return node.kind == NodeKind::network_switch || std::ranges::count(ends_of(spec), index) > 0;
  return std::ranges::any_of(spec.stages, [&](const Stage& stage) { return analysis::may_run(plant, stage, index); });
}

}  // namespace

Holders::Holders(const ledger::Tables& tables)
    : tables_(tables), by_resource_(tables.plant->resource_bound()), rates_(by_resource_.size()) {
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Holding& holding : chain->grants) {
      for (const Hop& hop : holding.grant->hops) {
        std::vector<const Chain*>& chains = by_resource_[hop.resource];
        if (chains.empty() || chains.back() != chain.get()) chains.push_back(chain.get());
        rates_[hop.resource] += rate_of(hop, *holding.grant);
      }
    }
  });
}

std::vector<const Chain*> Holders::of(ResourceIndex resource) const {
  std::vector<std::tuple<double, std::string_view, const Chain*>> ranked;
  for (const Chain* chain : by_resource_[resource]) ranked.emplace_back(-rate_on(*chain, resource), chain->id(), chain);
  std::ranges::sort(ranked);
  std::vector<const Chain*> chains(ranked.size());
  std::ranges::transform(ranked, chains.begin(), [](const auto& one) { return std::get<2>(one); });
  return chains;
}

const Chain* Holders::find(ChainKey key) const {
  const Chain* found = nullptr;
  if (key == kNoChain) return found;
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (chain && !chain->grants.empty() && chain->grants.front().grant->chain == key) found = chain.get();
  });
  return found;
}

std::vector<ResourceIndex> Holders::near(const Spec& spec) const {
  const Plant& plant = *tables_.plant;
  const std::vector<std::uint32_t> from_source = distances_from(plant, spec.source);
  const std::vector<std::uint32_t> to_sink = distances_from(plant, spec.sink);
  std::vector<std::pair<double, ResourceIndex>> nodes;
  std::vector<std::pair<double, ResourceIndex>> links;
  for (ResourceIndex resource = 0; resource < by_resource_.size(); ++resource) {
    if (by_resource_[resource].empty()) continue;
    const NodeIndex from = plant.from(resource);
    const NodeIndex to = plant.to(resource);
    if (!may_visit(plant, spec, from) || !may_visit(plant, spec, to)) continue;
    // Of equally near ones, an idle node needs the fewest moves, and a busy link is the likeliest to be in the way.
    const double load = rates_[resource] * plant.timing().slot_us / std::max(plant.capacity(resource), 1);
    const double way = from_source[from] + to_sink[to];
    is_link_resource(resource) ? links.emplace_back(way - load, resource) : nodes.emplace_back(way + load, resource);
  }
  std::ranges::sort(nodes);
  std::ranges::sort(links);
  // Nodes are short more often than links.
  constexpr std::size_t kNodesForALink = 4;
  std::vector<ResourceIndex> resources;
  for (std::size_t node = 0, link = 0; node < nodes.size() || link < links.size();) {
    const bool takes_node = link == links.size() || (node < nodes.size() && node < kNodesForALink * (link + 1));
    resources.push_back(takes_node ? nodes[node++].second : links[link++].second);
  }
  return resources;
}

double rate_on(const Chain& chain, ResourceIndex resource) {
  double rate = 0;
  for (const Holding& holding : chain.grants) {
    for (const Hop& hop : holding.grant->hops) {
      if (hop.resource == resource) rate += rate_of(hop, *holding.grant);
    }
  }
  return rate;
}

std::optional<ResourceIndex> resource_at_fault(const Refusal& refusal) {
  if (refusal.shortage) return refusal.shortage->resource;
  // Memory was short.
  if (refusal.part && !is_link_part(*refusal.part) && !is_zone_part(*refusal.part))
    return node_resource(index_of_part(*refusal.part));
  return std::nullopt;
}

}  // namespace hollowmere::admission
