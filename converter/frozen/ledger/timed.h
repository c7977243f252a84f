#pragma once

// Changes that are set for an instant. There are two rules:
//
// - A chain's present grants release nothing from that instant on, and its upcoming grants nothing before it. The
//   sources know both in advance, so they switch without a controller.
// - Upcoming grants take no part in the chain's state. They are replaced as a whole if their path turns bad, and
//   become the chain's grants, as they are, when the ledger's time reaches the instant.

#include <optional>

#include "converter/frozen/ledger/tables.h"

namespace frozen::ledger {

// The time that agents are given to hear of a timed change, or of its end.
inline constexpr Micros kLeastNotice = kSecond;

// The first of the upcoming grants that lack the fewest ends, or null.
const Holding* best_upcoming(const Chain& chain);
// A part that its upcoming grants have to leave, or that they would not survive though the spec asks for it. If they
// are gone, the part that they were lost to.
std::optional<PartIndex> hindrance_of(const Tables& tables, const Chain& chain);
// Its upcoming grants are sound, but lack a source or a sink.
bool is_hindered_by_an_end(const Chain& chain);
// Whether the upcoming grants could carry it now.
bool upcoming_works(const Tables& tables, const Chain& chain);
// Whether new upcoming grants for that spec would be ready by then.
bool leaves_time(const Tables& tables, const Spec& spec, Micros at_us);
// The spec that the chain has lost, also if it is now waiting for a timed change. Null if there is none.
SpecPtr revoked_spec(const Chain& chain);
// Takes away its timed change, with the grants.
void drop_timed(Chain& chain);

}  // namespace frozen::ledger
