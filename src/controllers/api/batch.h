#pragma once

#include <vector>

#include "api/writes.h"

namespace hollowmere::api {

// Plans a changeover that is not atomic as a whole, and decides its steps each by itself and many at a time. Those on
// one id keep their order. Each takes a key derived from the client's, so that sending it all again repeats no step.
// With If-Match, the first step that changes the ledger must find it at that revision, and the others their chains'
// specs. `then` gets a result for every step. The reply has a refusal if some were left undecided or their outcome is
// unknown.
void decide_each(Call& call, const WriteOptions& options, std::vector<ledger::Step> steps, PlantPtr plant,
                 Call::OnReply then);

}  // namespace hollowmere::api
