#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "admission/advisor.h"
#include "admission/deferral.h"
#include "admission/nominated_room.h"
#include "admission/pending.h"
#include "admission/plant_change.h"
#include "admission/queue.h"
#include "admission/right_of_way.h"
#include "admission/starts.h"
#include "job_pool/pool.h"
#include "ledger/command_log.h"

namespace hollowmere::admission {

// Takes clients' writes from their arrival to their answer. There is one way into the log: a planner thread plans, this
// proposes, and the ledger rechecks in log order. A plan that has lost a race takes the same way again.
class Admissions {
 public:
  struct Counters {
    std::uint64_t plans = 0;
    std::uint64_t lost_races = 0;
  };

  // This is controller `self` of `members`.
  Admissions(Context& context, ledger::CommandLog& log, job_pool::Pool& pool, std::uint32_t self, std::uint32_t members)
      : context_(context), log_(log), pool_(pool), self_(self), members_(members) {}

  // A dry run sees the ledger as it is here, so the caller first lets it catch up.
  void add(RequestId id, Write write);
  // For every command in the log.
  void on_applied(const ledger::RareEffects& effects);
  void on_change(const ChainPtr& chain);
  // Their health may have changed.
  void on_parts(std::span<const PartIndex> parts) { deferrals_.on_parts(parts); }
  void on_new_ledger();

  // Starts a bounded number of the waiting requests.
  void work();
  [[nodiscard]] bool has_work() const;
  // When work() next has an answer to give, though nothing happens.
  [[nodiscard]] Micros next_due() const { return advisor_.next_expiry(); }
  // Some tens of times a second: wakes deferred requests, refuses overdue ones, and passes progress on.
  void tend();

  [[nodiscard]] std::int64_t room_for_puts() const { return ready_.room(Queue::with_puts); }
  [[nodiscard]] std::size_t size() const { return pending_.size() + starts_.size(); }
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  using Iterator = std::map<RequestId, Pending>::iterator;

  [[nodiscard]] Iterator find(RequestId id);
  void forget(Iterator entry);
  // It goes before those that have had no turn.
  void requeue(Iterator entry);
  // By default until the next call of tend().
  void defer(Iterator entry, Deferral deferral = {});
  void start(Iterator entry);
  void note_moves(Pending& pending, const std::vector<std::string>& ids);
  [[nodiscard]] bool waits_for_moves(Pending& pending);
  [[nodiscard]] bool waits_for_change(Pending& pending) const;
  void turn_away(RequestId id, std::string why);
  // Through the log if it has a key, so that the key's first decision stands, whichever that is.
  void refuse(Iterator entry, RefusalPtr refusal);
  void plan(Iterator entry);
  void on_planned(RequestId id, job_pool::Hold hold, const std::shared_ptr<Answer>& previewed);
  void go_on(RequestId id, job_pool::Hold hold, Answer* previewed, const std::vector<Result>& advised);
  void settle_refusals();
  void propose(Iterator entry, ledger::Command command, job_pool::Hold hold);
  [[nodiscard]] bool is_key_proposed(const Pending& pending) const;
  void on_committed(RequestId id, ledger::CommitResult result);
  void answer(Iterator entry, ledger::Outcome outcome);
  void watch_long_job(Iterator entry);
  void finish(Iterator entry, Answer answer);

  Context& context_;
  ledger::CommandLog& log_;
  job_pool::Pool& pool_;
  std::uint32_t self_;
  std::uint32_t members_;

  std::map<RequestId, Pending> pending_;
  absl::flat_hash_map<RequestId, Iterator> by_id_;  // a search of the tree would wait for memory at every level
  Queue ready_;
  std::vector<std::pair<RequestId, Deferral>> deferred_;
  std::vector<RequestId> unsure_;
  std::size_t proposed_ = 0;
  Micros alarmed_at_ = -kNever;  // until then, the report of a trial's end may have been held up
  Deferrals deferrals_{context_};
  RightOfWay right_of_way_;
  NominatedRoom nominated_{pool_};
  Advisor advisor_{context_, pool_};
  PlantChanges plant_changes_;
  Starts starts_{context_};
  Counters counters_;
};

}  // namespace hollowmere::admission
