#include "api/programs.h"

#include <fmt/format.h>
#include <algorithm>
#include <memory>
#include <set>

#include "ledger/failures/programs.h"
#include "model/occupancy.h"

namespace hollowmere::api {

namespace {

std::vector<AttachedProgram> without_unwanted(const ledger::Tables& tables, std::span<const AttachedProgram> programs) {
  std::vector<AttachedProgram> left(programs.begin(), programs.end());
  if (std::ranges::none_of(left, &AttachedProgram::is_dead)) return left;
  const auto is_wanted = ledger::is_wanted(tables);
  std::erase_if(left, [&](const AttachedProgram& program) { return program.is_dead() && !is_wanted(program); });
  return left;
}

std::string describe(const Plant& plant, const AttachedProgram& program) {
  const std::string& node = plant.nodes()[program.node].id;
  return program.role == ProgramRole::stage
             ? fmt::format("{} on {}", program.name, node)
             : fmt::format("the {} of {} on {}", name_of(program.role), program.name, node);
}

}  // namespace

void add_programs(Object& out, const ledger::Tables& tables, std::span<const AttachedProgram> programs) {
  out.objects("programs", without_unwanted(tables, programs), [&](Object& entry, const AttachedProgram& program) {
    // The ledger keeps what a failed node last said.
    const bool is_lost = tables.health[node_part(program.witness())].condition == Condition::failed;
    entry.add("node", tables.plant->nodes()[program.node].id)
        .add("role", name_of(program.role))
        .add("name", program.name)
        .add("processes", is_lost ? 0 : program.processes)
        .add("since_us", program.since_us);
    if (program.ailment != Ailment::none) entry.add("ailment", name_of(program.ailment));
  });
}

void judge_programs(std::vector<Problem>& problems, const ledger::Tables& tables, std::span<const ChainPtr> attached) {
  Problem hung{"program", "hung", false, "attached but not answering"};
  Problem failing{"program", "failing", false, "that failed frame after frame"};
  Problem gone{"program", "gone", false, "missing where chains may need it"};
  for (const AttachedProgram& program : without_unwanted(tables, tables.programs->all)) {
    const std::string name = describe(*tables.plant, program);
    if (!tables.health[node_part(program.node)].takes_grants()) continue;
    if (program.ailment == Ailment::hangs) hung.add(name);
    if (program.ailment == Ailment::fails) failing.add(name);
    if (program.role == ProgramRole::stage && program.is_dead()) gone.add(name);
  }
  // A graph runs on without some of its ends.
  for (const ChainPtr& chain : attached) {
    if (!chain->spec->attached || chain->over() || chain->source_missing || chain->sink_missing) continue;
    for (const ProgramRole end : {ProgramRole::source, ProgramRole::sink}) {
      for (const NodeIndex node : tables.programs->ends_without(*chain->spec, end))
        gone.add(describe(*tables.plant, {node, end, chain->id()}));
    }
  }
  problems.insert(problems.end(), {hung, failing, gone});
}

std::function<bool(const Chain&)> is_short_of_processes(const ledger::Tables& tables,
                                                        std::span<const ChainPtr> attached) {
  if (tables.programs->all.empty() || attached.empty()) return [](const Chain& /*chain*/) { return false; };
  const auto booked = std::make_shared<Occupancy>(tables.plant);
  for (const ChainPtr& chain : attached) {
    for (const Holding& holding : chain->grants) {
      if (holding.grant->attached && holding.phase != Phase::draining) booked->book(holding.grant);
    }
  }
  return [booked, programs = tables.programs](const Chain& chain) {
    return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
      return holding.phase != Phase::draining && programs->can_run(*holding.grant) &&
             !booked->has_processes(*holding.grant, *programs);
    });
  };
}

std::function<bool(const Chain&)> has_failing_frames(const ledger::Tables& tables) {
  std::set<std::string_view> ids;
  for (const AttachedProgram& program : tables.programs->all) {
    if (program.ailment == Ailment::spoils) ids.insert(program.name);
  }
  std::set<ChainKey> killers;
  for (const Suspect& suspect : tables.programs->suspects) {
    if (suspect.deaths.size() > 1 && !suspect.barred.empty()) killers.insert(suspect.chain);
  }
  return [ids, killers](const Chain& chain) {
    return chain.spec->attached && (ids.contains(chain.id()) || killers.contains(chain_key(chain.id())));
  };
}

}  // namespace hollowmere::api
