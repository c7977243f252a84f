#include "agent/program_watch.h"

#include "model/timers.h"

namespace hollowmere::agent {

void ProgramWatch::set_nodes(const protocol::Slice& slice) {
  nodes_.clear();
  ids_.clear();
  edge_nodes_.clear();
  for (const auto& hosted : slice.nodes) {
    nodes_.emplace(hosted.node.id, hosted.index);
    ids_.emplace(hosted.index, hosted.node.id);
    if (hosted.node.kind == NodeKind::edge) edge_nodes_.push_back(hosted.index);
  }
}

bool ProgramWatch::is_ready(NodeIndex node, const std::string& program) const {
  const auto found = programs_.find({ids_.at(node), ProgramRole::stage, program});
  return found != programs_.end() && found->second.processes > 0;
}

void ProgramWatch::set(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes,
                       Micros local_us) {
  State& state = programs_[{node, role, name}];
  if ((state.processes > 0) != (processes > 0)) state.since_local_us = local_us;
  state.processes = processes;
}

std::vector<AttachedProgram> ProgramWatch::reports(const dataplane::Moment& now) {
  absl::erase_if(programs_, [&](const auto& entry) {
    return entry.second.processes == 0 && now.local - entry.second.since_local_us > micros(timers::kPromise);
  });
  std::vector<AttachedProgram> reports;
  for (const auto& [key, state] : programs_) {
    const auto& [node, role, name] = key;
    if (const auto hosted = nodes_.find(node); hosted != nodes_.end())
      reports.push_back({hosted->second, role, name, state.processes, now.plant - (now.local - state.since_local_us)});
  }
  return reports;
}

}  // namespace hollowmere::agent
