#include "cluster/grouping.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/machine.h"
#include "model/hosted.h"

namespace hollowmere::cluster {
namespace {

// Finishes a zone and its leaves before crossing the backbone.
std::vector<NodeIndex> depth_first(const Plant& plant) {
  std::vector<NodeIndex> hosts;
  std::vector<bool> seen(plant.nodes().size());
  std::vector<NodeIndex> stack;
  for (std::size_t node = plant.nodes().size(); node-- > 0;) stack.emplace_back(node);
  while (!stack.empty()) {
    const NodeIndex node = stack.back();
    stack.pop_back();
    if (seen[node] || plant.nodes()[node].removed || plant.home(node) != node) continue;
    seen[node] = true;
    hosts.push_back(node);
    if (plant.nodes()[node].kind != NodeKind::network_switch) continue;
    const auto first_new = static_cast<std::ptrdiff_t>(stack.size());
    for (const Plant::Port& port : plant.ports(node)) stack.push_back(port.to);
    std::ranges::sort(stack.begin() + first_new, stack.end(), std::greater(), [&](NodeIndex next) {
      return std::tuple(plant.nodes()[next].zone != plant.nodes()[node].zone, plant.ports(next).size(), next);
    });
  }
  return hosts;
}

// On passive switches, an edge node exchanges keep-alives with each device that it serves. So all edge nodes together
// have as much to do as all devices, and each stretch of the list gets its share of both.
void mix_in_devices(const Plant& plant, std::vector<NodeIndex>& hosts) {
  const auto is_device = [&](NodeIndex node) { return plant.nodes()[node].kind == NodeKind::device; };
  std::vector<NodeIndex> devices;
  std::vector<NodeIndex> others;
  for (const NodeIndex node : std::exchange(hosts, {})) (is_device(node) ? devices : others).push_back(node);
  std::size_t next = 0;
  for (std::size_t other = 0; other < others.size(); ++other) {
    for (; next < other * devices.size() / others.size(); ++next) hosts.push_back(devices[next]);
    hosts.push_back(others[other]);
  }
  for (; next < devices.size(); ++next) hosts.push_back(devices[next]);
}

}  // namespace

// An agent's cost goes with the number of other agents that it has links to. So an edge node's switches stay together,
// and the other switches go with the first of them that they touch, which also spreads a backbone over many agents.
std::vector<std::string> hosts_of(const Plant& plant) {
  std::vector<NodeIndex> hosts;
  std::vector<bool> placed(plant.nodes().size());
  const auto place = [&](NodeIndex node) {
    if (!placed[node] && has_own_agent(plant, node)) hosts.push_back(node);
    placed[node] = true;
  };
  const auto place_around = [&](NodeIndex node, NodeKind kind) {
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.nodes()[port.to].kind == kind) place(port.to);
    }
  };
  const std::vector<NodeIndex> order = depth_first(plant);
  for (const NodeIndex node : order) {
    if (placed[node] || plant.nodes()[node].kind != NodeKind::edge) continue;
    place_around(node, NodeKind::network_switch);
    for (const NodeKind kind : {NodeKind::network_switch, NodeKind::edge}) {
      for (const Plant::Port& uplink : plant.ports(node)) place_around(uplink.to, kind);
    }
  }
  std::ranges::for_each(order, place);
  if (plant.has_segments()) mix_in_devices(plant, hosts);
  std::vector<std::string> ids;
  ids.reserve(hosts.size());
  for (const NodeIndex node : hosts) ids.push_back(plant.nodes()[node].id);
  return ids;
}

std::vector<std::vector<std::string>> share_out(const Plant* plant, const std::vector<std::string>& hosts,
                                                std::size_t count) {
  const auto links_of = [plant](const std::string& id) {
    const std::optional<NodeIndex> node = plant != nullptr ? plant->find_node(id) : std::nullopt;
    return node ? plant->ports(*node).size() : 0;
  };
  std::size_t links = 0;
  for (const std::string& id : hosts) links += links_of(id);
  const auto is_hub = [&](const std::string& id) { return count < hosts.size() && links_of(id) * count > links; };
  std::vector<std::string> others = hosts;
  const std::size_t hubs = std::erase_if(others, is_hub);
  std::vector<std::vector<std::string>> groups(std::min(count - hubs, others.size()));
  for (std::size_t i = 0; i < others.size(); ++i) groups[i * groups.size() / others.size()].push_back(others[i]);
  for (const std::string& id : hosts | std::views::filter(is_hub)) groups.push_back({id});
  return groups;
}

std::size_t agents_for(std::size_t hosts) {
  constexpr double kTinyPlant = 16;
  constexpr double kControllerCores = 4;
  constexpr double kSingleNodesPerCore = 45;
  constexpr double kGroupsPerCore = 20;  // each has several nodes' frames to carry
  constexpr double kBytesPerAgent = 16 << 20;
  constexpr double kTasksPerAgent = 4;
  const auto cores = static_cast<double>(usable_cores());
  const double room = std::min(usable_bytes() / kBytesPerAgent, usable_tasks() / kTasksPerAgent);
  const auto most = [&](double per_core, double least) {
    return static_cast<std::size_t>(std::clamp(room, 1.0, std::max(least, per_core * (cores - kControllerCores))));
  };
  return hosts <= most(kSingleNodesPerCore, kTinyPlant) ? hosts : std::min(hosts, most(kGroupsPerCore, cores));
}

}  // namespace hollowmere::cluster
