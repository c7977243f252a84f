#pragma once

// What the manual promises of changes, as checks on a Shop. Each throws Violation.

#include <span>

#include "changes/shop.h"

namespace hollowmere::sequences {

// After each entry of the log, whose revisions these are. It notes in the story what has been decided.
void check_entry(const Scene& scene, const ledger::Ledger& ledger, std::span<const ledger::StatusChange> changes,
                 bool is_request, Story& story);
// Every grant is proven, also those that an abort brings back, and nothing is overbooked.
void check_grants(const ledger::Ledger& ledger);
// After Shop::come_to_rest.
void check_at_rest(const Shop& shop);

}  // namespace hollowmere::sequences
