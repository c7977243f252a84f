#include "health/judge_programs.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

AttachedProgram as_gone(AttachedProgram program, const Testimony& last) {
  if (program.processes > 0) {
    // An agent that has restarted knows nothing of it, and it gets the usual time to come back.
    const AttachedProgram* told = last.programs.find(program.node, program.role, key_of_name(program.name));
    program.since_us = told != nullptr ? told->since_us : last.sent_us;
  }
  program.processes = 0;
  program.condition = std::max(program.condition, condition_after(last.sent() - plant_time(program.since_us)));
  return program;
}

}  // namespace

std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now) {
  std::vector<AttachedProgram> verdicts;
  const auto is_current = [&](const Testimony& last) {
    return last.exists() && now - last.sent() < timers::kOverdueAfter && plant.has_part(node_part(last.node));
  };
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    const Testimony& last = evidence.of(node);
    if (last.programs.all.empty() || !is_current(last)) continue;
    for (const AttachedProgram& told : last.programs.all) {
      if (told.processes > 0 && told.processes != present.processes(node, told.role, key_of_name(told.name)))
        verdicts.push_back(told);
    }
  }
  for (const AttachedProgram& known : present.all) {
    const Testimony& last = evidence.of(known.node);
    if (!is_current(last) || last.programs.processes(known.node, known.role, key_of_name(known.name)) > 0) continue;
    if (AttachedProgram gone = as_gone(known, last); gone != known) verdicts.push_back(std::move(gone));
  }
  return verdicts;
}

}  // namespace hollowmere::health
