#include "api/programs.h"

#include <algorithm>
#include <memory>

#include "api/parts.h"
#include "model/occupancy.h"

namespace hollowmere::api {

void add_programs(Object& out, const Plant& plant, std::span<const AttachedProgram> programs) {
  out.objects("programs", programs, [&](Object& entry, const AttachedProgram& program) {
    entry.add("node", plant.nodes()[program.node].id)
        .add("role", name_of(program.role))
        .add("name", program.name)
        .add("processes", program.processes)
        .add("since_us", program.since_us);
  });
}

std::function<bool(const Chain&)> is_short_of_processes(const ledger::Tables& tables) {
  if (tables.programs->all.empty()) return [](const Chain& /*chain*/) { return false; };
  const auto booked = std::make_shared<Occupancy>(tables.plant);
  for_each_chain(tables, [&](const Chain& chain) {
    for (const Holding& holding : chain.grants) {
      if (holding.grant->attached && holding.phase != Phase::draining) booked->book(holding.grant);
    }
  });
  return [booked, programs = tables.programs](const Chain& chain) {
    return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
      return holding.phase != Phase::draining && programs->can_run(*holding.grant) &&
             !booked->has_processes(*holding.grant, *programs);
    });
  };
}

}  // namespace hollowmere::api
