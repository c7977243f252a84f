#pragma once

#include <absl/container/btree_map.h>
#include <deque>
#include <map>
#include <vector>

#include "controller/alteration.h"
#include "controller/proposer.h"

namespace hollowmere::controller {

// Takes clients' writes from their arrival to their reply: plan, propose, and plan again after a lost race.
class Admissions {
 public:
  Admissions(Core& core, Proposer& proposer) : core_(core), proposer_(proposer), busy_(core.settings.workers) {}

  void add(RequestId id, Write write);
  void on_planned(std::uint32_t worker, std::vector<Job> jobs);
  void on_change(const ChainPtr& chain);
  // After a snapshot, which skips changes.
  void recheck_waiters();

  // Plans a bounded number of the waiting requests.
  void work();
  [[nodiscard]] bool has_work() const;
  void expire();
  [[nodiscard]] std::size_t size() const { return pending_.size(); }

 private:
  struct Pending {
    Write write;
    Micros arrived = 0;
    bool caught_up = false;  // the ledger here is known to be newer than the request
    int races = 0;
    // Set once it is decided and waits for its chains to run.
    std::optional<Reply> reply;
    std::size_t starting = 0;
    Micros patience = 0;
  };
  using Iterator = std::map<RequestId, Pending>::iterator;

  // A request that is planned again at `until`, or as soon as there is a verdict on the part.
  struct Parked {
    RequestId request = 0;
    Micros until = 0;
    std::optional<PartIndex> doubted;
  };

  struct Waiter {
    RequestId request = 0;
    std::size_t step = 0;
  };

  [[nodiscard]] std::size_t prefetch_ready() const;
  void take_plan(std::uint32_t worker, Job job);
  void start(Iterator request, bool crowded);
  [[nodiscard]] std::optional<std::uint32_t> idle_worker(const ledger::Decide& decide) const;
  bool must_let_frames_pass(Iterator request);
  void restart_alterations(const Chain* chain);
  void plan_here(Iterator request, Job job);
  [[nodiscard]] std::optional<Parked> worth_waiting(Iterator request, const ledger::Decide& decide) const;
  [[nodiscard]] Reply preview(const Job& job) const;
  void propose(Iterator request, ledger::Command command, std::vector<GrantPtr> held);
  void on_fate(RequestId id, Fate fate);
  void answer(Iterator request, ledger::Outcome outcome);
  void finish(Iterator request, Reply reply);

  Core& core_;
  Proposer& proposer_;
  std::map<RequestId, Pending> pending_;
  std::deque<RequestId> ready_;
  std::vector<Parked> parked_;
  std::map<RequestId, Alteration> alterations_;
  std::size_t proposed_ = 0;
  std::vector<std::size_t> busy_;  // steps with each worker
  absl::btree_map<std::string, std::vector<Waiter>> waiters_;
};

}  // namespace hollowmere::controller
