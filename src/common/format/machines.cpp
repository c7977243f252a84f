#include "format/machines.h"

#include <cmath>
#include <map>

#include "format/put.h"

namespace hollowmere::format {

void write_machine(std::string& out, const Machine& machine) {
  put(out, R"({"cores":)", machine.millicores / 1e3);
  for (const auto [name, cost] : kMachineCosts) put(out.append(",\"").append(name), "\":", machine.*cost);
  out += '}';
}

void write_machines(std::string& out, const Machines& machines, const Plant& plant) {
  std::map<NodeIndex, std::vector<NodeIndex>> by_agent;
  for (const Machines::Entry& entry : machines.entries) {
    if (plant.has_part(node_part(entry.node))) by_agent[entry.agent].push_back(entry.node);
  }
  write_list(out, by_agent, [&](const auto& agent) {
    write_list(out += R"({"nodes":)", agent.second, [&](NodeIndex node) { write_string(out, plant.nodes()[node].id); });
    write_machine(out += R"(,"machine":)", machines.of(agent.second.front()));
    out += '}';
  });
}

Machines read_machines(const Field& list, const Plant& plant) {
  Machines machines;
  for (const Field item : list.items()) {
    const Fields agent(item);
    const Field names = agent.get("nodes");
    std::vector<NodeIndex> nodes;
    for (const Field name : names.items()) {
      if (const std::optional<NodeIndex> node = plant.find_node(name.text())) nodes.push_back(*node);
    }
    const Fields figures(agent.get("machine"));
    const double cores = figures.get("cores").number(1e-3, kMostMillicores / 1e3);
    Machine machine{.millicores = static_cast<std::int32_t>(std::lround(1e3 * cores))};
    for (const auto [name, cost] : kMachineCosts)
      machine.*cost = figures.get(name).integer<std::int32_t>(0, kMostMachineCost);
    machines.hear(nodes, machine);
  }
  return machines;
}

}  // namespace hollowmere::format
