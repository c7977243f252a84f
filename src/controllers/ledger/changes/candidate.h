#pragma once

// What each state of a change (ledger/changes/change.h) means for one of its chains.

#include <optional>

#include "ledger/changes/change.h"
#include "ledger/draft.h"

namespace hollowmere::ledger {

// The first start of a cycle of the old spec at which its sources can have heard that the new one takes over.
Micros next_instant(const Tables& tables, const Spec& old, const Spec& spec, Micros more_us = 0);
// The earliest at which this chain could switch to its immediate candidate.
Micros earliest_switch(const Tables& tables, const Versions& chain);
// Whether a switch to the immediate candidate at that instant would stop the running spec for one whose first frame
// comes only after the chain's timed change. The line would stand until then, so such a change is not armed.
bool is_cut_short(const Plant& plant, const Versions& chain, Micros instant_us);
// The release of the first frame of the chain's immediate candidate, if its sources have been told to switch. Else 0.
Micros first_ordered_frame_us(const Chain& chain);

// How long before a timed change's instant the sources of that spec must be told. A real camera has its turn a period
// before the release.
Micros notice_for(const Spec& spec);
// The most that any version of the chain needs.
Micros notice_for(const Chain& chain);

// Whether the new spec may simply run beside the old one until it takes over (Candidate::overlaps).
bool may_overlap(const Spec& old, const Spec& spec);

// Null unless the chain is in that change.
std::optional<Candidate>* place_in(Draft& chain, ChangeId change);
bool is_in(const Chain& chain, ChangeId change);

// Brings a chain of the change into line with its state. For a timed change that has reached its instant, the chain
// must have left its immediate change.
void follow(const Tables& tables, Draft& chain, const Change& change);
// Keeps an armed timed change out of the cycles of the spec before it, which another put may have replaced.
void align_timed_change(const Tables& tables, Draft& chain);

// The immediate change has given the sources orders of its own. Until then, they confirm those of the change before.
bool has_ordered_more(const Draft& chain);
// The sources switch by themselves. The ledger follows when they have confirmed, and for a timed change at its instant.
bool is_time_to_switch(const Tables& tables, const Draft& chain);
void pass_frames(const Tables& tables, Draft& chain);

// Sets Candidate::is_ready and is_proven, for a chain whose versions are settled.
void note_progress(const Tables& tables, const Draft& chain, Candidate& candidate);
// Of a candidate whose version lacks its place or an end: it is timed, and has lacked that since before its instant.
// The line's product has changed by now, so its change is made all the same.
bool has_lost_it_by_its_time(const Candidate& candidate);
// What has gone wrong with the chain's immediate candidate, if anything.
std::optional<Event> setback_of(const Tables& tables, const Draft& chain);
// Why a change fails, if a new spec of that chain has no good result for that cause.
RefusalPtr no_result(const std::string& id, std::string_view cause);

// The version's best grant and the twins of that. Empty if it has no place.
std::vector<GrantPtr> place_in_use(const Version& version);

// Makes the immediate candidate's version the committed one, or retires the chain. The chain leaves the change.
void commit(const Tables& tables, Draft& chain);
// The chain leaves that candidate's change, and goes on with its committed version.
void withdraw(const Tables& tables, Draft& chain, std::optional<Candidate>& candidate);
// When the last result of an aborted spec is due at a real sink, or 0. Its change is not `aborted` before then.
Micros last_aborted_result_us(const ChainRecord& chain, const Version& committed);
// Stops the chain now, and takes it out of its immediate change. It is then retired, but keeps its timed change.
void stop(const Tables& tables, Draft& chain);
// The chain has just been retired, which takes it out of its timed change, if any. Its status keeps the spec `shown`.
void leave_timed_change(const Tables& tables, Draft& chain, SpecPtr shown);
// Gives the version and its grants another spec, which they prove too.
void edit(const Tables& tables, Draft& chain, Version& version, const SpecPtr& spec);

}  // namespace hollowmere::ledger
