#include "converter/frozen/ledger/programs.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <memory>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/ledger/features.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {
namespace {

// Whoever has not started it again by then has taken it off that node on purpose.
constexpr Micros kMissedFor = 24 * 3'600 * kSecond;
constexpr Micros kFirstRememberedFor = 60 * kSecond;  // whether wanted or not, before kRelease030

bool is_end_of(const Spec& spec, const AttachedProgram& program) {
  return spec.id == program.name && std::ranges::count(ends_of(spec), program.node) > 0;
}

bool is_well(const AttachedProgram& program) { return program.processes > 0 && program.ailment == Ailment::none; }

bool depends_on(const Chain& chain, const AttachedProgram& program) {
  if (!chain.spec->attached || chain.over() || chain.is_waiting()) return false;
  if (program.role != ProgramRole::stage) return is_end_of(*chain.spec, program);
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
    if (!chain || !chain->spec->attached || chain->state == State::retired) return;
    (*specs)[chain->id()].push_back(chain->spec);
    for (const Stage& stage : chain->spec->stages) (*specs)[stage.program].push_back(chain->spec);
  });
  return [specs, plant = tables.plant](const AttachedProgram& program) {
    const auto could_call = [&](const Stage& stage) {
      return stage.program == program.name && analysis::allows(stage, program.node) &&
             analysis::has_labels(plant->nodes()[program.node], stage);
    };
    const auto found = specs->find(program.name);
    return found != specs->end() && std::ranges::any_of(found->second, [&](const SpecPtr& spec) {
             return program.role == ProgramRole::stage ? std::ranges::any_of(spec->stages, could_call)
                                                       : is_end_of(*spec, program);
           });
  };
}

AttachedProgramsPtr with_programs(const Tables& tables, std::span<const AttachedProgram> verdicts) {
  AttachedPrograms programs = *tables.programs;
  for (const AttachedProgram& program : verdicts) programs.set(program);
  // Looking at every chain is worth it only when one more has gone.
  const bool has_loss = std::ranges::any_of(verdicts, &AttachedProgram::is_dead);
  const auto wanted = has_loss && tables.has_rules_of(kRelease030) ? is_wanted(tables) : nullptr;
  std::erase_if(programs.all, [&](const AttachedProgram& program) {
    if (!tables.plant->has_part(node_part(program.node))) return true;
    const Micros kept_us = tables.has_rules_of(kRelease030) ? kMissedFor : kFirstRememberedFor;
    return program.is_dead() && (tables.time_us - program.since_us > kept_us || (wanted && !wanted(program)));
  });
  return std::make_shared<const AttachedPrograms>(std::move(programs));
}

std::vector<HistoryEntry> story_of(const Tables& tables, const AttachedProgram& verdict,
                                   const std::function<std::vector<ChainPtr>()>& chains_on_node) {
  const AttachedProgram* known = tables.programs->find(verdict.node, verdict.role, key_of_name(verdict.name));
  if (!tables.has_rules_of(kRelease030) || known == nullptr || is_well(*known) == is_well(verdict)) return {};
  const AttachedProgram& ill = is_well(verdict) ? *known : verdict;
  const bool is_stage = verdict.role == ProgramRole::stage;
  if (is_stage && ill.ailment == Ailment::none) return {};
  const HistoryEntry entry{.kind = is_well(verdict) ? HistoryEntry::resumed : HistoryEntry::interrupted,
                           .parts = {node_part(verdict.node)},
                           .since_us = ill.ailment == Ailment::none ? ill.since_us : ill.ailing_since_us,
                           .program = is_stage ? verdict.name : "",
                           .role = verdict.role,
                           .ailment = ill.ailment};
  std::vector<HistoryEntry> entries;
  for (const ChainPtr& chain : chains_on_node()) {
    if (depends_on(*chain, verdict)) entries.emplace_back(entry).name = chain->id();
  }
  std::ranges::sort(entries, {}, &HistoryEntry::name);
  if (entries.empty() && is_stage) entries.push_back(entry);
  return entries;
}

}  // namespace frozen::ledger
