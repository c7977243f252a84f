// Shows where the time of one large failure goes. It runs a leader's repairs, its planner threads and its decider with
// no network and no agents: verdicts come at their earliest, and a commit and a start take fixed times. Each has a
// thread as in a controller, so it needs that many idle cores. Times are those of half, 90% and all of the chains. The
// failure is the scenario's first, and the load is its puts at 0.
//
//   bench/failover/large_failures.py --write /tmp/cases
//   repair_timeline /tmp/cases/halls-90 --planners 4 --rounds

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "admission/plan_request.h"
#include "format/read.h"
#include "job_pool/mirror.h"
#include "ledger/decider.h"
#include "ledger/grants/roster.h"
#include "model/timers.h"
#include "repair/rehearsal.h"
#include "repair/service.h"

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

// A thread that does its work in order.
class Core {
 public:
  void post(std::function<void()> work) {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(work));
    has_work_.notify_one();
  }

  // Its processor time so far, once all its work is done.
  double busy_ms() {
    std::promise<double> ms;
    post([&] { ms.set_value(thread_ms()); });
    return ms.get_future().get();
  }

 private:
  void run(const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); has_work_.wait(lock, stop, [this] { return !queue_.empty(); }); lock.lock()) {
      const std::function<void()> work = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      work();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<std::function<void()>> queue_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

std::string spread_of(std::vector<double> ms) {
  if (ms.empty()) return "none";
  std::ranges::sort(ms);
  return fmt::format("{} after {:.0f}/{:.0f}/{:.0f} ms", ms.size(), ms[ms.size() / 2], ms[ms.size() * 9 / 10],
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
      workers_.emplace_back(index);
    pool_.on_new_ledger(ledger_);
    repairs_.reset(ledger_);
    hand_out_tasks();
    for (Worker& worker : workers_) worker.loading_ms = worker.core.busy_ms();
  }

  void fail(const std::vector<PartIndex>& broken, Duration begins) {
    for (const auto& [condition, after] :
         {std::pair(Condition::suspect, kDetection), std::pair(Condition::down, timers::kDownAfter),
          std::pair(Condition::failed, timers::kFailAfter)}) {
      ledger::SetHealth set;
      for (const PartIndex part : repair::silenced_by(ledger_.plant(), broken))
        set.verdicts.push_back({part, condition, since_us_ + micros(begins)});
      at(begins + after, [this, set] { propose({set}, {}); });
    }
    last_failure_ = begins;
  }

  void run(bool ends_when_settled) {
    const auto is_over = [&] {
      const Duration since = now() - last_failure_;
      return out_.empty() &&
             (ends_when_settled ? since > timers::kFailAfter : since >= timers::kPromise && repairs_.is_idle());
    };
    began_ = std::chrono::steady_clock::now();
    own_ms_ = -thread_ms();
    while (now() < kLongestRun && !is_over()) {
      for (const std::function<void()>& event : await_events()) event();
      repairs_.work(ledger_, HostTime(now()), true);
      hand_out_tasks();
    }
    own_ms_ += thread_ms();
    repairs_.reset(ledger_);
  }

  void report() {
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
      planners += fmt::format(" {:.0f}", workers_[index].core.busy_ms() - workers_[index].loading_ms);
    std::size_t lacking = 0;
    ledger_.tables().chains.for_each([&](const ChainPtr& chain) {
      lacking += chain && !chain->over() && (chain->protection_missing || chain->standby_missing) ? 1 : 0;
    });
    fmt::print("running: {}; revoked: {}; still out: {}; lacking protection: {}\n", spread_of(running),
               spread_of(revoked), out_.size(), lacking);
    fmt::print("revoked by priority:{}; with room for a whole search now: {}\n", by_priority, revoked_beside_room());
    fmt::print("{} entries with {} places, {} revisions; processor ms: controller {:.0f}, decider {:.0f}, planners{}\n",
               rounds_, places_, ledger_.tables().revision - first_revision_, own_ms_, deciding_.busy_ms(), planners);
  }

 private:
  struct Worker {
    explicit Worker(job_pool::WorkerIndex index) : planner(index) {}

    job_pool::Worker planner;
    double loading_ms = 0;
    Core core;
  };

  // Each is searched by itself, so they need not fit together.
  [[nodiscard]] std::ptrdiff_t revoked_beside_room() const {
    planner::Planner planner = job_pool::planner_for(ledger_.tables());
    const planner::PlanOptions options{.alone = true, .is_out = true, .leaves_headroom = true, .explain = false};
    return std::ranges::count_if(settled_ms_, [&](const auto& settled) {
      const ChainPtr chain = ledger_.find(settled.first);
      return chain->over() && std::holds_alternative<job_pool::Grants>(planner.plan(*chain->spec, options));
    });
  }

  // Since the failure.
  [[nodiscard]] Duration now() const {
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began_);
  }
  [[nodiscard]] double elapsed_ms() const { return static_cast<double>(now().count()) / 1e3; }

  // From any thread.
  void at(Duration time, std::function<void()> event) {
    const std::scoped_lock lock(mutex_);
    events_.emplace(time, std::move(event));
    has_events_.notify_one();
  }

  std::vector<std::function<void()>> await_events() {
    std::unique_lock lock(mutex_);
    has_events_.wait_until(lock,
                           began_ + std::min(now() + 1ms, events_.empty() ? kLongestRun : events_.begin()->first));
    std::vector<std::function<void()>> due;
    while (!events_.empty() && events_.begin()->first <= now())
      due.push_back(std::move(events_.extract(events_.begin()).mapped()));
    return due;
  }

  void propose(ledger::Command command, Done done) override {
    if (const auto* repair = std::get_if<ledger::Repair>(&command.action)) note_round(*repair);
    // The callback belongs to the controller's thread.
    proposed_.push_back(std::move(done));
    deciding_.post([this, command = std::move(command)] {
      const auto effects = std::make_shared<std::vector<ledger::Effects>>();
      effects->push_back(decider_.advance(since_us_ + now().count(), 0));
      effects->push_back(decider_.decide(command));
      at(now() + kCommit, [this, effects] {
        apply(effects->front());
        const ledger::Outcome outcome = apply(effects->back());
        if (proposed_.front()) proposed_.front()({ledger::CommitResult::applied, outcome});
        proposed_.pop_front();
      });
    });
  }
  void barrier(std::function<void()> done) override { done(); }

  void note_round(const ledger::Repair& repair) {
    ++rounds_;
    const auto revocations =
        std::ranges::count_if(repair.items, [](const auto& item) { return bool(item.revocation); });
    places_ += std::ssize(repair.items) - revocations;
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
    repairs_.on_parts(ledger_, parts, HostTime(now()));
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
      const Micros start_us = Cycles(*holding.grant).first_release(0, since_us_ + (now() + kStart).count());
      const ledger::Started started{chain.id(), holding.id, start_us + holding.grant->release_us};
      at(now() + kStart, [this, started] { propose({started}, {}); });
    }
  }

  void hand_out_tasks() {
    std::vector<std::vector<job_pool::Task>> tasks = pool_.take_tasks(0);
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      for (job_pool::Task& task : tasks[index]) {
        workers_[index].core.post([this, index, task = std::move(task)] {
          if (const auto finished = workers_[index].planner.run(task))
            at(now(), [this, finished] { pool_.on_finished(*finished); });
        });
      }
    }
  }

  ledger::Ledger ledger_;
  ledger::Decider decider_;
  job_pool::Pool pool_;
  repair::Service repairs_{*this, pool_};
  const bool prints_rounds_;
  const Revision first_revision_ = ledger_.tables().revision;
  const Micros since_us_ = ledger_.tables().time_us;
  std::chrono::steady_clock::time_point began_;
  Duration last_failure_{};
  absl::flat_hash_set<std::string> out_;
  absl::flat_hash_map<std::string, double> settled_ms_;
  absl::flat_hash_set<GrantId> starting_;
  std::size_t rounds_ = 0;
  std::ptrdiff_t places_ = 0;
  double own_ms_ = 0;
  std::deque<Done> proposed_;
  std::mutex mutex_;
  std::condition_variable has_events_;
  std::multimap<Duration, std::function<void()>> events_;  // for the controller's thread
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
      if (event.op != Event::Op::put || event.at_ms != 0) continue;
      admission::Request request{.decide = {.steps = {ledger::Put{.spec = event.chain}}}};
      read_ledger(rehearsal.ledger(), request);
      request.explain = false;
      for (const GrantPtr& grant : plan_request(rehearsal.planner(), request, progress))
        rehearsal.planner().release(*grant);
      rehearsal.apply({std::move(request.decide)});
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

// What the searches for the chains of one kind have come to. A kind is the start of an id.
struct Searches {
  int placed = 0;
  int refused = 0;
  double placed_ms = 0;
  double refused_ms = 0;
  double longest_ms = 0;
};

// The yardstick for revocations: all old room is free, and each chain has one whole search in its turn. Like any
// repair, it keeps its phase where it can.
void report_one_pass(const ledger::Tables& tables, const std::vector<PartIndex>& broken, bool prints_reasons) {
  ledger::Ledger ledger(repair::scratch_copy(tables, true));
  ledger::SetHealth set;
  const std::vector<PartIndex> silent = repair::silenced_by(ledger.plant(), broken);
  for (const PartIndex part : silent) set.verdicts.push_back({part, Condition::failed, tables.time_us});
  std::vector<ChainPtr> hit = ledger.chains_on(silent);
  absl::flat_hash_map<std::string, std::int32_t> phases;
  for (const ChainPtr& chain : hit) phases[chain->id()] = chain->grants.front().grant->release_us;
  ledger.apply({set});
  for (ChainPtr& chain : hit) chain = ledger.find(chain->id());
  std::erase_if(hit, [](const ChainPtr& chain) { return chain->state != State::displaced; });
  std::ranges::sort(hit, {}, [](const ChainPtr& chain) { return std::pair(ledger::turn_of(*chain), chain->id()); });
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  std::map<int, int> priorities;
  std::map<std::string, Searches> kinds;
  for (const ChainPtr& chain : hit) {
    const ledger::Need need = need_of(ledger.tables(), *chain).value();
    planner::PlanOptions options{.alone = true,
                                 .may_lack = ends_to_spare(ledger.tables(), need),
                                 .is_out = true,
                                 .leaves_headroom = true,
                                 .explain = false};
    options.release_us = phases.at(chain->id());
    const double began = thread_ms();
    const planner::Plan plan = planner.plan(need.spec(), options);
    const double took_ms = thread_ms() - began;
    const auto* grants = std::get_if<job_pool::Grants>(&plan);
    Searches& kind = kinds[chain->id().substr(0, chain->id().find('-'))];
    ++(grants != nullptr ? kind.placed : kind.refused);
    (grants != nullptr ? kind.placed_ms : kind.refused_ms) += took_ms;
    kind.longest_ms = std::max(kind.longest_ms, took_ms);
    priorities[chain->spec->priority] += grants != nullptr ? 0 : 1;
    if (grants != nullptr) planner.book(grants->front());
    if (grants != nullptr || !prints_reasons) continue;
    options.explain = true;
    const planner::Plan why = planner.plan(need.spec(), options);
    if (const auto* refusal = std::get_if<Refusal>(&why)) fmt::print("{}: {}\n", chain->id(), refusal->message);
  }
  int revoked = 0;
  for (const auto& [name, kind] : kinds) {
    fmt::print("{:10} {:5} placed in {:6.0f} ms, {:5} refused in {:6.0f} ms; the longest took {:.0f} ms\n", name,
               kind.placed, kind.placed_ms, kind.refused, kind.refused_ms, kind.longest_ms);
    revoked += kind.refused;
  }
  fmt::print("one pass: {} of {} revoked; by priority:", revoked, hit.size());
  for (const auto& [priority, count] : priorities) fmt::print(" {}:{}", priority, count);
  fmt::print("\n");
}

// Each name is that of a node or of a zone.
std::vector<PartIndex> parts_named(const Plant& plant, const std::vector<std::string>& names, bool spares_switches) {
  std::vector<PartIndex> parts;
  for (const std::string& name : names) {
    if (const std::optional<NodeIndex> node = plant.find_node(name)) {
      parts.push_back(node_part(*node));
      continue;
    }
    for (const NodeIndex node : plant.nodes_in(zone_part(name))) {
      if (!spares_switches || plant.nodes()[node].kind == NodeKind::edge) parts.push_back(node_part(node));
    }
  }
  return parts;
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
  bool is_one_pass = false;
  bool prints_reasons = false;
  bool spares_switches = false;
  std::vector<std::string> first;
  std::vector<std::string> second;
  app.add_flag("--one-pass", is_one_pass, "Search once for each chain instead, by priority");
  app.add_flag("--reasons", prints_reasons, "Say why that pass finds no place for a chain");
  app.add_option("--fail", first, "These nodes and zones fail, in place of the scenario's");
  app.add_option("--then", second, "These fail half a second later");
  app.add_flag("--servers", spares_switches, "A zone loses only its edge nodes");
  CLI11_PARSE(app, count, arguments);

  const PlantPtr plant = format::load_plant(folder / "plant.json");
  const std::vector<Event> events = format::load_scenario(folder / "scenario.jsonl", *plant);
  std::vector<PartIndex> broken = parts_named(*plant, first, spares_switches);
  if (const auto failure = std::ranges::find(events, Event::Op::fail, &Event::op);
      first.empty() && failure != events.end()) {
    std::ranges::transform(failure->nodes, std::back_inserter(broken), node_part);
    std::ranges::transform(failure->links, std::back_inserter(broken), link_part);
  }
  if (broken.empty()) return fmt::print(stderr, "nothing fails\n"), 2;
  const std::vector<PartIndex> later = parts_named(*plant, second, spares_switches);
  ledger::Tables tables = loaded(folder, plant, events);
  if (is_unhurried || is_one_pass) {
    broken.insert(broken.end(), later.begin(), later.end());
    is_one_pass ? report_one_pass(tables, broken, prints_reasons) : report_unhurried(tables, broken);
    return 0;
  }
  Leader leader(std::move(tables), planners, prints_rounds);
  leader.fail(broken, 0ms);
  if (!later.empty()) leader.fail(later, 500ms);
  leader.run(ends_when_settled);
  leader.report();
}
