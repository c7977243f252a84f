#pragma once

#include <deque>
#include <map>
#include <vector>

#include "controller/alterations.h"
#include "controller/proposer.h"
#include "controller/race_gauge.h"
#include "controller/respite.h"
#include "controller/starts.h"

namespace hollowmere::controller {

// Takes clients' writes from their arrival to their reply: plan, propose, and plan again after a lost race.
class Admissions {
 public:
  Admissions(Core& core, Proposer& proposer) : core_(core), proposer_(proposer) {}

  void add(RequestId id, Write write);
  void on_planned(std::uint32_t worker, std::vector<Job> jobs);
  void on_change(const ChainPtr& chain);
  void on_snapshot();

  // Plans a bounded number of the waiting requests.
  void work();
  [[nodiscard]] bool has_work() const;
  void expire();
  [[nodiscard]] std::size_t size() const { return pending_.size() + starts_.size(); }

 private:
  struct Pending {
    Write write;
    Micros arrived = 0;
    bool caught_up = false;  // the ledger here is known to be newer than the request
    int races = 0;
    bool unchecked = false;  // its plan is on its way as a worker made it
  };
  using Iterator = std::map<RequestId, Pending>::iterator;

  struct Parked {
    RequestId request = 0;
    Respite respite;
  };

  [[nodiscard]] std::size_t prefetch_ready() const;
  void take_plan(std::uint32_t worker, Job job);
  void start(Iterator request, bool crowded);
  [[nodiscard]] std::optional<std::uint32_t> idle_worker(const ledger::Decide& decide) const;
  void plan_here(Iterator request, Job job);
  [[nodiscard]] Reply preview(const Job& job) const;
  void propose(Iterator request, ledger::Command command, std::vector<GrantPtr> held);
  void on_fate(RequestId id, CommitResult fate);
  void answer(Iterator request, ledger::Outcome outcome);
  void finish(Iterator request, Reply reply);

  Core& core_;
  Proposer& proposer_;
  std::map<RequestId, Pending> pending_;
  std::deque<RequestId> ready_;
  std::vector<Parked> parked_;
  RaceGauge races_;
  Alterations alterations_;
  Starts starts_{core_};
  std::size_t proposed_ = 0;
  std::vector<std::size_t> busy_;  // steps with each worker
};

}  // namespace hollowmere::controller
