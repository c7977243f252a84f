#include "ledger/changes/deadly_trial.h"

#include <algorithm>

#include "model/walk.h"

namespace hollowmere::ledger {
namespace {

bool is_untested(const Holding& holding, std::size_t stage) {
  return (holding.checklist.untested & bit_of({Check::stage, static_cast<std::uint8_t>(stage)})) != 0;
}

}  // namespace

bool takes_repairs(const Plant& plant, NodeIndex node, absl::FunctionRef<Health(PartIndex)> health_of) {
  const auto is_open = [&](PartIndex part) {
    return health_of(part).takes_grants() || health_of(part).is_last_resort();
  };
  return is_open(node_part(node)) && std::ranges::any_of(plant.ports(node), [&](const Plant::Port& port) {
           return is_open(link_part(port.link)) && is_open(node_part(port.to));
         });
}

bool has_died_untried(const Suspect& suspect, const Version& version, const Holding& holding) {
  const bool is_new_spec = holding.is_candidate || (!holding.repairs && !version.has_run);
  if (!is_new_spec || holding.is_held) return false;
  return std::ranges::any_of(jobs_of(*holding.grant), [&](const WalkedHop& job) {
    const auto is_of_job = [&](const Death& death) {
      return node_resource(death.node) == job.resource && death.at_us >= holding.from_us;
    };
    return program_key(*holding.spec, job.stage()) == suspect.program && is_untested(holding, job.stage()) &&
           std::ranges::any_of(suspect.deaths, is_of_job);
  });
}

bool has_died_untried(const AttachedPrograms& programs, const Version& version, const Holding& holding) {
  return std::ranges::any_of(holding.grant->programs, [&](const ProgramUse& use) {
    const Suspect* suspect = programs.suspect(use.program, holding.grant->chain);
    return suspect != nullptr && has_died_untried(*suspect, version, holding);
  });
}

bool endangers_old_spec(const Suspect& suspect, const Chain& chain, const Version& version) {
  const Version& old = chain.committed();
  const auto is_on_trial = [&](const Death& death) { return death.at_us >= version.from_us; };
  if (&version == &old || !version.has_frames || old.over() || !old.spec->attached ||
      std::ranges::none_of(suspect.deaths, is_on_trial))
    return false;
  const Spec& spec = *version.spec;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const auto has_answered = [&](const Holding& one) { return !one.grant->is_fallback() && !is_untested(one, stage); };
    if (program_key(spec, stage) == suspect.program &&
        std::ranges::count(old.spec->stages, spec.stages[stage].program, &Stage::program) > 0 &&
        std::ranges::none_of(version.grants, has_answered))
      return true;
  }
  return false;
}

}  // namespace hollowmere::ledger
