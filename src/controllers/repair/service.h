#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/clocks.h"
#include "job_pool/pool.h"
#include "ledger/command_log.h"
#include "repair/queue.h"

namespace hollowmere::repair {

// A controller's repairs: it runs the queue's rounds on the planner threads, and proposes their commands. Every
// controller keeps the queue, so that a new leader can go on at once; only the leader works on it.
class Service {
 public:
  Service(ledger::CommandLog& log, job_pool::Pool& pool, Sizes sizes = {})
      : log_(log), pool_(pool), queue_(SIZE_MAX, true, sizes), largest_entry_(sizes.largest_entry) {}

  void reset(const ledger::Ledger& ledger);
  void on_change(const ledger::Ledger& ledger, const ledger::StatusChange& change);
  // Their health or mode has changed.
  void on_parts(const ledger::Ledger& ledger, const std::vector<PartIndex>& parts, HostTime now);

  void set_homecoming(bool is_on) { queue_.set_homecoming(is_on); }

  void set_alarmed(bool is_on) { queue_.set_alarmed(is_on); }

  // Takes the next step, if one is due.
  void work(const ledger::Ledger& ledger, HostTime now, bool leading);
  // When work() has something to do though nothing else happens.
  [[nodiscard]] std::optional<HostTime> next_due() const { return next_due_; }
  [[nodiscard]] bool is_idle() const { return !run_; }

 private:
  // A round on its way. Callbacks note what has happened, and work() acts on it.
  struct Run {
    std::shared_ptr<Round> round;
    job_pool::ProgressPtr progress = std::make_shared<job_pool::Progress>();
    std::size_t jobs = 0;      // that have not ended
    std::size_t entries = 0;   // on their way into the log
    bool is_planned = false;   // though a thread that came too late for it may not have ended its job
    bool is_proposed = false;  // all of it
    HostTime proposed_at = kLongAgo;
    bool waits = false;
    // Reports are still gathering. It is planned in case no more come, and is proposed only once that is clear.
    bool is_early = false;
    bool has_failed = false;  // a check, in one of its jobs
  };

  [[nodiscard]] HostTime gathered_at(const ledger::Tables& tables);
  void start(const std::shared_ptr<Round>& round);
  void revoke_overdue(const ledger::Ledger& ledger, HostTime now);
  void propose_what_is_ready(HostTime now);
  void advance(const ledger::Ledger& ledger, HostTime now);

  ledger::CommandLog& log_;
  job_pool::Pool& pool_;
  Queue queue_;
  std::size_t largest_entry_;
  std::shared_ptr<Run> run_;
  std::weak_ptr<const void> net_;  // lives while its entry is on its way
  std::optional<HostTime> next_due_;

  // The links whose reports are gathering, and when the first and the last were reported.
  std::vector<LinkIndex> reported_;
  HostTime first_report_;
  HostTime last_report_;
};

}  // namespace hollowmere::repair
