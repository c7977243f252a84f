// Every log entry applies, as a change or as a refusal, however stale it is. ANY_LOG_SEEDS=5000 makes a longer run.

#include <array>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <random>

#include "admission/plan_request.h"
#include "fixture.h"

namespace hollowmere::repair {
namespace {

// Those that a plant without passive switches can have.
constexpr std::array kConditions{Condition::healthy,  Condition::held,    Condition::unreachable, Condition::unheard,
                                 Condition::degraded, Condition::suspect, Condition::down,        Condition::failed};

// Real planners make the commands, and some are applied long after they were planned, or twice.
class AnyLog {
 public:
  explicit AnyLog(unsigned seed) : random_(seed) {}

  void step() {
    const std::array<std::function<void()>, 13> steps{
        [&] { request(); },
        [&] { request(); },
        [&] { report(); },
        [&] { report(); },
        [&] { report(); },
        [&] { set_program(); },
        [&] { set_program(); },
        [&] { judge(); },
        [&] {
          send({SetMode{{node_part(any_edge())}, static_cast<Mode>(std::max(0, below(6) - 3))}});
        },
        [&] {
          send({below(2) == 0 ? Command{Cancel{any_instant().wall_us}} : Command{Retime{{0, below(4)}}}});
        },
        [&] { apply_stale(); },
        [&] { repair(); },
        [&] { pass(); }};
    steps.at(below(steps.size()))();
  }

  // What was booked step by step must be what a controller books from a snapshot.
  void expect_it_reloads() {
    const Ledger loaded(decode_tables(encode_tables(ledger_.tables())));
    for (ResourceIndex resource = 0; resource < ledger_.plant().resource_bound(); ++resource) {
      if (!ledger_.plant().has_part(part_of(resource))) continue;
      ASSERT_FALSE(ledger_.occupancy().is_overbooked(resource));
      const auto sum = [&](const Ledger& ledger) {
        const std::span<const std::int32_t> row = ledger.occupancy().row(resource);
        return row.empty() ? 0 : std::accumulate(row.begin(), row.end(), std::int64_t{0}) * kSlots / std::ssize(row);
      };
      ASSERT_EQ(sum(ledger_), sum(loaded));
    }
  }

 private:
  static constexpr std::int32_t kSlots = 20;

  static Tables start() {
    Layout layout = small_layout();
    layout.timing.hyperperiod_us = kSlots * layout.timing.slot_us;
    for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) layout.nodes[edge].memory_mb = 2'000;
    layout.nodes[kEdgeB].lanes = 2;
    Tables tables = genesis(std::make_shared<const Plant>(layout), 1, true);
    AttachedPrograms programs;
    for (const char* id : kIds) {
      programs.set({kCamera, ProgramRole::source, id, 1});
      programs.set({kPlc, ProgramRole::sink, id, 1});
    }
    for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) {
      for (const char* program : kPrograms) programs.set({edge, ProgramRole::stage, program, 2});
    }
    tables.programs = std::make_shared<const AttachedPrograms>(std::move(programs));
    return tables;
  }

  int below(std::size_t limit) { return static_cast<int>(random_() % limit); }
  NodeIndex any_edge() { return kEdgeA + below(3); }
  std::string any_id() { return kIds.at(below(kIds.size())); }
  [[nodiscard]] Micros now() const { return ledger_.tables().time_us; }
  Instant any_instant() { return {(now() / kSecond + 1 + below(3)) * kSecond, below(4)}; }

  SpecPtr any_spec(const std::string& id) {
    Spec spec = chain_spec(id, 1'000 * (1 + below(7)));
    if (below(4) == 0) spec.stages.push_back({.wcet_us = 1'000, .out_bytes = 64});
    for (Stage& stage : spec.stages) {
      stage.program = kPrograms.at(below(kPrograms.size()));
      stage.memory_mb = 1'000;
      stage.startup_us = below(4) == 0 ? 300'000 : 0;
      if (below(4) == 0) stage.on = {any_edge()};
    }
    spec.period_us *= below(4) == 0 ? 2 : 1;
    spec.priority = below(3);
    spec.attached = below(3) > 0;
    spec.readmit = below(2) == 0;
    spec.standby = below(6) == 0;
    spec.protection = static_cast<Protection>(std::max(0, below(5) - 2));
    return share(spec);
  }

  void request() {
    admission::Request request;
    Decide& decide = request.decide;
    const std::string id = any_id();
    const int kind = below(6);
    decide.changeover = kind < 3;
    if (kind == 0) decide.at = any_instant();
    if (kind == 1 || below(5) == 0) decide.steps.emplace_back(Retire{id});
    if (decide.steps.empty() || (decide.changeover && below(2) == 0))
      decide.steps.emplace_back(Put{.spec = any_spec(id), .interrupt = kind == 1 || kind == 3});
    for (const char* other : kIds) {
      if (!decide.changeover || other == id || below(3) > 0) continue;
      decide.steps.push_back(below(4) == 0 ? Step(Retire{other})
                                           : Put{.spec = any_spec(other), .interrupt = kind == 1});
    }
    planner::Planner planner = job_pool::planner_for(ledger_.tables());
    job_pool::Progress progress;
    admission::read_ledger(ledger_, request);
    admission::plan_request(planner, request, progress);
    send({std::move(decide)});
  }

  void report() {
    const ChainPtr chain = ledger_.find(any_id());
    for (const Holding& holding : chain ? chain->grants : std::vector<Holding>()) {
      if (below(5) > 0) send({Started{chain->id(), holding.id, now() + holding.grant->release_us}});
      for (const Check check : entries_of(holding.checklist.untested))
        send({Checked{chain->id(), holding.id, check, static_cast<Finding>(std::max(0, below(16) - 13)), "none"}});
    }
    if (chain && below(4) > 0) send({Confirm{chain->id(), chain->order, chain->unconfirmed, below(2) * now()}});
    if (chain && below(12) == 0)
      send(below(2) == 0 ? Command{Commit{chain->change_id()}} : Command{Cancel{.change = chain->change_id()}});
  }

  void set_program() {
    AttachedProgram program{any_edge(), ProgramRole::stage, kPrograms.at(below(kPrograms.size())), below(4), now()};
    if (below(4) == 0) program = {kCamera, ProgramRole::source, any_id(), std::min(below(4), 1), now()};
    if (program.processes == 0) program.condition = kConditions.at(4 + below(4));
    send({SetHealth{.programs = {program}}});
  }

  void judge() {
    const NodeIndex node = below(8) == 0 ? NodeIndex(below(3)) : any_edge();
    const PartIndex part = node == kSwitch || below(2) == 0 ? node_part(node) : link_part(link_to(node));
    send({SetHealth{{{part, kConditions.at(std::max(0, below(24) - 16)), now()}}}});
  }

  // A round may be committed after other entries have overtaken it.
  void repair() {
    leader_.now += std::chrono::milliseconds(50);
    if (leader_.plan() && below(4) > 0) leader_.commit();
  }

  void pass() { leader_.pass(below(below(3) == 0 ? 1'500 : 60) * kMillisecond); }

  void send(const Command& command) {
    if (below(6) == 0) stale_.push_back(command);
    if (below(10) > 0) leader_.apply(command);
  }

  void apply_stale() {
    if (stale_.empty()) return;
    std::swap(stale_[below(stale_.size())], stale_.back());
    leader_.apply(stale_.back());
    stale_.pop_back();
  }

  static constexpr std::array kIds{"a", "b", "c", "d"};
  static constexpr std::array kPrograms{"find", "sort", "weigh"};

  std::mt19937 random_;
  Ledger ledger_{start()};
  Leader leader_{ledger_, 1};
  std::vector<Command> stale_;
};

TEST(AnyLog, AppliesAndNeverOverbooks) {
  const char* seeds = std::getenv("ANY_LOG_SEEDS");
  const unsigned first = seeds != nullptr ? ::testing::UnitTest::GetInstance()->random_seed() * 100'000U : 0;
  for (unsigned seed = first; seed < first + (seeds != nullptr ? std::stoul(seeds) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    AnyLog log(seed);
    for (int step = 1; step <= 1'000 && !HasFailure(); ++step) {
      log.step();
      if (step % 20 == 0) log.expect_it_reloads();
    }
  }
}

}  // namespace
}  // namespace hollowmere::repair
