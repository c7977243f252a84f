#include "repair/last_copy.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/proof.h"
#include "ledger/changes/deadly_trial.h"

namespace hollowmere::repair {

std::optional<Refusal> last_copy_kept(const ledger::Tables& tables, const Chain& chain, const ledger::Need& need) {
  const AttachedPrograms& programs = *tables.programs;
  if (programs.suspects.empty()) return std::nullopt;
  const Spec& spec = need.spec();
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const std::string& name = spec.stages[stage].program;
    const Suspect* suspect = programs.suspect(program_key(spec, stage), chain_key(spec.id));
    if (suspect == nullptr || !ledger::endangers_old_spec(*suspect, chain, *need.version)) continue;
    const auto is_left = [&](const AttachedProgram& copy) {
      const auto calls_it = [&](const Stage& old) {
        return old.program == name && analysis::may_run(*tables.plant, old, copy.node);
      };
      return copy.role == ProgramRole::stage && copy.name == name && copy.processes > 0 &&
             std::ranges::count(suspect->deaths, copy.node, &Death::node) == 0 &&
             std::ranges::any_of(chain.committed().spec->stages, calls_it) &&
             ledger::takes_repairs(*tables.plant, copy.node, [&](PartIndex part) { return tables.health[part]; });
    };
    if (std::ranges::count_if(programs.all, is_left) == 1 &&
        analysis::may_run(*tables.plant, spec.stages[stage], std::ranges::find_if(programs.all, is_left)->node)) {
      return Refusal{.reason = Reason::path_unhealthy,
                     .message = fmt::format(
                         "{} has died on the new spec's frames, and its last copy is kept for the old spec", name)};
    }
  }
  return std::nullopt;
}

}  // namespace hollowmere::repair
