#include "feed/ways_view.h"

#include <xxhash.h>
#include <algorithm>
#include <iterator>
#include <set>

#include "base/codec.h"
#include "base/sorted.h"
#include "model/passive.h"
#include "model/probes.h"
#include "model/segment.h"

namespace hollowmere::feed {

protocol::WayView view_of_way(const Plant& plant, std::vector<ResourceIndex> links) {
  if (opposite(links.back()) < links.front()) {
    std::ranges::reverse(links);
    for (ResourceIndex& link : links) link = opposite(link);
  }
  protocol::WayView view{.way = way_of(plant, links).value_or(Way{links.front(), links.back()}),
                         .a = plant.from(links.front()),
                         .b = plant.to(links.back())};
  view.a_ip = address_on(plant, index_of_resource(links.front()), view.way.tree).value_or(0);
  view.b_ip = address_on(plant, index_of_resource(links.back()), view.way.tree).value_or(0);
  Micros delay_us = 0;
  for (const ResourceIndex link : links) {
    if (!view.parts.empty()) view.parts.push_back(node_part(plant.from(link)));
    view.parts.push_back(part_of(link));
    delay_us += longest_crossing_us(plant, link);
  }
  view.delay_us = static_cast<std::int32_t>(std::min<Micros>(delay_us, INT32_MAX));
  for (const PartIndex part : view.parts) view.ids.push_back(plant.part_id(part));
  for (const NodeIndex end : {view.a, view.b}) {
    if (plant.is_hosted(end)) view.device = end;
  }
  const std::string path = encode(view.parts) + encode(view.a) + encode(view.b);
  view.name = XXH3_64bits(path.data(), path.size()) | protocol::kWayBit;
  return view;
}

std::vector<protocol::WayView> ways_of(const Plant& plant, const Grant& grant) {
  std::vector<protocol::WayView> ways;
  if (!plant.has_segments()) return ways;
  for (const Segment& segment : segments_of(grant.hops)) {
    std::vector<ResourceIndex> links;
    for (const Hop& hop : segment.hops) links.push_back(hop.resource);
    ways.push_back(view_of_way(plant, std::move(links)));
  }
  return ways;
}

std::vector<protocol::WayView> probes_at(const Plant& plant, std::span<const NodeIndex> nodes) {
  if (!plant.has_segments()) return {};
  std::vector<Way> probes;
  for (const NodeIndex node : nodes) {
    std::ranges::copy(probes_of(plant).at(node), std::back_inserter(probes));
    std::ranges::copy(probes_of(plant).stretches_at(node), std::back_inserter(probes));
  }
  sort_and_drop_repeats(probes);
  std::vector<protocol::WayView> views;
  views.reserve(probes.size());
  for (const Way& probe : probes) views.push_back(view_of_way(plant, links_of(plant, probe)));
  return views;
}

std::vector<protocol::HostRoute> host_routes_at(const Plant& plant, std::span<const NodeIndex> nodes) {
  if (!plant.has_segments()) return {};
  const auto is_here = [&](NodeIndex node) { return std::ranges::binary_search(nodes, node); };
  std::set<std::pair<NodeIndex, NodeIndex>> pairs;
  for (const NodeIndex own : nodes) {
    for (const NodeIndex device : probes_of(plant).devices_of(own)) {
      for (const NodeIndex far : plant.nodes()[device].hosts) {
        if (!is_here(far)) pairs.emplace(own, far);
      }
    }
  }
  std::vector<protocol::HostRoute> routes;
  for (const auto& [own, far] : pairs) {
    routes.push_back({own, far});
    // A further way is worth its datagrams only if it avoids a part that all earlier ones pass.
    std::optional<std::vector<PartIndex>> shared;
    for (const Way& way : ways_between(plant, own, far)) {
      const protocol::WayView view = view_of_way(plant, links_of(plant, way));
      const auto is_avoided = [&](PartIndex part) { return std::ranges::count(view.parts, part) == 0; };
      if (view.a_ip == 0 || view.b_ip == 0 || (shared && std::erase_if(*shared, is_avoided) == 0)) continue;
      if (!shared) shared = view.parts;
      routes.push_back({own, far, own == view.a ? view.a_ip : view.b_ip, own == view.a ? view.b_ip : view.a_ip});
    }
  }
  return routes;
}

}  // namespace hollowmere::feed
