#pragma once

// The planning of one request, for the cluster and for `schedule` alike. It reads no clock and keeps no state.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <optional>
#include <vector>

#include "admission/write.h"
#include "ledger/ledger.h"
#include "planner/planner.h"

namespace hollowmere::admission {

// Advice makes so many plans to see whether making room would help.
inline constexpr std::int64_t kPlansForAdvice = 40;

// A request, with all that its planning needs to know of the ledger besides what is booked.
struct Request {
  ledger::Decide decide;  // gets its grants or refusals
  bool dry_run = false;
  bool make_room = false;
  bool explain = true;          // as in planner::PlanOptions
  bool stays_booked = false;    // a draft whose grants are about to be put, so releasing them would be in vain
  bool starts_threads = false;  // as in TogetherOptions
  std::int64_t plans_for_advice = kPlansForAdvice;

  bool resumes = false;  // the ledger has taken its last plan, so the later waves of that plan still stand

  // These keep racing planners apart. They change where a chain goes, never whether it is admitted.
  std::uint32_t shares = 1;  // as in planner::PlanOptions
  std::uint32_t share = 0;
  std::optional<std::uint64_t> scatter;  // a random number, which picks the phase that is tried first

  // Set by read_ledger.
  PlantPtr plant;
  std::vector<ChainPtr> present;   // for each step: its chain's status; null if unknown, or retired by an earlier step
  std::vector<bool> unchanged;     // as Ledger::unchanged
  std::vector<GrantPtr> reusable;  // as Ledger::reusable
  std::vector<RefusalPtr> mismatches;  // as Ledger::mismatch and Ledger::untimely; only in a dry run
  // For each step of a dry run: the ledger's refusal if its chain's present room is taken. Usually null.
  std::vector<RefusalPtr> if_interrupted;
  absl::flat_hash_set<GrantId> closed;  // those grants of `present` whose paths take no new ones
  ledger::NominationPtr nomination;     // one of those for its ids, or null
  std::vector<GrantPtr> nominated;      // the room of those; the planner has them booked, as holds

  // Set by plan_request in a dry run: those of `reusable` that are in the way of its grants.
  absl::flat_hash_set<GrantPtr> reused;

  // Set by note_draining: it is refused, but would not be without the draining grants of its refused chain.
  bool fits_once_drained = false;

  [[nodiscard]] bool is_all_or_none() const { return !dry_run || decide.changeover; }
  // The puts of a changeover that is not atomic are decided one by one, so none can count on another's old grants.
  [[nodiscard]] bool reuses_apart() const { return !is_all_or_none() && explain && decide.steps.size() > 1; }
};

// Makes the request one for this ledger. Of an earlier planning it keeps the grants that the ledger could still take.
void read_ledger(const ledger::Ledger& ledger, Request& request);
// Empty unless the request reuses them apart.
absl::flat_hash_map<std::string_view, std::vector<GrantPtr>> reusable_by_chain(const Request& request);

// Plans the puts as a whole, and tries first the grants that they come with. The planner must mirror the ledger that
// was read. If all are placed and it is no dry run, or with `stays_booked`, their grants stay booked and are returned.
std::vector<GrantPtr> plan_request(planner::Planner& planner, Request& request, job_pool::Progress& progress);

// For a request that has just been planned. It leaves the planner as it was.
void note_draining(planner::Planner& planner, Request& request, job_pool::Progress& progress);

// A changeover that is not atomic is first drafted as a whole, in a dry run. Its steps are then decided one by one, in
// turns: first all that the draft has placed, and then the other puts by priority. A turn begins when the last is over.
int turn_of(const ledger::Step& drafted);

// Of all its puts and moves.
std::vector<GrantPtr> grants_of(const ledger::Decide& decide);

// What a planned dry run would do, step by step.
std::vector<Result> preview(const Request& request);

}  // namespace hollowmere::admission
