#pragma once

// Changeovers that are set for a time.

#include <functional>
#include <string_view>

#include "api/call.h"
#include "api/json.h"

namespace hollowmere::api {

// Microseconds since 1970, cut to the millisecond that is shown. Throws InputError, naming `at`.
Micros parse_wall_time(std::string_view text);

// Goes on with the instant of plant time for it: the first start of a hyperperiod that is not earlier.
void with_instant(Call& call, Micros wall_us, std::function<void(Call&, const Instant&)> then);

// The member "changeovers". Each names at most so many chains of each kind.
void add_timed_changeovers(Object& out, const ledger::Tables& tables, std::size_t most_ids = SIZE_MAX);

}  // namespace hollowmere::api
