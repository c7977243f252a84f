#include "ledger/failures/programs.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <memory>

#include "analysis/proof.h"
#include "ledger/features.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/segment.h"

namespace hollowmere::ledger {
namespace {

// Whoever has not started it again by then has taken it off that node on purpose.
constexpr Micros kMissedFor = 24 * 3'600 * kSecond;

bool is_end_of(const Spec& spec, const AttachedProgram& program) {
  return spec.id == program.name && std::ranges::count(ends_of(spec), program.node) > 0;
}

bool is_well(const AttachedProgram& program) { return program.processes > 0 && program.ailment == Ailment::none; }

bool depends_on(const Plant& plant, const Chain& chain, const AttachedProgram& program) {
  if (!chain.spec->attached || chain.over() || chain.is_waiting()) return false;
  const auto calls_it = [&](const Holding& holding) {
    return host_of_end(plant, *holding.grant, program.node, program.role) == program.host;
  };
  if (program.role != ProgramRole::stage)
    return is_end_of(*chain.spec, program) && (!program.host || std::ranges::any_of(chain.grants, calls_it));
  const auto is_it = [&](const ProgramUse& use) {
    return use.node == program.node && use.program == key_of_name(program.name);
  };
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return holding.phase != Phase::draining && !holding.grant->is_fallback() &&
           std::ranges::any_of(holding.grant->programs, is_it);
  });
}

}  // namespace

std::function<bool(const AttachedProgram&)> is_wanted(const Tables& tables) {
  // By a chain's id and by each of its programs.
  auto specs = std::make_shared<absl::flat_hash_map<std::string, std::vector<SpecPtr>>>();
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Version* version : chain->all_versions()) {
      if (!version->spec->attached || version->state == State::retired) continue;
      (*specs)[chain->id()].push_back(version->spec);
      for (const Stage& stage : version->spec->stages) (*specs)[stage.program].push_back(version->spec);
    }
  });
  return [specs, plant = tables.plant](const AttachedProgram& program) {
    const auto could_call = [&](const Stage& stage) {
      return stage.program == program.name && analysis::allows(*plant, stage, program.node) &&
             analysis::has_labels(plant->nodes()[program.node], stage);
    };
    const auto found = specs->find(program.name);
    return found != specs->end() && std::ranges::any_of(found->second, [&](const SpecPtr& spec) {
             return program.role == ProgramRole::stage ? std::ranges::any_of(spec->stages, could_call)
                                                       : is_end_of(*spec, program);
           });
  };
}

AttachedProgramsPtr with_programs(const Tables& tables, std::span<const AttachedProgram> verdicts,
                                  std::span<const Suspect> suspects) {
  AttachedPrograms programs = *tables.programs;
  for (const AttachedProgram& program : verdicts) programs.set(program);
  for (const Suspect& suspect : suspects) programs.set_suspect(suspect);
  // Looking at every chain is worth it only when one more has gone.
  const bool has_loss = std::ranges::any_of(verdicts, &AttachedProgram::is_dead);
  const auto wanted = has_loss ? is_wanted(tables) : nullptr;
  std::erase_if(programs.all, [&](const AttachedProgram& program) {
    if (!tables.plant->has_part(node_part(program.node)) || !may_run_on(*tables.plant, program.node, program.witness()))
      return true;
    return program.is_dead() && (tables.time_us - program.since_us > kMissedFor || (wanted && !wanted(program)));
  });
  return std::make_shared<const AttachedPrograms>(std::move(programs));
}

std::vector<HistoryEntry> story_of(const Tables& tables, const AttachedProgram& verdict,
                                   const std::function<std::span<const ChainPtr>()>& chains_near) {
  const AttachedProgram* known =
      tables.programs->find(verdict.node, verdict.role, key_of_name(verdict.name), verdict.host);
  if (known == nullptr || is_well(*known) == is_well(verdict)) return {};
  const AttachedProgram& ill = is_well(verdict) ? *known : verdict;
  const bool is_stage = verdict.role == ProgramRole::stage;
  if (is_stage && ill.ailment == Ailment::none) return {};
  const HistoryEntry entry{.kind = is_well(verdict) ? HistoryEntry::resumed : HistoryEntry::interrupted,
                           .parts = {node_part(verdict.node)},
                           .since_us = ill.ailment == Ailment::none ? ill.since_us : ill.ailing_since_us,
                           .program = is_stage ? verdict.name : "",
                           .role = verdict.role,
                           .ailment = ill.ailment};
  // A source that failed on one host resumes on whichever host its chain has by then.
  AttachedProgram called = verdict;
  if (is_well(verdict) && ill.ailment == Ailment::fails) called.host.reset();
  std::vector<HistoryEntry> entries;
  for (const ChainPtr& chain : chains_near()) {
    if (depends_on(*tables.plant, *chain, called)) entries.emplace_back(entry).name = chain->id();
  }
  std::ranges::sort(entries, {}, &HistoryEntry::name);
  if (entries.empty() && is_stage) entries.push_back(entry);
  return entries;
}

bool is_on_wrong_host(const Tables& tables, const Holding& holding, ProgramRole end) {
  if (!holding.grant->attached || !tables.plant->has_segments()) return false;
  return std::ranges::any_of(stretches_of(*tables.plant, *holding.grant), [&](const Stretch& stretch) {
    return stretch.from_device == (end == ProgramRole::source) &&
           !suits(*tables.programs, *holding.spec, stretch.device, end, stretch.host);
  });
}

bool lacks_programs(const Tables& tables, const Version& version, ProgramRole end) {
  const Spec& spec = *version.spec;
  if (!spec.attached || !tables.plant->has_segments()) return tables.programs->lacks(spec, end);
  bool has_grant = false;
  for (const Holding& holding : version.grants) {
    if (holding.phase == Phase::draining || holding.grant->is_fallback()) continue;
    AttachedPrograms called{.assumed = tables.programs->assumed};
    for (const NodeIndex device : ends_of(spec)) {
      for (const AttachedProgram& program : tables.programs->on(device)) {
        const NodeIndex host = host_of_end(*tables.plant, *holding.grant, device, program.role);
        if (program.name == spec.id && (host == device || host == program.witness())) called.set(program);
      }
    }
    if (!called.lacks(spec, end)) return false;
    has_grant = true;
  }
  return has_grant || tables.programs->lacks(spec, end);
}

}  // namespace hollowmere::ledger
