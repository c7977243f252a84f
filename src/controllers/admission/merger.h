#pragma once

#include "job_pool/pool.h"
#include "ledger/command_log.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {

// Merges thinned-out batches (merging.h) in the background, a round at a time. Every controller notes what has
// happened, so that a new leader can go on; only the leader works.
class Merger {
 public:
  Merger(ledger::CommandLog& log, job_pool::Pool& pool) : log_(log), pool_(pool) {}

  void on_new_ledger(const ledger::Tables& tables, Micros now);
  void on_change(const ledger::Change& change, Micros now);
  // Starts a round if one is due. It need not be called at any exact time.
  void tend(Micros now, bool leading);

 private:
  void thin_out(Micros now);
  void rest_until(Micros time) { due_ = std::max(due_, time); }

  ledger::CommandLog& log_;
  job_pool::Pool& pool_;
  bool is_thinned_ = false;  // a seat has been freed since the last round began
  Micros due_ = 0;
  job_pool::ProgressPtr round_;  // while it is planned or proposed
  Micros began_ = 0;
  bool has_ended_ = false;
};

}  // namespace hollowmere::admission
