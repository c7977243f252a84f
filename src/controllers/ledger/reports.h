#pragma once

// Agents repeat their reports until they see them in the ledger. These say whether one would change anything.

#include "ledger/tables.h"

namespace hollowmere::ledger {

bool is_news(const Tables& tables, const Chain& chain, const Started& started);
bool is_news(const Tables& tables, const Chain& chain, const Confirm& confirm);
bool is_news(const Tables& tables, const Chain& chain, const Checked& checked);

}  // namespace hollowmere::ledger
