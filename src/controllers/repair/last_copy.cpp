#include "repair/last_copy.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/deadly_trial.h"

namespace hollowmere::repair {

std::optional<Refusal> last_copy_kept(const AttachedPrograms& programs, const Chain& chain, const ledger::Need& need) {
  if (programs.suspects.empty()) return std::nullopt;
  const Spec& spec = need.spec();
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const std::string& name = spec.stages[stage].program;
    const Suspect* suspect = programs.suspect(program_key(spec, stage), chain_key(spec.id));
    if (suspect == nullptr || !ledger::endangers_old_spec(*suspect, chain, *need.version)) continue;
    const auto is_unharmed = [&](const AttachedProgram& copy) {
      return copy.role == ProgramRole::stage && copy.name == name && copy.processes > 0 &&
             std::ranges::count(suspect->deaths, copy.node, &Death::node) == 0;
    };
    if (std::ranges::count_if(programs.all, is_unharmed) == 1) {
      return Refusal{.reason = Reason::path_unhealthy,
                     .message = fmt::format(
                         "{} has died on the new spec's frames, and its last copy is kept for the old spec", name)};
    }
  }
  return std::nullopt;
}

}  // namespace hollowmere::repair
