#pragma once

// Plants of passive switches, for the tests of probes and of the verdicts that rest on them.

#include <fmt/core.h>
#include <random>
#include <set>

#include "model/probes.h"

namespace hollowmere::health {

struct Cabling {
  Layout layout{.timing = {10'000, 125, 10'000}};

  NodeIndex add_switch(const std::string& zone = "") {
    layout.nodes.push_back({.id = fmt::format("sw{}", layout.nodes.size()),
                            .kind = NodeKind::network_switch,
                            .zone = zone,
                            .passive = true,
                            .buffer_bytes = 1 << 20});
    return layout.nodes.size() - 1;
  }
  LinkIndex join(NodeIndex a, NodeIndex b) {
    layout.links.push_back({fmt::format("l{}:{}-{}", layout.links.size(), a, b), a, b, 1'000, 1, 15'625});
    return layout.links.size() - 1;
  }
  NodeIndex add_host(NodeIndex on, NodeKind kind = NodeKind::edge, const std::string& zone = "") {
    layout.nodes.push_back({.id = fmt::format("host{}", layout.nodes.size()),
                            .kind = kind,
                            .zone = zone,
                            .lanes = kind == NodeKind::edge ? 1 : 0});
    join(on, layout.nodes.size() - 1);
    return layout.nodes.size() - 1;
  }
  NodeIndex add_hosted(NodeIndex on, std::vector<NodeIndex> hosts) {
    const NodeIndex device = add_host(on, NodeKind::device);
    layout.nodes[device].hosts = std::move(hosts);
    return device;
  }
};

// A tree of switches with a few more trunks. Some switches have no host, and some hosts have two cables.
inline PlantPtr random_passive_plant(std::uint32_t seed) {
  std::mt19937 draw(seed);
  Cabling plant;
  const std::uint32_t switches = 2 + draw() % 6;
  for (std::uint32_t index = 0; index < switches; ++index) {
    if (plant.add_switch() > 0) plant.join(index, draw() % index);
  }
  for (std::uint32_t more = draw() % 4; more > 0; --more) {
    const std::uint32_t one = draw() % switches;
    plant.join(one, (one + 1 + draw() % (switches - 1)) % switches);
  }
  for (std::uint32_t hosts = 2 + draw() % 8; hosts > 0; --hosts) {
    const std::uint32_t on = draw() % switches;
    const NodeIndex host = plant.add_host(on, draw() % 2 == 0 ? NodeKind::edge : NodeKind::device);
    if (draw() % 5 == 0) plant.join((on + 1 + draw() % (switches - 1)) % switches, host);
  }
  return std::make_shared<const Plant>(std::move(plant.layout));
}

// Buildings on two rings of fibre. Each has two doors, 50 servers in four racks, and 700 devices on 94 more switches.
inline PlantPtr passive_campus(std::size_t buildings) {
  Cabling plant;
  std::vector<std::array<NodeIndex, 2>> doors(buildings);
  const auto zone_of = [](std::size_t building) { return fmt::format("block{}", building); };
  for (std::size_t building = 0; building < buildings; ++building)
    doors[building] = {plant.add_switch(zone_of(building)), plant.add_switch(zone_of(building))};
  for (std::size_t building = 0; building < buildings; ++building) {
    const std::string zone = zone_of(building);
    for (const std::size_t side : {0, 1})
      plant.join(doors[building].at(side), doors[(building + 1) % buildings].at(side));
    std::vector<NodeIndex> switches;
    for (int index = 0; index < 98; ++index) {
      const NodeIndex added = plant.add_switch(zone);
      const bool is_root = index < 4 || index % 4 == 0;
      if (is_root) plant.join(doors[building][0], added);
      plant.join(is_root ? doors[building][1] : switches.back(), added);
      switches.push_back(added);
    }
    for (int server = 0; server < 50; ++server) plant.add_host(switches[server % 4], NodeKind::edge, zone);
    for (int device = 0; device < 700; ++device) plant.add_host(switches[4 + device % 94], NodeKind::device, zone);
  }
  return std::make_shared<const Plant>(std::move(plant.layout));
}

inline bool runs_agent(const Plant& plant, NodeIndex node) { return !plant.is_passive(node) && !plant.is_hosted(node); }

// With its two ends.
inline std::set<PartIndex> all_parts_of(const Plant& plant, const Way& way) {
  const std::vector<PartIndex> between = parts_between_ends(plant, links_of(plant, way));
  std::set<PartIndex> parts(between.begin(), between.end());
  parts.insert({node_part(plant.from(way.first)), node_part(plant.to(way.last))});
  return parts;
}

inline std::vector<Way> all_ways_between_agents(const Plant& plant) {
  std::vector<Way> ways;
  for (NodeIndex one = 0; one < plant.nodes().size(); ++one) {
    for (NodeIndex other = 0; other < one; ++other) {
      if (runs_agent(plant, one) && runs_agent(plant, other))
        std::ranges::transform(ways_between(plant, one, other), std::back_inserter(ways), undirected);
    }
  }
  return ways;
}

}  // namespace hollowmere::health
