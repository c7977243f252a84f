#pragma once

#include "ledger/tables.h"

namespace hollowmere::server {

// A restore must not let in again whom the ledger that it replaces had shut out. The revocations also go into the
// restored history, so that they outlive the next restore too.
void keep_revocations(const ledger::Tables& replaced, ledger::Tables& restored);

}  // namespace hollowmere::server
