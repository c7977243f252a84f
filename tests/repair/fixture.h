#pragma once

#include <deque>

#include "../ledger/fixture.h"
#include "healing/groomer.h"
#include "job_pool/mirror.h"
#include "model/chain_diff.h"
#include "repair/service.h"
#include "support/inline_workers.h"

namespace hollowmere::repair {

using namespace hollowmere::ledger;

// A leader's repairs on a ledger, with planner threads and a log that move only when they are told to.
class Leader final : public CommandLog {
 public:
  Leader(Ledger& ledger, std::uint32_t threads, Sizes sizes = {})
      : ledger_(ledger), pool_(threads), service_(*this, pool_, sizes) {
    pool_.on_new_ledger(ledger);
    service_.reset(ledger);
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
      for (const Holding& holding : chain->grants) watched_.book(holding.grant);
    }
  }
  ~Leader() { proposed_.clear(); }

  void propose(Command command, Done done) override { proposed_.emplace_back(std::move(command), std::move(done)); }
  void barrier(std::function<void()> done) override { done(); }

  Outcome apply(const Command& command) {
    Outcome outcome = ledger_.apply(command);
    watched_.set_plant(ledger_.tables().plant);
    follow();
    if (std::holds_alternative<SetPlant>(command.action)) pool_.on_new_plant();
    const std::vector<PartIndex> parts = parts_changed_by(command, ledger_.plant());
    pool_.on_parts(parts);
    service_.on_parts(ledger_, parts, now);
    if (grooms) groomer_.on_applied(ledger_.tables(), micros(now));
    return outcome;
  }

  void pass(Micros time) {
    now += Duration(time);
    ledger_.advance(ledger_.tables().time_us + time);
    follow();
  }

  // Works until a command is proposed, or with `goes_on` until nothing is left to do before its commit. Says whether
  // one is proposed.
  bool plan(bool goes_on = false) {
    while (goes_on || proposed_.empty()) {
      service_.set_homecoming(groomer_.is_homecoming(micros(now)));
      service_.work(ledger_, now, true);
      if (grooms) groomer_.tend(ledger_, micros(now), true, service_.is_idle());
      if (workers_rest) break;
      std::vector<job_pool::Finished> finished = workers_.run(pool_.take_tasks(micros(now)));
      jobs += finished.size();
      now += job_time * static_cast<int>(finished.size());
      if (finished.empty()) break;
      for (job_pool::Finished& job : finished) pool_.on_finished(std::move(job));
    }
    return !proposed_.empty();
  }

  // As after a stall of its own, until the agents have answered.
  void set_alarmed(bool is_on) { service_.set_alarmed(is_on); }

  [[nodiscard]] const Repair& proposed() const { return std::get<Repair>(proposed_.front().first.action); }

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
  bool grooms = false;  // as well as it repairs
  bool workers_rest = false;
  Duration job_time{};
  std::size_t jobs = 0;

 private:
  // No revision may be overbooked.
  void follow() {
    const std::vector<StatusChange> changes = ledger_.take_changes();
    pool_.on_changes(changes);
    for (const auto& [before, after] : changes) {
      service_.on_change(ledger_, {before, after});
      if (grooms) groomer_.on_change({before, after}, micros(now));
      for_each_only_in(before, after, [&](const Holding& holding) { watched_.release(*holding.grant); });
      for_each_only_in(after, before, [&](const Holding& holding) { EXPECT_TRUE(watched_.book(holding.grant)); });
    }
  }

  Ledger& ledger_;
  job_pool::Pool pool_;
  Service service_;
  healing::Groomer groomer_{*this, pool_};
  InlineWorkers workers_;
  std::deque<std::pair<Command, Done>> proposed_;
  Occupancy watched_{ledger_.tables().plant};
};

// Each edge node of the small plant holds one chain.
class RepairTest : public ::testing::Test {
 protected:
  using Grants = std::vector<std::pair<NodeIndex, Phase>>;

  explicit RepairTest(const PlantPtr& plant = small_plant()) : ledger(genesis(plant, 1, true)) {}

  Outcome put_on(NodeIndex edge, const std::string& id, std::uint8_t priority, std::int32_t wcet_us = 6'000) {
    Spec spec = chain_spec(id, wcet_us);
    spec.priority = priority;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    return leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  }

  void run_on(NodeIndex edge, const std::string& id, std::uint8_t priority) {
    ASSERT_FALSE(put_on(edge, id, priority).again);
    start(id);
  }

  void start(const std::string& id) {
    obey(
        ledger, id, 0, [&](const Command& command) { leader.apply(command); }, [&](Micros time) { leader.pass(time); });
  }

  void retire(const std::string& id) {
    leader.apply({Decide{.steps = {Retire{id}}}});
    if (ledger.find(id)) start(id);
    leader.pass(50 * kMillisecond);
  }

  void judge(NodeIndex edge, Condition condition, Micros since_us = 0) {
    leader.apply({SetHealth{{{link_part(link_to(edge)), condition, since_us}}}});
  }

  void judge_and_mend(NodeIndex edge, Condition condition, Micros since_us = 0) {
    judge(edge, condition, since_us);
    leader.mend();
  }

  State state(const std::string& id) { return ledger.find(id)->state; }
  std::string reason(const std::string& id) { return ledger.find(id)->trouble.value()->message; }
  Grants grants(const std::string& id, bool fallbacks = false) {
    Grants found;
    for (const Holding& holding : ledger.find(id)->grants) {
      if (holding.grant->is_fallback() == fallbacks) found.emplace_back(edge_of(holding), holding.phase);
    }
    return found;
  }

  Ledger ledger;
  Leader leader{ledger, 2};
};

}  // namespace hollowmere::repair
