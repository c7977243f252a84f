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

// Whether plant time and this machine's wall clock have drifted so far apart since it was set that the switch would
// miss its time of day by seconds. Plant time stands still while everything is down.
bool is_off_time(const Instant& at, const Plant& plant, Micros plant_now_us);

// The member "changeovers". Each names at most so many chains of each kind.
void add_timed_changeovers(Object& out, const ledger::Tables& tables, std::size_t most_ids = SIZE_MAX);

}  // namespace hollowmere::api
