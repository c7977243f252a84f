#include "repair/last_copy.h"

#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::repair {

std::optional<Refusal> last_copy_kept(const AttachedPrograms& programs, const Chain& chain, const ledger::Need& need) {
  const Version& old = chain.committed();
  if (programs.suspects.empty() || need.version == &old || !need.version->has_frames || old.over() ||
      !old.spec->attached)
    return std::nullopt;
  const Spec& spec = need.spec();
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const std::string& name = spec.stages[stage].program;
    const Suspect* suspect = programs.suspect(program_key(spec, stage), chain_key(spec.id));
    if (suspect == nullptr || std::ranges::count(old.spec->stages, name, &Stage::program) == 0) continue;
    const auto has_answered = [&](const Holding& holding) {
      return !holding.grant->is_fallback() &&
             (holding.checklist.untested & bit_of({Check::stage, static_cast<std::uint8_t>(stage)})) == 0;
    };
    const auto is_on_trial = [&](const Death& death) { return death.at_us >= need.version->from_us; };
    const auto is_unharmed = [&](const AttachedProgram& copy) {
      return copy.role == ProgramRole::stage && copy.name == name && copy.processes > 0 &&
             std::ranges::count(suspect->deaths, copy.node, &Death::node) == 0;
    };
    if (std::ranges::any_of(suspect->deaths, is_on_trial) && std::ranges::none_of(need.version->grants, has_answered) &&
        std::ranges::count_if(programs.all, is_unharmed) == 1) {
      return Refusal{.reason = Reason::path_unhealthy,
                     .message = fmt::format(
                         "{} has died on the new spec's frames, and its last copy is kept for the old spec", name)};
    }
  }
  return std::nullopt;
}

}  // namespace hollowmere::repair
