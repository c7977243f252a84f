#pragma once

// Changeovers that are set for a time.

#include <functional>
#include <string_view>

#include "api/call.h"
#include "api/census.h"
#include "api/json.h"

namespace hollowmere::api {

// Microseconds since 1970, cut to the millisecond that is shown. Throws InputError, naming `at`.
Micros parse_wall_time(std::string_view text);
// The same, and also if it is too far away for a new changeover.
Micros parse_time_to_set(std::string_view text);

// Goes on with the instant of plant time for it: the first start of a hyperperiod that is not earlier.
void with_instant(Call& call, Micros wall_us, std::function<void(Call&, const Instant&)> then);

// Plant time, and the leader's wall clock, which stamps the history. So all controllers judge times alike, whatever
// their own clocks say. Without plant time, that of the last entry and this machine's clock have to do.
Instant present_of(const ledger::Tables& tables, std::optional<Micros> plant_us);

// Whether plant time and the wall clock have drifted so far apart since it was set that the switch would miss its time
// of day by seconds. Plant time stands still while everything is down.
bool is_off_time(const Instant& at, const Plant& plant, const Instant& now);
// Its timed spec has no program as its source, or none as its sink.
bool next_lacks_an_end(const ledger::Tables& tables, const Chain& chain);

// The member "changeovers". Each names at most so many chains of each kind.
void add_timed_changeovers(Object& out, const ledger::Tables& tables, const Census& census,
                           std::optional<Micros> plant_us, std::size_t most_ids = SIZE_MAX);

}  // namespace hollowmere::api
