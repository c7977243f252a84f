#include "agent/program_watch.h"

#include <cstdlib>
#include <utility>

#include "model/state_copy.h"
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
  hosts_.clear();
  for (const auto& [index, node] : slice.nodes) {
    for (const NodeIndex host : node.hosts) {
      if (ids_.contains(host)) hosts_[index].push_back(host);
    }
  }
}

bool ProgramWatch::is_ready(NodeIndex node, const std::string& program) const {
  const auto found = programs_.find({ids_.at(node), ProgramRole::stage, program});
  return found != programs_.end() ? found->second.processes > 0 : program == kCopyProgram;
}

void ProgramWatch::set(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes,
                       Micros local_us) {
  State& state = programs_[{node, role, name}];
  const Micros lasted_us = local_us - state.since_local_us;
  if (processes > state.processes) state.streaks.restart(local_us, state.processes == 0 ? lasted_us : 0);
  if (processes == 0 && state.processes > 0 && !std::exchange(state.has_died_on_a_frame, false) &&
      lasted_us < micros(timers::kFailAfter))
    ++state.short_lives;
  if ((state.processes > 0) != (processes > 0)) state.since_local_us = local_us;
  state.processes = processes;
  state.hung_since_us.reset();
}

void ProgramWatch::set_hung(ProgramRole role, const std::string& node, const std::string& name,
                            const dataplane::Moment& now) {
  set(role, node, name, 0, now.local);
  State& state = programs_.at({node, role, name});
  state.hung_since_us = state.streaks.failing_since().value_or(now.plant - micros(timers::kHungAfter));
}

void ProgramWatch::note(const carrier::TurnEnd& turn, Micros local_us) {
  const auto found =
      programs_.find({turn.program.node, static_cast<ProgramRole>(turn.program.role), turn.program.name});
  if (found == programs_.end()) return;
  State& state = found->second;
  if (turn.program.role != attachment::Role::sink) state.streaks.add(turn, local_us);
  // The ledger hears of a program that has gone. One that keeps coming back looks ready to it.
  if (turn.kind != carrier::TurnEnd::absent || state.keeps_dying()) state.droughts.add(turn, local_us);
}

void ProgramWatch::note_casualty(const carrier::Casualty& casualty, const dataplane::Moment& now) {
  const auto found = programs_.find({casualty.program.node, ProgramRole::stage, casualty.program.name});
  const auto hosted = nodes_.find(casualty.program.node);
  if (found == programs_.end() || hosted == nodes_.end()) return;
  State& state = found->second;
  const bool is_dead = casualty.kind == carrier::Casualty::dead;
  std::erase_if(state.deaths,
                [&](const Death& old) { return old.chain == casualty.chain && (is_dead || old.is_only_feared); });
  if (casualty.kind == carrier::Casualty::answered) return;
  state.deaths.push_back({.chain = casualty.chain,
                          .node = hosted->second,
                          .at_us = now.plant,
                          .is_alone = casualty.is_alone,
                          .is_repeated = casualty.is_repeated,
                          .had_answered = state.streaks.has_done_well(casualty.chain, casualty.stage),
                          .is_only_feared = !is_dead});
  state.has_died_on_a_frame |= is_dead;
  if (casualty.is_repeated) state.streaks.mark_deadly(casualty.chain, casualty.stage);
}

bool ProgramWatch::has_just_failed(NodeIndex node, const std::string& program, ChainKey chain) const {
  const auto found = programs_.find({ids_.at(node), ProgramRole::stage, program});
  return found != programs_.end() && found->second.streaks.has_just_failed(chain);
}

std::vector<AttachedProgram> ProgramWatch::reports(const dataplane::Moment& now) {
  absl::erase_if(programs_, [&](const auto& entry) {
    const State& state = entry.second;
    return state.processes == 0 && !state.hung_since_us && state.deaths.empty() &&
           now.local - state.since_local_us > micros(timers::kPromise);
  });
  std::vector<AttachedProgram> reports;
  for (auto& [key, state] : programs_) {
    const auto& [node, role, name] = key;
    std::erase_if(state.deaths, [&](const Death& death) {
      return std::abs(now.plant - death.at_us) > micros(timers::kFailuresCountFor);
    });
    if (state.processes > 0 && now.local - state.since_local_us > micros(timers::kHoldFor)) state.short_lives = 0;
    const auto hosted = nodes_.find(node);
    if (hosted == nodes_.end()) continue;
    AttachedProgram report{hosted->second, role, name, state.processes, now.plant - (now.local - state.since_local_us)};
    if (const auto since_us = state.streaks.failing_since()) report.set_ailment(Ailment::fails, *since_us);
    if (state.hung_since_us) report.set_ailment(Ailment::hangs, *state.hung_since_us);
    const bool is_hosted_source = role == ProgramRole::source && hosts_.contains(report.node);
    if (role == ProgramRole::stage || is_hosted_source) report.streaks = state.streaks.reports(now.local);
    // Its chain may have gone to another host, and then no good turn comes. So old failures no longer count.
    if (is_hosted_source && report.ailment == Ailment::fails && report.streaks.empty())
      report.set_ailment(Ailment::none, 0);
    report.failing = state.droughts.report(now.local);
    report.deaths = state.deaths;
    report.keeps_dying = state.keeps_dying();
    const auto hosts = hosts_.find(report.node);
    if (hosts == hosts_.end()) {
      reports.push_back(std::move(report));
      continue;
    }
    for (const NodeIndex host : hosts->second) reports.emplace_back(report).host = host;
  }
  return reports;
}

}  // namespace hollowmere::agent
