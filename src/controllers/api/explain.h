#pragma once

#include <string>

#include "ledger/tables.h"

namespace hollowmere::api {

// The answer of GET /v1/chains/{id}/explain, without what only a running cluster knows.
std::string explanation_of(const ledger::Tables& tables, const Chain& chain);

}  // namespace hollowmere::api
