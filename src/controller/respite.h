#pragma once

#include <optional>

#include "controller/core.h"

namespace hollowmere::controller {

// A request is planned again at `until`, or as soon as there is a verdict on the part.
struct Respite {
  Micros until = 0;
  std::optional<PartIndex> doubted;

  [[nodiscard]] bool is_over(const Core& core) const;
};

// Puts a refusal off for a moment if its cause is about to pass: the chain's own old grant is draining, the part in the
// way is only in doubt, or an alarm nearby has closed a link and given its chains second grants.
std::optional<Respite> respite_for(const Core& core, const ledger::Decide& decide, Micros arrived);

void note_alarms(Core& core, const ledger::SetHealth& set);

}  // namespace hollowmere::controller
