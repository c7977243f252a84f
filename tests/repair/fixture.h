#pragma once

#include <deque>

#include "../ledger/fixture.h"
#include "model/chain_diff.h"
#include "planning/mirror.h"
#include "repair/service.h"
#include "support/inline_workers.h"

namespace hollowmere::repair {

using namespace hollowmere::ledger;

// A leader's repairs on a ledger, with planner threads and a log that move only when they are told to.
class Leader final : public CommandLog {
 public:
  Leader(Ledger& ledger, std::uint32_t threads) : ledger_(ledger), pool_(threads) {
    pool_.on_new_ledger(ledger);
    service_.reset(ledger);
  }
  ~Leader() { proposed_.clear(); }

  void propose(Command command, Done done) override { proposed_.emplace_back(std::move(command), std::move(done)); }
  void barrier(std::function<void()> done) override { done(); }

  Outcome apply(const Command& command) {
    Outcome outcome = ledger_.apply(command);
    follow();
    const std::vector<PartIndex> parts = parts_changed_by(command, ledger_.plant());
    pool_.on_parts(parts);
    service_.on_parts(ledger_, parts, now);
    return outcome;
  }

  void pass(Micros time) {
    now += Duration(time);
    ledger_.advance(ledger_.tables().time_us + time);
    follow();
  }

  // Works until a command is proposed, and says whether one is.
  bool plan() {
    while (proposed_.empty()) {
      service_.work(ledger_, now, true);
      std::vector<planning::Finished> finished = workers_.run(pool_.take_tasks(micros(now)));
      jobs += finished.size();
      now += job_time * static_cast<int>(finished.size());
      if (finished.empty()) break;
      for (planning::Finished& job : finished) pool_.on_finished(std::move(job));
    }
    return !proposed_.empty();
  }

  void commit() {
    const auto [command, done] = std::move(proposed_.front());
    proposed_.pop_front();
    done({CommitResult::applied, apply(command)});
  }

  // Gives the reports time to gather, and makes every repair that is due then.
  void mend() {
    now += std::chrono::milliseconds(10);
    while (plan()) commit();
  }

  HostTime now;
  Duration job_time{};
  std::size_t jobs = 0;

 private:
  // No revision may be overbooked.
  void follow() {
    const std::vector<Change> changes = ledger_.take_changes();
    pool_.on_changes(changes);
    for (const auto& [before, after] : changes) {
      service_.on_change(ledger_, *after);
      for_each_only_in(before, after, [&](const Holding& holding) { watched_.release(*holding.grant); });
      for_each_only_in(after, before, [&](const Holding& holding) { EXPECT_TRUE(watched_.book(holding.grant)); });
    }
  }

  Ledger& ledger_;
  planning::Pool pool_;
  Service service_{*this, pool_};
  InlineWorkers workers_;
  std::deque<std::pair<Command, Done>> proposed_;
  Occupancy watched_{ledger_.tables().plant};
};

}  // namespace hollowmere::repair
