#pragma once

// The commands that touch no chain and no capacity. They are in the log only so that every controller has them.

#include "converter/frozen/ledger/chronicle.h"

namespace frozen::ledger {

Outcome amend(Tables& tables, const Chronicle& chronicle, const CreateToken& create);
Outcome amend(Tables& tables, const Chronicle& chronicle, const RevokeToken& revoke);
Outcome amend(Tables& tables, const Chronicle& chronicle, const RevokeKey& revoke);
Outcome amend(Tables& tables, const Chronicle& chronicle, const NoteGaps& note);
Outcome amend(Tables& tables, const Chronicle& chronicle, const Register& agent);

}  // namespace frozen::ledger
