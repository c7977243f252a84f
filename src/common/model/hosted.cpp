#include "model/hosted.h"

#include <fmt/core.h>
#include <algorithm>

#include "model/segment.h"
#include "model/timers.h"

namespace hollowmere {

bool has_own_agent(const Plant& plant, NodeIndex node) {
  return plant.has_part(node_part(node)) && !plant.is_passive(node) && !plant.is_hosted(node) &&
         plant.home(node) == node;
}

std::optional<std::string> why_it_runs_no_agent(const Plant& plant, NodeIndex node) {
  const Node& named = plant.nodes()[node];
  if (plant.is_passive(node)) return fmt::format("{} is a passive switch, so it runs no agent", named.id);
  if (!plant.is_hosted(node)) return std::nullopt;
  return fmt::format("{} is a hosted device, so it runs no agent; its programs attach to that of a host, such as {}",
                     named.id, plant.nodes()[named.hosts.front()].id);
}

NodeIndex source_host(const Plant& plant, const Grant& grant, NodeIndex source) {
  if (!plant.is_hosted(source)) return source;
  for (const Segment& segment : segments_of(grant.hops)) {
    if (segment.sender(plant) == source) return segment.receiver(plant);
  }
  return source;
}

NodeIndex sink_host(const Plant& plant, const Grant& grant, NodeIndex sink) {
  if (!plant.is_hosted(sink)) return sink;
  for (const Segment& segment : segments_of(grant.hops)) {
    if (segment.receiver(plant) == sink) return segment.sender(plant);
  }
  return sink;
}

NodeIndex host_of_end(const Plant& plant, const Grant& grant, NodeIndex device, ProgramRole end) {
  return end == ProgramRole::source ? source_host(plant, grant, device) : sink_host(plant, grant, device);
}

NodeIndex sink_host(const Duty& duty) {
  const auto found = std::ranges::find(duty.hosts, duty.sink, &SinkHost::sink);
  return found == duty.hosts.end() ? duty.sink : found->host;
}

Micros begin_after(const Timing& timing, Micros after_us) {
  return after_us + timing.clock_error_us + micros(timers::kTickSlack);
}

absl::InlinedVector<NodeIndex, 2> possible_hosts(const Plant& plant, NodeIndex device) {
  if (!plant.is_hosted(device)) return {device};
  const std::vector<NodeIndex>& hosts = plant.nodes()[device].hosts;
  return {hosts.begin(), hosts.end()};
}

bool may_run_on(const Plant& plant, NodeIndex device, NodeIndex node) {
  return std::ranges::count(possible_hosts(plant, device), node) > 0;
}

bool suits(const AttachedPrograms& programs, const Spec& spec, NodeIndex device, ProgramRole end, NodeIndex host) {
  const ProgramKey program = key_of_name(spec.id);
  return !spec.attached || programs.processes(device, end, program, host) > 0 ||
         programs.processes(device, end, program) == 0;
}

}  // namespace hollowmere
