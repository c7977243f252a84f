#pragma once

// The one place where checklists (model/checklist.h) are made and judged.

#include "ledger/draft.h"

namespace hollowmere::ledger {

// What has to be tried on a grant that the version is about to get: each program that has not answered on that node for
// this version, unless the same has answered for the committed version that this one is to replace.
// A hosted device's program runs on its host, so another host has another copy of it.
Checklist checklist_for(const Tables& tables, const Version& committed, const Version& version, const Grant& grant);

// Sets Version::unanswered_ends, unless the version has lost its grants.
void note_unanswered_ends(Version& version);

// Makes the checklists of the chain's timed version anew, since it is now to replace another committed one.
void renew_timed_checklists(const Tables& tables, Draft& chain);

// Whether a checklist says that a good result of the version has reached a sink.
bool has_result(const Version& version);

// Whether a version with this checklist may say `running` for the first time. A candidate must have passed all of it.
// A new chain replaces nothing, so it waits for no frame that is not coming.
bool may_run(const Checklist& checklist, bool is_candidate);

// Whether a grant with this checklist may take the place of another of its version that still delivers. It waits for
// no frame that is not coming. If `must_prove`, it is wanted only in the hope that its programs do better.
bool may_replace(const Checklist& checklist, bool must_prove);

}  // namespace hollowmere::ledger
