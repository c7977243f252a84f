#pragma once

#include <absl/container/flat_hash_set.h>
#include <span>

#include "model/grant.h"

namespace hollowmere::ledger {

// Which of the yielding grants have to go, now that a request's new grants are booked over them. Each gets its room
// back in turn if that is still free and `can_run` agrees, so those in front are spared first. `books` is the ledger's
// occupancy, or the planner of a dry run. All the grants are booked in it, before and after.
absl::flat_hash_set<GrantPtr> crowded_out(auto& books, std::span<const GrantPtr> yielding, const auto& can_run) {
  absl::flat_hash_set<GrantPtr> out;
  for (const GrantPtr& grant : yielding) books.release(*grant);
  for (const GrantPtr& grant : yielding) {
    if (books.book(grant) && can_run(*grant)) continue;
    books.release(*grant);
    out.insert(grant);
  }
  for (const GrantPtr& grant : yielding) {
    if (out.contains(grant)) books.book(grant);
  }
  return out;
}

}  // namespace hollowmere::ledger
