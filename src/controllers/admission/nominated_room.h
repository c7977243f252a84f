#pragma once

#include <utility>
#include <vector>

#include "job_pool/pool.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {

// Keeps this controller's planners off the room that the ledger has nominated, whoever asked for it.
class NominatedRoom {
 public:
  explicit NominatedRoom(job_pool::Pool& pool) : pool_(pool) {}

  // After anything that may have begun or ended a nomination.
  void follow(const ledger::Tables& tables);
  // A new ledger has made the holds lapse.
  void forget() { held_.clear(); }

 private:
  job_pool::Pool& pool_;
  std::vector<std::pair<ledger::NominationPtr, job_pool::Hold>> held_;  // in the ledger's order
};

}  // namespace hollowmere::admission
