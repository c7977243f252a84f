#pragma once

#include <optional>

#include "ledger/failures/need.h"

namespace hollowmere::repair {

// A program has died on a trial's frames before it answered any, and the old spec calls it too. The trial then gets no
// place on the only copy that it has not killed, since its abort would find no program to go back to.
std::optional<Refusal> last_copy_kept(const ledger::Tables& tables, const Chain& chain, const ledger::Need& need);

}  // namespace hollowmere::repair
