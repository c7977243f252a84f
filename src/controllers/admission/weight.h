#pragma once

// An atomic changeover is one entry of the log. The leader and then each controller book all of it before they turn to
// any later verdict or repair, so its size has a limit. What counts is not its number of chains but the slots that are
// written: a quick chain repeats hundreds of times on a link that a slow one uses too.

#include <cstdint>

#include "ledger/ledger.h"

namespace hollowmere::admission {

// Booking so many holds up a repair for about a second on a busy machine.
inline constexpr std::int64_t kMostSlotsAtOnce = 25'000'000;

// The refusal of a planned changeover that would book too many slots at once, or free too many. Otherwise null.
RefusalPtr excess_weight_of(const ledger::Ledger& ledger, const ledger::Decide& decide);

}  // namespace hollowmere::admission
