#include "replay/fault_injector.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <boost/json/serialize.hpp>
#include <csignal>

#include "base/error.h"
#include "client/calls.h"
#include "cluster/fault_socket.h"
#include "cluster/process.h"
#include "format/text.h"
#include "model/hosted.h"

namespace hollowmere::lab {
namespace {

constexpr Micros kPatience = 20 * kSecond;

}  // namespace

std::string describe_fault(const Event& event, const Plant& plant) {
  std::vector<std::string> targets;
  if (event.nodes.size() == 1) targets.push_back(plant.nodes()[event.nodes.front()].id);
  if (event.nodes.size() > 1) targets.push_back(fmt::format("{} nodes", event.nodes.size()));
  if (event.links.size() == 1) targets.push_back("link " + plant.links()[event.links.front()].id);
  if (event.links.size() > 1) targets.push_back(fmt::format("{} links", event.links.size()));
  for (const std::string& name : event.controllers) {
    const bool role = name == "leader" || name == "follower";
    targets.push_back(name == "all" ? "all controllers" : (role ? "the " : "controller ") + name);
  }
  const char* verb = event.kill ? "kill" : "pause";
  if (event.op == Event::Op::restore) verb = "restore";
  if (event.op == Event::Op::cut) verb = "cut off";
  if (event.op == Event::Op::skew) verb = "skew";
  return fmt::format("{} {}", verb, fmt::join(targets, " and "));
}

FaultInjector::FaultInjector(cluster::Manifest manifest, PlantPtr plant)
    : manifest_(std::move(manifest)), plant_(std::move(plant)), agents_(manifest_.agents.size()) {
  cluster::find_again(manifest_.controllers);
  cluster::find_again(manifest_.agents);
  for (std::size_t i = 0; i < agents_.size(); ++i) {
    for (const std::string& id : manifest_.agents[i].nodes) {
      if (const auto node = plant_->find_node(id)) agent_of_[*node] = i;
    }
  }
}

void FaultInjector::check(const Event& event) const {
  static_cast<void>(by_agent(event));
  for (const std::string& name : event.controllers) {
    std::size_t index = 0;
    const std::size_t least = absl::SimpleAtoi(name, &index) ? index + 1 : name == "follower" ? 2 : 1;
    if (manifest_.controllers.size() >= least) continue;
    throw InputError(fmt::format("the event at {} ms names the controller {}, but there are only {}", event.at_ms,
                                 format::quote(name), manifest_.controllers.size()));
  }
}

std::map<std::size_t, FaultInjector::Named> FaultInjector::by_agent(const Event& event) const {
  const auto agent = [&](NodeIndex node) {
    const auto found = agent_of_.find(plant_->home(node));
    if (found != agent_of_.end()) return found->second;
    throw InputError(fmt::format("no agent hosts {}: run `up` again", format::quote(plant_->nodes()[node].id)));
  };
  std::map<std::size_t, Named> named;
  // A passive switch is in no process. Its faults, and those of its links, act in every agent whose ways cross it.
  for (const NodeIndex node : event.nodes) {
    const bool has_agent = !plant_->is_passive(node) && !plant_->is_hosted(node);
    if ((event.op == Event::Op::cut && !has_agent) || (event.op == Event::Op::skew && plant_->is_passive(node))) {
      throw InputError(fmt::format("the event at {} ms cannot {}, which runs no agent", event.at_ms,
                                   describe_fault({.op = event.op, .nodes = {node}}, *plant_)));
    }
    if (plant_->is_passive(node)) {
      for (std::size_t each = 0; each < agents_.size(); ++each) named[each].nodes.push_back(node);
    } else {
      for (const NodeIndex host : possible_hosts(*plant_, node)) named[agent(host)].nodes.push_back(node);
    }
  }
  for (const LinkIndex link : event.links) {
    if (plant_->is_paced(link_resource(link, false))) {
      for (std::size_t each = 0; each < agents_.size(); ++each) named[each].links.push_back(link);
      continue;
    }
    for (const std::size_t end : std::set{agent(plant_->links()[link].a), agent(plant_->links()[link].b)}) {
      named[end].links.push_back(link);
    }
  }
  return named;
}

bool FaultInjector::wholly_silent(std::size_t agent) const {
  return std::ranges::all_of(manifest_.agents[agent].nodes, [&](const std::string& id) {
    const auto node = plant_->find_node(id);
    return !node || agents_[agent].silent_nodes.contains(*node);
  });
}

// A controller that was cut off may still take itself for the leader, so those without a fault are asked.
std::size_t FaultInjector::find_leader() {
  client::Settings settings = manifest_.client_settings();
  for (std::size_t i = settings.endpoints.size(); i-- > 0;) {
    if (faulty_controllers_.contains(i) && settings.endpoints.size() > 1) {
      settings.endpoints.erase(settings.endpoints.begin() + static_cast<std::ptrdiff_t>(i));
    }
  }
  client::Client client(settings);
  for (const Micros end = monotonic_now() + kPatience; monotonic_now() < end;) {
    const boost::json::value view = client::get(client, "/v1/cluster");
    const auto leader = static_cast<std::size_t>(client::integer_of(view, "leader"));
    if (!client::field_of(view, "leader").is_null() && !faulty_controllers_.contains(leader)) return leader;
    client.loop().run_for(10 * kMillisecond);
  }
  throw std::runtime_error("the scenario names the leader or a follower, but no controller leads");
}

std::vector<std::size_t> FaultInjector::resolve(const Event& event) {
  const bool restores = event.op == Event::Op::restore;
  const bool by_role = std::ranges::any_of(
      event.controllers, [](const std::string& name) { return name == "leader" || name == "follower"; });
  const std::size_t leader = by_role && !restores ? find_leader() : 0;
  std::vector<std::size_t> chosen;
  for (const std::string& name : event.controllers) {
    for (std::size_t i = 0; i < manifest_.controllers.size(); ++i) {
      const auto faulty = faulty_controllers_.find(i);
      const bool working = faulty == faulty_controllers_.end();
      const bool has_role =
          restores ? !working && faulty->second == name : working && name == (i == leader ? "leader" : "follower");
      if (!has_role && name != "all" && name != std::to_string(i)) continue;
      chosen.push_back(i);
      if (restores) {
        faulty_controllers_.erase(i);
      } else {
        faulty_controllers_[i] = name;
        if (name == "follower") break;
      }
    }
  }
  return chosen;
}

void FaultInjector::note(const Event& event, std::size_t agent, const Named& named) {
  AgentFaults& faults = agents_[agent];
  for (const NodeIndex node : named.nodes) {
    if (event.op == Event::Op::fail) faults.silent_nodes.insert(node);
    if (event.op == Event::Op::skew) faults.skews[node] = event.offset_us;
    if (event.op == Event::Op::cut) faults.cut = true;
    if (event.op != Event::Op::restore) continue;
    faults.silent_nodes.erase(node);
    faults.skews.erase(node);
    if (!plant_->is_passive(node) && !plant_->is_hosted(node)) faults.cut = false;
    faults.to_restore.nodes.push_back(node);
  }
  for (const LinkIndex link : named.links) {
    if (event.op == Event::Op::fail) faults.silent_links.insert(link);
    if (event.op != Event::Op::restore) continue;
    faults.silent_links.erase(link);
    faults.to_restore.links.push_back(link);
  }
}

void FaultInjector::halt(const cluster::Process& process, bool kill) {
  if (kill && cluster::is_running(process)) killed_[process.log] = cluster::Instance::of(process.pid);
  cluster::send_signal(process, kill ? SIGKILL : SIGSTOP);
}

void FaultInjector::revive(cluster::Process& process) {
  // One that was killed a moment ago may still hold its ports.
  if (const auto dying = killed_.extract(process.log)) cluster::end_all({dying.mapped()}, SIGKILL);
  cluster::find_again({&process, 1});
  if (cluster::is_running(process)) return cluster::send_signal(process, SIGCONT);
  cluster::start(process);
  restarted_.insert(&process);
}

void FaultInjector::signal_controller(const Event& event, std::size_t index) {
  cluster::Process& process = manifest_.controllers[index];
  if (event.op == Event::Op::restore) revive(process);
  if (event.op == Event::Op::fail) halt(process, event.kill);
}

void FaultInjector::signal_agent(const Event& event, std::size_t agent) {
  cluster::Process& process = manifest_.agents[agent];
  agents_[agent].halted = wholly_silent(agent);
  if (event.op == Event::Op::fail && agents_[agent].halted) halt(process, event.kill);
  if (event.op == Event::Op::restore && !agents_[agent].halted) revive(process);
}

void FaultInjector::instruct(std::size_t agent, const char* op, const Named& named, Micros offset_us) const {
  boost::json::array nodes;
  boost::json::array links;
  for (const NodeIndex node : named.nodes) nodes.emplace_back(plant_->nodes()[node].id);
  for (const LinkIndex link : named.links) links.emplace_back(plant_->links()[link].id);
  boost::json::object command{{"op", op}, {"nodes", nodes}, {"links", links}};
  if (plant_->has_segments()) command["if_crossed"] = true;
  if (std::string_view(op) == "skew") command["offset_us"] = offset_us;
  cluster::tell(manifest_.agents[agent], boost::json::serialize(command));
}

void FaultInjector::instruct_in_full(std::size_t agent) const {
  const AgentFaults& faults = agents_[agent];
  const Named silent{{faults.silent_nodes.begin(), faults.silent_nodes.end()},
                     {faults.silent_links.begin(), faults.silent_links.end()}};
  if (!silent.nodes.empty() || !silent.links.empty()) instruct(agent, "silence", silent);
  for (const auto& [node, offset_us] : faults.skews) instruct(agent, "skew", {{node}}, offset_us);
  if (faults.cut) instruct(agent, "cut", {});
}

FaultInjector::Done FaultInjector::apply(const Event& event) {
  const std::map<std::size_t, Named> agents = by_agent(event);
  const std::vector<std::size_t> controllers = resolve(event);
  const bool restores = event.op == Event::Op::restore;
  for (const auto& [agent, named] : agents) note(event, agent, named);
  restarted_.clear();

  // Signals go first, since they are the quickest way to make the faults of one event fall together.
  const Micros at = monotonic_now();
  for (const std::size_t index : controllers) signal_controller(event, index);
  for (const auto& [agent, named] : agents) signal_agent(event, agent);
  if (!restarted_.empty()) manifest_.save();
  for (const auto& [agent, named] : agents) {
    if (agents_[agent].halted) continue;
    const Named restored = std::exchange(agents_[agent].to_restore, {});
    if (restores && !restarted_.contains(&manifest_.agents[agent])) instruct(agent, "restore", restored);
    instruct_in_full(agent);
  }
  for (const std::size_t index : controllers) {
    const cluster::Process& process = manifest_.controllers[index];
    if (event.op == Event::Op::cut) cluster::tell(process, "cut");
    if (restores && !restarted_.contains(&process)) cluster::tell(process, "restore");
  }
  return {at, controllers};
}

}  // namespace hollowmere::lab
