// The breakdowns of parts that run no agent: passive switches, hosted devices, and their links.

#include "model/hosted.h"
#include "model/probes.h"
#include "model/ways.h"
#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

using agent::Fault;

// A passive switch can only fall silent, so the other kinds go to a device or a server on it that has an agent.
NodeIndex Breakdowns::victim_near(NodeIndex node, Kind kind) {
  if (!plant_->is_passive(node) || (kind <= Kind::silence_node && world_.percent(60))) return node;
  std::vector<NodeIndex> neighbours;
  for (const Plant::Port& port : plant_->ports(node)) {
    if (has_own_agent(*plant_, port.to) || (kind == Kind::silence_node && plant_->is_hosted(port.to)))
      neighbours.push_back(port.to);
  }
  return world_.any_of(neighbours);
}

Breakdowns::Breakdown* Breakdowns::break_network(Kind kind, PartIndex part, const Agents::Impairment& impairment) {
  const std::uint32_t index = index_of_part(part);
  NodeIndex node = index;
  NodeIndex other = index;
  if (is_link_part(part)) {
    std::tie(node, other) = std::tie(plant_->links()[index].a, plant_->links()[index].b);
    if (plant_->is_hosted(other) || has_own_agent(*plant_, node)) std::swap(node, other);
  }
  Agents::Host& place = agents_.stand_in_for(node);
  if (is_broken(place)) return nullptr;
  Fault fault{.kind = kind <= Kind::silence_link ? Fault::Kind::silence : Fault::Kind::impair,
              .loss = impairment.loss,
              .delay_us = impairment.delay_us,
              .if_crossed = true};
  (is_link_part(part) ? fault.links : fault.nodes).push_back(plant_->part_id(part));
  if (kind == Kind::one_way) fault.only_from = world_.percent(50) ? node : other;
  for (Agents::Host& host : agents_.hosts()) agents_.tell_of_network(host, fault);
  world_.count(plant_->is_hosted(node) ? "fault: a hosted device or its cable"
               : is_link_part(part)    ? "fault: a link of a segment"
                                       : "fault: a passive switch");
  return &begin({kind, &place, fault, {part}});
}

bool Breakdowns::has_way(const Agents::Host& one, const Agents::Host& other) const {
  for (NodeIndex a = 0; plant_->has_segments() && a < plant_->nodes().size(); ++a) {
    for (NodeIndex b = 0; is_in(a, one) && b < plant_->nodes().size(); ++b) {
      if (is_in(b, other) && !ways_between(*plant_, a, b).empty()) return true;
    }
  }
  return false;
}

bool Breakdowns::stops(const Breakdown& breakdown, const Holding& holding) const {
  const auto has_other_clock = [&](PartIndex part) {
    const NodeIndex node = index_of_part(part);
    return !is_link_part(part) && node != breakdown.host->node && !plant_->is_passive(node) && !plant_->is_hosted(node);
  };
  return harms(breakdown, holding) &&
         (breakdown.kind != Kind::skew || any_part(*plant_, *holding.grant, has_other_clock));
}

// Nothing shows that a part works once every probe over it has lost an end, or crosses something that is broken.
bool Breakdowns::hides(PartIndex part) const {
  const auto is_harmed = [&](PartIndex one) {
    return std::ranges::any_of(present_, [&](const Breakdown* each) {
      const bool is_its_agent = node_part(each->host->node) == one && has_own_agent(*plant_, each->host->node);
      return !each->program && (is_its_agent || std::ranges::count(each->parts, one) > 0);
    });
  };
  bool has_probe = false;
  for (const Way& probe : probes_of(*plant_).all()) {
    std::vector<PartIndex> parts = parts_between_ends(*plant_, links_of(*plant_, probe));
    parts.insert(parts.end(), {node_part(plant_->from(probe.first)), node_part(plant_->to(probe.last))});
    if (std::ranges::count(parts, part) == 0) continue;
    if (std::ranges::none_of(parts, is_harmed)) return false;
    has_probe = true;
  }
  return has_probe;
}

}  // namespace hollowmere::simulation
