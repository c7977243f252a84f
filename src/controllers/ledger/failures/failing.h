#pragma once

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Whether the chain's sinks hear only failures: on each grant that carries its frames, every way to a sink passes a
// source or a stage that fails frame after frame, or that sink has heard only of late and lost frames.
bool gives_no_results(const Tables& tables, const Version& version);

}  // namespace hollowmere::ledger
