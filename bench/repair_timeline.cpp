// Shows where the time of one large failure goes. It runs a leader's repairs, its planner threads and its decider with
// no network and no agents: verdicts come at their earliest, and a commit and a start take fixed times. Its clock moves
// by each thread's processor time, as if each had a core, so a busy machine changes the result little.
// The failure is the scenario's first, and the load is its puts at 0.
//
//   bench/failover/large_failures.py --write /tmp/cases
//   repair_timeline /tmp/cases/halls-90 --planners 4 --rounds

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <ctime>
#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "format/read.h"
#include "ledger/decider.h"
#include "ledger/grants/roster.h"
#include "model/timers.h"
#include "repair/rehearsal.h"
#include "repair/service.h"
#include "workload/plan_put.h"

namespace hollowmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDetection = 47ms;
constexpr Duration kCommit = 2ms;
constexpr Duration kStart = 12ms;
constexpr Duration kLongestRun = 20s;

double thread_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
}

// One thread's account.
struct Core {
  // Gives the time at which work that comes at `now` is done.
  Duration run(Duration now, const std::function<void()>& work) {
    const double began = thread_ms();
    work();
    const double took_ms = thread_ms() - began;
    busy_ms += took_ms;
    return free_at = std::max(free_at, now) + Duration(std::lround(1e3 * took_ms));
  }

  Duration free_at{};
  double busy_ms = 0;
};

std::string spread_of(std::vector<double> ms) {
  if (ms.empty()) return "none";
  std::ranges::sort(ms);
  return fmt::format("{} after {:.0f}/{:.0f}/{:.0f} ms", ms.size(), ms[ms.size() / 2], ms[ms.size() * 99 / 100],
                     ms.back());
}

class Leader final : ledger::CommandLog {
 public:
  Leader(ledger::Tables tables, std::uint32_t planners, bool prints_rounds)
      : ledger_(std::move(tables)),
        decider_(ledger_.frozen_tables(), ledger::kRemembered),
        pool_(planners),
        prints_rounds_(prints_rounds) {
    for (job_pool::WorkerIndex index = 0; index < job_pool::lanes_of_workers(planners).size(); ++index)
      workers_.push_back({job_pool::Worker(index)});
    pool_.on_new_ledger(ledger_);
    repairs_.reset(ledger_);
    tasks_ = pool_.take_tasks(0);
    run_tasks();
    for (Worker& worker : workers_) worker.core = {};
  }

  void fail(const std::vector<PartIndex>& broken, bool ends_when_settled) {
    for (const auto& [condition, after] :
         {std::pair(Condition::suspect, kDetection), std::pair(Condition::down, timers::kDownAfter),
          std::pair(Condition::failed, timers::kFailAfter)}) {
      ledger::SetHealth set;
      for (const PartIndex part : repair::silenced_by(ledger_.plant(), broken))
        set.verdicts.push_back({part, condition, since_us_});
      events_.emplace(after, [this, set] { propose({set}, {}); });
    }
    const auto is_over = [&] {
      return out_.empty() &&
             (ends_when_settled ? now_ > timers::kFailAfter : now_ >= timers::kPromise && repairs_.is_idle());
    };
    while (now_ < kLongestRun && !is_over()) {
      now_ = std::max(now_, std::min(now_ + 1ms, events_.empty() ? kLongestRun : events_.begin()->first));
      now_ = own_.run(now_, [this] {
        while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
        repairs_.work(ledger_, HostTime(now_), true);
        tasks_ = pool_.take_tasks(now_.count());
      });
      decide_proposals();
      run_tasks();
    }
  }

  void report() const {
    std::vector<double> running;
    std::vector<double> revoked;
    std::string by_priority;
    std::map<int, int> priorities;
    for (const auto& [id, ms] : settled_ms_) {
      const ChainPtr chain = ledger_.find(id);
      (chain->over() ? revoked : running).push_back(ms);
      priorities[chain->spec->priority] += chain->over() ? 1 : 0;
    }
    for (const auto& [priority, count] : priorities) by_priority += fmt::format(" {}:{}", priority, count);
    std::string planners;
    for (std::size_t index = 0; index < pool_.width(job_pool::Lane::repair); ++index)
      planners += fmt::format(" {:.0f}", workers_[index].core.busy_ms);
    std::size_t lacking = 0;
    ledger_.tables().chains.for_each([&](const ChainPtr& chain) {
      lacking += chain && !chain->over() && (chain->protection_missing || chain->standby_missing) ? 1 : 0;
    });
    fmt::print("running: {}; revoked: {}; still out: {}; lacking protection: {}\n", spread_of(running),
               spread_of(revoked), out_.size(), lacking);
    fmt::print("revoked by priority:{}\n", by_priority);
    fmt::print("{} entries, done after {:.0f} ms; processor ms: controller {:.0f}, decider {:.0f}, planners{}\n",
               rounds_, elapsed_ms(), own_.busy_ms, deciding_.busy_ms, planners);
  }

 private:
  struct Worker {
    job_pool::Worker planner;
    Core core;
    std::vector<job_pool::Finished> finished;
  };

  [[nodiscard]] double elapsed_ms() const { return static_cast<double>(now_.count()) / 1e3; }

  void propose(ledger::Command command, Done done) override {
    if (const auto* repair = std::get_if<ledger::Repair>(&command.action)) note_round(*repair);
    proposals_.emplace_back(std::move(command), std::move(done));
  }
  void barrier(std::function<void()> done) override { done(); }

  void note_round(const ledger::Repair& repair) {
    ++rounds_;
    const auto revocations =
        std::ranges::count_if(repair.items, [](const auto& item) { return bool(item.revocation); });
    if (prints_rounds_)
      fmt::print("{:7.1f} ms: {} placed, {} revoked; {} out\n", elapsed_ms(), std::ssize(repair.items) - revocations,
                 revocations, out_.size());
  }

  ledger::Outcome apply(const ledger::Effects& effects) {
    ledger::Outcome outcome = ledger_.replay(effects);
    const std::vector<ledger::StatusChange> changes = ledger_.take_changes();
    pool_.on_changes(changes);
    for (const ledger::StatusChange& change : changes) {
      repairs_.on_change(ledger_, change);
      follow(change);
    }
    const std::vector<PartIndex> parts = effects.rare ? effects.rare->parts : std::vector<PartIndex>();
    pool_.on_parts(parts);
    repairs_.on_parts(ledger_, parts, HostTime(now_));
    return outcome;
  }

  // Notes who is out, and starts new grants as the agents would.
  void follow(const ledger::StatusChange& change) {
    const Chain& chain = *change.after;
    if (chain.state == State::displaced) {
      out_.insert(chain.id());
    } else if (chain.state != State::admitted &&
               (out_.erase(chain.id()) > 0 || (chain.over() && !change.before->over()))) {
      settled_ms_[chain.id()] = elapsed_ms();
    }
    for (const Holding& holding : chain.grants) {
      if (holding.phase != Phase::installing || !starting_.insert(holding.id).second) continue;
      const Micros start_us = Cycles(*holding.grant).first_release(0, since_us_ + (now_ + kStart).count());
      const ledger::Started started{chain.id(), holding.id, start_us + holding.grant->release_us};
      events_.emplace(now_ + kStart, [this, started] { propose({started}, {}); });
    }
  }

  void decide_proposals() {
    for (auto& [command, done] : std::exchange(proposals_, {})) {
      const auto effects = std::make_shared<std::vector<ledger::Effects>>();
      const Duration decided_at = deciding_.run(now_, [&, &command = command] {
        effects->push_back(decider_.advance(since_us_ + std::max(now_, deciding_.free_at).count(), 0));
        effects->push_back(decider_.decide(command));
      });
      events_.emplace(decided_at + kCommit, [this, effects, done = std::move(done)] {
        apply(effects->front());
        const ledger::Outcome outcome = apply(effects->back());
        if (done) done({ledger::CommitResult::applied, outcome});
      });
    }
  }

  // The jobs of one round share its groups out among them, so they must really run at once.
  void run_tasks() {
    const auto is_job = [](const job_pool::Task& task) { return std::holds_alternative<job_pool::task::Run>(task); };
    std::atomic<std::ptrdiff_t> unready =
        std::ranges::count_if(tasks_, [&](const auto& own) { return std::ranges::any_of(own, is_job); });
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < tasks_.size(); ++index) {
      if (tasks_[index].empty()) continue;
      auto& worker = workers_[index];
      threads.emplace_back([&, &own = tasks_[index]] {
        for (job_pool::Task& task : own) {
          if (is_job(task)) --unready;
          while (is_job(task) && unready > 0) std::this_thread::yield();
          worker.core.run(now_, [&] {
            if (auto finished = worker.planner.run(std::move(task))) worker.finished.push_back(std::move(*finished));
          });
        }
      });
    }
    threads.clear();
    for (Worker& worker : workers_) {
      for (job_pool::Finished& finished : std::exchange(worker.finished, {}))
        events_.emplace(worker.core.free_at, [this, finished] { pool_.on_finished(finished); });
    }
  }

  ledger::Ledger ledger_;
  ledger::Decider decider_;
  job_pool::Pool pool_;
  repair::Service repairs_{*this, pool_};
  const bool prints_rounds_;
  const Micros since_us_ = ledger_.tables().time_us;
  Duration now_{};  // since the failure, on the controller's thread
  absl::flat_hash_set<std::string> out_;
  absl::flat_hash_map<std::string, double> settled_ms_;
  absl::flat_hash_set<GrantId> starting_;
  std::size_t rounds_ = 0;
  std::multimap<Duration, std::function<void()>> events_;  // for the controller's thread
  std::vector<std::pair<ledger::Command, Done>> proposals_;
  std::vector<std::vector<job_pool::Task>> tasks_;  // by worker
  Core own_;
  Core deciding_;
  std::deque<Worker> workers_;
};

// Loading the site takes longer than its failure, so the ledger is kept beside the scenario.
ledger::Tables loaded(const std::filesystem::path& folder, const PlantPtr& plant, const std::vector<Event>& events) {
  const std::filesystem::path kept = folder / "ledger.bin";
  if (!exists(kept)) {
    job_pool::Progress progress;
    repair::Rehearsal rehearsal(ledger::genesis(plant, 1, true), progress);
    for (const Event& event : events) {
      if (event.op == Event::Op::put && event.at_ms == 0)
        rehearsal.apply({lab::plan_put(rehearsal.ledger(), rehearsal.planner(), event.chain)});
    }
    rehearsal.pass_until(rehearsal.ledger().tables().time_us + 10 * kSecond);
    std::ofstream(kept, std::ios::binary) << ledger::encode_tables(rehearsal.ledger().tables());
  }
  std::ifstream file(kept, std::ios::binary);
  return ledger::decode_tables(std::string(std::istreambuf_iterator<char>(file), {}));
}

// As `what-if` would: each step of the verdict gets all the time that it needs.
void report_unhurried(const ledger::Tables& tables, const std::vector<PartIndex>& broken) {
  job_pool::Progress progress;
  repair::Rehearsal rehearsal(repair::scratch_copy(tables, true), progress, 0);
  const double began = thread_ms();
  std::map<int, int> priorities;
  int revoked = 0;
  for (const ChainPtr& chain : rehearsal.fail(broken)) {
    const int is_over = rehearsal.ledger().find(chain->id())->over() ? 1 : 0;
    priorities[chain->spec->priority] += is_over;
    revoked += is_over;
  }
  fmt::print("unhurried: {} revoked, in {:.0f} ms of processor time; by priority:", revoked, thread_ms() - began);
  for (const auto& [priority, count] : priorities) fmt::print(" {}:{}", priority, count);
  fmt::print("\n");
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** arguments) {
  using namespace hollowmere;
  CLI::App app("Shows where the time of one large failure goes.");
  std::filesystem::path folder;
  std::uint32_t planners = 4;
  bool prints_rounds = false;
  bool is_unhurried = false;
  bool ends_when_settled = false;
  app.add_option("folder", folder, "With plant.json and scenario.jsonl")->required();
  app.add_option("--planners", planners, "Threads for repairs");
  app.add_flag("--rounds", prints_rounds, "Print each round as it is proposed");
  app.add_flag("--unhurried", is_unhurried, "Solve it offline instead, on one thread and with no clock");
  app.add_flag("--until-settled", ends_when_settled, "End once no chain is out, as for a profile");
  CLI11_PARSE(app, count, arguments);

  const PlantPtr plant = format::load_plant(folder / "plant.json");
  const std::vector<Event> events = format::load_scenario(folder / "scenario.jsonl", *plant);
  const auto failure = std::ranges::find(events, Event::Op::fail, &Event::op);
  if (failure == events.end()) return fmt::print(stderr, "the scenario has no failure\n"), 2;
  std::vector<PartIndex> broken;
  std::ranges::transform(failure->nodes, std::back_inserter(broken), node_part);
  std::ranges::transform(failure->links, std::back_inserter(broken), link_part);
  if (is_unhurried) return report_unhurried(loaded(folder, plant, events), broken), 0;
  Leader leader(loaded(folder, plant, events), planners, prints_rounds);
  leader.fail(broken, ends_when_settled);
  leader.report();
}
