#pragma once

// Changes as clients see them: the ledger's record of each, with what its chains still wait for.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <set>
#include <string>
#include <vector>

#include "api/call.h"
#include "api/census.h"
#include "api/json.h"

namespace hollowmere::api {

// As waits_for, but names an agent that is out of touch if that is why a grant does not start.
std::string cause_of_wait(const ledger::Tables& tables, const Chain& chain);

// What a change's chains have yet to do.
struct Outstanding {
  absl::flat_hash_set<std::string> members;  // the chains that are still in it
  std::set<std::string> unconfirmed;         // sources
  std::set<std::string> untested;            // programs
  std::string waiting_chain;                 // the first by id of those that wait
  std::string waits_for;                     // what that one waits for
  std::size_t waiting = 0;                   // how many chains do
  bool is_idle = false;                      // no real frame reaches some untested program
  Micros startup_us = 0;                     // the longest that one of its new specs takes to load

  // Such as "weld waits for cam-1 to confirm its order, and 2 more chains wait". Empty if none does.
  [[nodiscard]] std::string account() const;
};

class OutstandingByChange {
 public:
  OutstandingByChange(const ledger::Tables& tables, const Census& census);
  [[nodiscard]] const Outstanding& of(ChangeId change) const;

 private:
  absl::flat_hash_map<ChangeId, Outstanding> by_change_;
};

// Oldest first.
std::vector<ledger::ChangePtr> open_changes(const ledger::Tables& tables);

// The member "changes", with the oldest so many of the open ones. Each names at most as many chains.
void add_open_changes(Object& out, const ledger::Tables& tables, const Census& census, std::size_t most);
// "ended_changes": the last that were timed, tried real programs or were aborted, newest first.
void add_ended_changes(Object& out, const ledger::Tables& tables, const Census& census, std::size_t most);

// After a cancel: goes on once those changes are `aborted`, or after the moment that a healthy plant needs for that.
// `then` is given the HTTP status that tells the two apart.
using AfterAbort = std::function<void(Call&, const ledger::Tables&, unsigned status)>;
void await_aborts(Call& call, const std::vector<ChangeId>& changes, const AfterAbort& then);
// The member "changes", with those of them that are still kept.
void add_changes(Object& out, const Context& context, const ledger::Tables& tables, const std::vector<ChangeId>& ids);

}  // namespace hollowmere::api
