#pragma once

// A plant of a few servers, a camera and a PLC on one passive switch.

#include "simulation/script.h"

namespace hollowmere::simulation::small {

inline constexpr NodeIndex kSwitch = 0, kCamera = 1, kPlc = 2;
constexpr NodeIndex server(std::uint32_t number) { return 3 + number; }
constexpr LinkIndex cable_of(NodeIndex node) { return node - 1; }

// The camera and the PLC run no agent.
inline auto one_switch(std::uint32_t servers, const std::vector<NodeIndex>& hosts) {
  return [=](Layout& layout) {
    Link cable = layout.links.back();
    layout.nodes = {{.id = "sw", .kind = NodeKind::network_switch, .passive = true, .buffer_bytes = 2'000'000}};
    for (const char* id : {"cam", "plc"}) layout.nodes.emplace_back(Node{id, NodeKind::device}).hosts = hosts;
    for (std::uint32_t number = 0; number < servers; ++number)
      layout.nodes.push_back({.id = fmt::format("edge{}", number), .kind = NodeKind::edge, .lanes = 1});
    layout.links.clear();
    for (NodeIndex node = kCamera; node < layout.nodes.size(); ++node) {
      std::tie(cable.id, cable.a, cable.b) = std::tuple("to-" + layout.nodes[node].id, kSwitch, node);
      layout.links.push_back(cable);
    }
  };
}

inline Spec line_on(const Script& plant, std::vector<NodeIndex> servers, bool is_attached = false) {
  Spec spec = plant.line("c", "m");
  std::tie(spec.source, spec.sink, spec.attached) = std::tuple(kCamera, kPlc, is_attached);
  spec.stages[0].on = std::move(servers);
  return spec;
}

}  // namespace hollowmere::simulation::small
