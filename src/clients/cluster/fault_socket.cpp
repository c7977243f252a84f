#include "cluster/fault_socket.h"

#include <absl/container/flat_hash_set.h>
#include <boost/json/serialize.hpp>
#include <thread>

#include "client/interrupt.h"
#include "cluster/process.h"
#include "net/command_socket.h"

namespace hollowmere::cluster {
namespace {

constexpr Micros kPatience = 20 * kSecond;
constexpr std::size_t kNamesInLine = 1'000;  // a line's length is limited

void restore(const Process& agent, const char* kind, std::span<const std::string> names, bool if_crossed) {
  while (!names.empty()) {
    const auto some = names.first(std::min(names.size(), kNamesInLine));
    const boost::json::object command{
        {"op", "restore"}, {kind, boost::json::array(some.begin(), some.end())}, {"if_crossed", if_crossed}};
    tell(agent, boost::json::serialize(command));
    names = names.subspan(some.size());
  }
}

}  // namespace

void tell(const Process& process, const std::string& line) {
  for (const Micros end = monotonic_now() + kPatience;; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    client::throw_if_interrupted();
    try {
      net::send_command(process.fault_socket, line);
      return;
    } catch (const std::runtime_error&) {
      if (!is_running(process)) throw std::runtime_error(obituary(process));
      if (monotonic_now() > end) throw;
    }
  }
}

void end_cuts(std::span<const Process> controllers, std::span<const Process> agents) {
  for (const Process& controller : controllers) tell(controller, "restore");
  for (const Process& agent : agents) tell(agent, R"({"op": "restore"})");
}

void restore_parts(const Process& agent, const Plant& plant) {
  absl::flat_hash_set<NodeIndex> hosts;
  for (const std::string& id : agent.nodes) {
    if (const auto node = plant.find_node(id)) hosts.insert(*node);
  }
  const auto is_here = [&](NodeIndex node) { return hosts.contains(plant.home(node)); };
  std::vector<std::string> nodes;
  std::vector<std::string> links;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (is_here(node) || plant.is_passive(node) || plant.is_hosted(node)) nodes.push_back(plant.nodes()[node].id);
  }
  for (LinkIndex index = 0; index < plant.links().size(); ++index) {
    const Link& link = plant.links()[index];
    if (is_here(link.a) || is_here(link.b) || plant.is_paced(link_resource(index, false))) links.push_back(link.id);
  }
  restore(agent, "links", links, plant.has_segments());
  restore(agent, "nodes", nodes, plant.has_segments());
}

}  // namespace hollowmere::cluster
