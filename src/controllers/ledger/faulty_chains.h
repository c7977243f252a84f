#pragma once

// A client's request at which a check fails is refused (base/containment.h). Verdicts, repairs and the passing of time
// cannot be refused, so the leader decides them again without the chain at fault.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <string>

#include "model/chain.h"

namespace hollowmere::ledger {

// Each failed check costs a new Decider, so what has failed is not tried again sooner than this.
inline constexpr Micros kRestAfterFault = 10 * kSecond;

// Only the leader knows these. The log holds the effects, and another leader finds the same faults for itself.
struct FaultyChains {
  // Until that plant time, agents' reports on the chain are dropped. So are its repairs, but the last revokes it.
  absl::btree_map<std::string, Micros> resting;
  // For one log entry, no verdict or timed step applies a rule to these. Each stays as it is if it can do without, and
  // is revoked otherwise.
  absl::btree_set<std::string> passed_over;
  // Until that plant time no timed step is taken, since a check has failed in one and no single chain is to blame.
  Micros time_rests_until_us = 0;

  [[nodiscard]] bool empty() const { return resting.empty() && passed_over.empty() && time_rests_until_us == 0; }
};

}  // namespace hollowmere::ledger
