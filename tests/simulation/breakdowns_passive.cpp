// The breakdowns of parts that run no agent: passive switches, hosted devices, and their links.

#include "model/hosted.h"
#include "model/probes.h"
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

// No keep-alive passes a hosted device or its cable, so the two seconds say nothing of their failure.
Breakdowns::Breakdown* Breakdowns::break_network(Kind kind, PartIndex part, const Agents::Impairment& impairment) {
  const std::uint32_t index = index_of_part(part);
  NodeIndex node = index;
  NodeIndex other = index;
  if (is_link_part(part)) {
    std::tie(node, other) = std::tie(plant_->links()[index].a, plant_->links()[index].b);
    if (!plant_->is_passive(node)) std::swap(node, other);
  }
  Agents::Host& place = agents_.host_of(node);
  if (is_broken(place)) return nullptr;
  Fault fault{.kind = kind <= Kind::silence_link ? Fault::Kind::silence : Fault::Kind::impair,
              .loss = impairment.loss,
              .delay_us = impairment.delay_us,
              .if_crossed = true};
  (is_link_part(part) ? fault.links : fault.nodes).push_back(plant_->part_id(part));
  // An impairment acts where a datagram leaves, so it is one-way if only the agents on one side have it.
  const bool is_outward = kind == Kind::one_way && world_.percent(50);
  for (Agents::Host& host : agents_.hosts()) {
    const bool is_beyond =
        plant_->is_passive(other) ? host.node / kNodesInCell == other / kNodesInCell : host.node == other;
    if (kind != Kind::one_way || is_beyond == is_outward) agents_.tell_of_network(host, fault);
  }
  world_.count(is_link_part(part) ? "fault: a link of a segment" : "fault: a node without an agent");
  const bool has_witness = !plant_->is_hosted(node) && !plant_->is_hosted(other);
  return &begin({has_witness ? kind : Kind::bad_link, &place, fault, {part}});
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
