#include "planner/host_choice.h"

#include <algorithm>
#include <functional>
#include <queue>

#include "model/graph.h"

namespace hollowmere::planner {
namespace {

// Costs are in links. A closed way is still a way, so that a refusal can name the part at fault.
constexpr double kClosedCost = 1e6;
constexpr double kPriceWeight = 20;

// The cheapest way to each of the device's hosts, the cheapest first.
Stretches ways_to_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks, NodeIndex device,
                        bool from_device) {
  const Plant& plant = topology.plant();
  const std::vector<NodeIndex>& hosts = plant.nodes()[device].hosts;
  using Entry = std::tuple<double, NodeIndex, ResourceIndex>;  // a node, and the link by which it is reached
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  absl::flat_hash_map<NodeIndex, ResourceIndex> reached;
  Stretches ways;
  for (queue.emplace(0, device, 0); !queue.empty() && ways.size() < hosts.size();) {
    const auto [cost, node, link] = queue.top();
    queue.pop();
    if (!reached.try_emplace(node, link).second) continue;
    if (node != device && !plant.is_passive(node)) {
      std::vector<ResourceIndex>& links = ways.emplace_back(Stretch{device, node, from_device}).links;
      for (NodeIndex at = node; at != device; at = from_device ? plant.from(links.back()) : plant.to(links.back()))
        links.push_back(reached.at(at));
      if (from_device) std::ranges::reverse(links);
      continue;
    }
    for (const Plant::Port& port : plant.ports(node)) {
      if (!plant.is_passive(port.to) && std::ranges::count(hosts, port.to) == 0) continue;
      const ResourceIndex next = from_device ? port.out : port.in;
      const bool is_shut = ((marks[link_part(port.link)] | marks[node_part(port.to)]) & kClosed) != 0;
      queue.emplace(
          cost + 1 + kPriceWeight * bookings.traffic(topology.number_of(next)).price + (is_shut ? kClosedCost : 0),
          port.to, next);
    }
  }
  return ways;
}

}  // namespace

bool is_closed(const Plant& plant, const Marks& marks, const Stretch& stretch) {
  return std::ranges::any_of(stretch.links, [&](ResourceIndex link) {
    return ((marks[part_of(link)] | marks[node_part(plant.from(link))] | marks[node_part(plant.to(link))]) & kClosed) !=
           0;
  });
}

std::vector<Stretches> choices_of_hosts(const Topology& topology, const Bookings& bookings, const Marks& marks,
                                        const Spec& spec) {
  const Plant& plant = topology.plant();
  std::vector<Stretches> by_end;
  const auto add = [&](NodeIndex device, bool from_device) {
    if (!plant.is_hosted(device)) return;
    Stretches ways;
    for (const GrantPtr& own : bookings.booked_for(chain_key(spec.id))) {
      const Stretches booked = stretches_of(plant, *own);
      const Stretch* way = find_stretch(booked, device, from_device);
      if (way != nullptr && !is_closed(plant, marks, *way) && (ways.empty() || way->links < ways.front().links))
        ways = {*way};
    }
    for (Stretch& way : ways_to_hosts(topology, bookings, marks, device, from_device)) {
      if (ways.empty() || (way != ways.front() && !is_closed(plant, marks, way))) ways.push_back(std::move(way));
    }
    if (!ways.empty()) by_end.push_back(std::move(ways));
  };
  for (const Source& source : sources_of(spec)) add(source.node, true);
  for (const Sink& sink : sinks_of(spec)) add(sink.node, false);
  std::vector<Stretches> choices(1);
  for (const Stretches& ways : by_end) choices.resize(std::max(choices.size(), ways.size()));
  for (std::size_t rank = 0; rank < choices.size(); ++rank) {
    for (const Stretches& ways : by_end) choices[rank].push_back(ways[rank % ways.size()]);
  }
  return choices;
}

}  // namespace hollowmere::planner
