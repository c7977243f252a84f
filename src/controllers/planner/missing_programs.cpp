#include "planner/missing_programs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <algorithm>
#include <span>
#include <vector>

#include "analysis/proof.h"

namespace hollowmere::planner {
namespace {

// The nodes that may run a stage.
struct Hosts {
  std::vector<std::string> ready;
  std::vector<std::string> unready;
  bool lacks_processes = false;
};

Hosts hosts_of(const Plant& plant, const AttachedPrograms& programs, const Spec& spec, std::size_t index) {
  const Stage& stage = spec.stages[index];
  Hosts hosts;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    const std::int32_t lanes = plant.capacity(node_resource(node));
    if (lanes == 0 || !analysis::may_run(plant, stage, node)) continue;
    const std::string& id = plant.nodes()[node].id;
    const std::int32_t processes = programs.processes(node, ProgramRole::stage, program_key(spec, index));
    const AttachedProgram* known = programs.find(node, ProgramRole::stage, program_key(spec, index));
    if (programs.is_barred(node, program_key(spec, index), chain_key(spec.id))) {
      hosts.unready.push_back(id + " (kept for other chains, since the program has died on this chain's frames)");
    } else if (!programs.serves(node, program_key(spec, index), chain_key(spec.id))) {
      const bool fails = processes > 0 || (known != nullptr && known->ailment == Ailment::fails);
      hosts.unready.push_back(fails ? id + " (where it fails)" : id);
    } else {
      hosts.lacks_processes |= processes < lanes;
      hosts.ready.push_back(processes < lanes ? fmt::format("{} ({} process{} for {} lanes)", id, processes,
                                                            processes == 1 ? "" : "es", lanes)
                                              : id);
    }
  }
  return hosts;
}

std::string some_of(std::span<const std::string> names) {
  constexpr std::size_t kNamed = 4;
  return fmt::format("{}{}", fmt::join(names.first(std::min(names.size(), kNamed)), ", "),
                     names.size() > kNamed ? fmt::format(" and {} more", names.size() - kNamed) : "");
}

}  // namespace

std::optional<Refusal> missing_program(const Plant& plant, const AttachedPrograms& programs, const Spec& spec) {
  for (std::size_t index = 0; spec.attached && index < spec.stages.size(); ++index) {
    const Hosts hosts = hosts_of(plant, programs, spec, index);
    if (!hosts.ready.empty() || hosts.unready.empty()) continue;
    return Refusal{
        .reason = Reason::path_unhealthy,
        .message = fmt::format("the program {} is not attached and ready on any node that may run stages[{}]: {}",
                               spec.stages[index].program, index, some_of(hosts.unready)),
        .field = fmt::format("stages[{}].program", index)};
  }
  return std::nullopt;
}

std::string limits_of_programs(const Plant& plant, const AttachedPrograms& programs, const Spec& spec) {
  std::string text;
  for (std::size_t index = 0; spec.attached && index < spec.stages.size(); ++index) {
    const Hosts hosts = hosts_of(plant, programs, spec, index);
    if (hosts.ready.empty() || (hosts.unready.empty() && !hosts.lacks_processes)) continue;
    std::string clause =
        fmt::format("; the program {} is ready on {}", spec.stages[index].program, some_of(hosts.ready));
    if (!hosts.unready.empty()) clause += ", and not on " + some_of(hosts.unready);
    if (text.find(clause) == std::string::npos) text += clause;
  }
  return text;
}

}  // namespace hollowmere::planner
