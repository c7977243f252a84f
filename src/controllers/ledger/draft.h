#pragma once

// A command changes a chain in three steps: it takes a draft of the status, edits the draft's versions, and publishes
// it. Publishing settles the draft, and sums its versions up in the next status.

#include <absl/container/inlined_vector.h>

#include "ledger/tables.h"

namespace hollowmere::ledger {

struct Draft : ChainRecord, Versions {
  struct Held {
    Version* version = nullptr;
    Holding* holding = nullptr;
  };

  explicit Draft(const Chain& chain);
  // For an id that the ledger does not know. Its committed version is a retired one.
  explicit Draft(const SpecPtr& spec);

  // The committed version, and then those of its changes.
  [[nodiscard]] absl::InlinedVector<Version*, 3> all_versions();
  // The version that has the frames. Null if the chain is over, or has stopped for a change that retires it.
  [[nodiscard]] Version* with_frames();
  // Null if it has none such.
  [[nodiscard]] Version* version_of(Revision generation);
  [[nodiscard]] Held find_grant(GrantId grant);
};

// Works out all that follows from the draft and the tables: the sources' orders, who has the frames, each version's
// state and the sinks' duty. `before` is the last status, or null. Settling twice changes nothing more.
void settle(const Tables& tables, const Chain* before, Draft& chain);

// Whether the settled draft would look the same as that status to clients and agents.
bool same_status(const Chain& before, const Draft& after);

Chain status_of(const Tables& tables, Draft chain);

}  // namespace hollowmere::ledger
