#pragma once

// A timed change only notes the chains that are as it asks (Change::as_they_are). One joins it when a put alters it.

#include "ledger/requests/request.h"

namespace hollowmere::ledger {

// Stands for the version's spec, or for none if it is retired.
std::uint64_t digest_of(const Version& version);
// Whether the timed change has noted the chain, and the chain is still as that asks.
bool keeps(const Change& timed, const Chain& chain);
// Of a change that keeps the chain: the chain's own timed change is for the same time, or will pass it on to that one.
bool is_served_by_its_own(const Change& timed, const Chain& chain);
// The change as it is at its instant: it also names each noted chain that a later wish has taken from it, so that this
// counts as having left.
Change with_overruled_chains(const Ledger& ledger, Change timed);

// The timed change that the step's chain has to join, since the step alters it. Null if there is none.
ChangePtr change_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish);

// Whether the chain's agents could still be ready for the change's instant.
bool has_time_to_join(const Tables& tables, const Change& timed, const Chain& chain);
// The refusal of a step whose chain would have to join a change, and could not. Otherwise null.
RefusalPtr why_it_cannot_join(const Ledger& ledger, const Decide& decide, const Wish& wish);

// Such a change counts on the chain's present room. This is the refusal if the request takes that.
RefusalPtr room_is_kept(const std::string& id, const Change& timed);

}  // namespace hollowmere::ledger
