#pragma once

#include "ledger/tables.h"

namespace hollowmere::server {

// A restore must not let in again whom the ledger that it replaces had shut out. The revocations also go into the
// restored history, so that they outlive the next restore too.
void keep_revocations(const ledger::Tables& replaced, ledger::Tables& restored);

// See ledger/suspension.h.
void suspend_tokens(ledger::Tables& restored);

// Of tokens and of keys.
std::vector<ledger::HistoryEntry> revocations_in(const ledger::History& history);

}  // namespace hollowmere::server
