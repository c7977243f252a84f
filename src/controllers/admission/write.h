#pragma once

// A client's change of the ledger, and the answer to it.

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "job_pool/progress.h"
#include "ledger/command.h"

namespace hollowmere::admission {

using RequestId = std::uint64_t;

inline constexpr std::size_t kMaxAtomicSteps = 10'000;
inline constexpr const char* kTooFast = "requests come faster than this controller decides them; try again";
inline constexpr const char* kReadAgain = "the plant that it was read against";

// A Decide with only moves is answered when they are over, and gives `moved`.
// Otherwise it is a Decide without plans, a SetMode or a SetPlant. A changeover that is not atomic is one Write for
// each change, unless it is a dry run. Gives `results`, one for each step; on a refusal only the step at fault has one.
struct Write {
  ledger::Command command;
  // Plans every step of a Decide, goes on past refusals, and reserves nothing. A planned status has revision 0;
  // a step that would change nothing gives the present status. `refusal` is left unset.
  bool dry_run = false;
  // Answers once its chains run, or have been replaced or ended. An atomic changeover also waits for its commit.
  bool wait_running = false;
  bool bulk = false;  // one of many that a client sent together, so other clients' writes go first
  // May be null. It counts the planned steps of a long request, and abandoning it ends the planning.
  job_pool::ProgressPtr progress;
  bool make_room = false;  // other chains may be moved so that its puts fit; gives `moved`
  bool draft = false;      // a dry run that explains no refusal, and gives `draft` instead of results
  // May be null. Once it is set, the request is answered `busy` unless its planning has begun.
  std::shared_ptr<const std::atomic<bool>> client_left;
  // May be null. The ledger does not know the files' tokens, so nothing more is proposed once this is set.
  std::shared_ptr<const std::atomic<bool>> token_replaced;
  // May be null. If the ledger has another plant than this when it is planned, it is answered `stale_revision` with
  // the field kReadAgain, and nothing is decided.
  PlantPtr read_against;
  // May be null. It is the answer, and nothing is done, unless the write's key has been decided before.
  RefusalPtr objection;
  // The request as release 0.5.0 knew it, which left some fields out. It is tried after the command's claim, since the
  // key may have been stored by that release.
  std::optional<ledger::Claim> former_claim;
};

struct Result {
  ChainPtr status;
  RefusalPtr refusal;
  ChangeId change = 0;       // that the request has made, or has found made
  bool interrupted = false;  // the chain has had to give up its old room, or in a dry run would
};

struct Answer {
  RefusalPtr refusal;  // null on success
  Revision revision = 0;
  bool repeated = false;  // this is the first decision for a key, told again
  std::vector<Result> results;
  std::vector<ChangeId> changes;                // as ledger::Outcome::changes
  std::vector<std::string> moved;               // the other chains that were moved, or would be
  std::shared_ptr<const ledger::Decide> draft;  // with the grants that were found
};

}  // namespace hollowmere::admission
