#pragma once

// What a client's request means for each of its chains, as the ledger stands. Nothing here changes anything.

#include <absl/container/inlined_vector.h>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

class Ledger;

// One step of a request.
struct Wish {
  const Put* put = nullptr;  // null for a retire
  ChainPtr chain;            // null for a new id
  // The chain's part in the open change that the request may supersede: the timed one for a timed request, and
  // otherwise the immediate one.
  const Candidate* candidate = nullptr;
  bool is_paired = false;    // the request retires the chain and puts it again
  bool keeps_timed = false;  // it is the retire of such a pair, whose put only interrupts the chain
  bool is_met = false;       // the chain is as it asks, or its open change is about to make it so
  bool supersedes = false;   // the request replaces that open change as a whole
  bool readmits = false;     // it only asks again for the spec which that change has given a chain that is revoked now

  // It passes from the open change to the request's own, with no switch back.
  [[nodiscard]] bool is_carried_over() const;
  // Exactly one wish for each chain says what becomes of it. In a pair, that is the put.
  [[nodiscard]] bool is_last_word() const { return !is_paired || put != nullptr; }
  // Of a put: the chain inherits no state from whatever has had its id.
  [[nodiscard]] bool begins_a_life() const;
};

using Wishes = absl::InlinedVector<Wish, 1>;

// A retired chain that holds nothing means the same to a request as a new id, and is taken for one. Only to make the
// request is its status needed, which is slow to find.
Wishes wishes_of(const Ledger& ledger, const Decide& decide, bool with_retired = false);

// A put of a spec that its chain has a version for needs no new grants.
bool needs_no_plan(const Decide& decide, const Wish& wish);
// A put keeps such a version until its successor is proven. Any other has shown nothing yet, and is simply replaced.
bool is_worth_keeping(const Version& version);
// No frame that counts depends on the grant, so a newer put may take its room. A repair of a chain that is out does
// count.
bool has_not_begun(const Chain& chain, const Holding& holding);
// Whether the request is a change that can fail later, if it fits beside the old versions. Any other is committed at
// once.
bool can_fail_later(const Decide& decide, const Wishes& wishes);
// The first step that names a chain of an open change which the request does not supersede. Null if none does.
const Wish* first_conflict(const Decide& decide, const Wishes& wishes);

// The grants whose room the request may take if it has to, so that they stop with no drain. Without `interrupts`, those
// are only the ones that no program would miss.
std::vector<GrantPtr> reusable_by(const Decide& decide, const Wishes& wishes, bool interrupts);

}  // namespace hollowmere::ledger
