// Runs whole clusters from seeds. docs/internals/simulation.md says what is done to them, and what is checked.

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "simulation/run.h"

namespace hollowmere {

// Takes the place of the product's own, so that a failed CHECK names its seed like any other violation.
void check_failed(const char* condition, const char* file, int line) {
  throw simulation::Violation(fmt::format("{}:{}: check failed: {}", file, line, condition));
}

namespace simulation {
namespace {

struct Flag {
  const char* name;
  const char* help;
};

// By Kind.
constexpr std::array<Flag, 10> kFlags{{
    {"--storms", "Requests and faults of every kind at once; the default"},
    {"--drills", "One breakdown, with other faults timed around it"},
    {"--rolling", "One breakdown, while controllers fall silent one after another"},
    {"--contests", "A drill that leaves too little room for several priorities"},
    {"--bad-links", "One link loses or delays what it carries"},
    {"--regions", "Most of the plant falls silent, at once or region by region"},
    {"--clocks", "The clock of an agent or a follower steps, around restarts of controllers"},
    {"--protection", "One part fails in a plant that is full of protected chains"},
    {"--changeovers", "Changes are set for a time, or revoked chains come back, around a failure"},
    {"--timed-storms", "A storm whose clients also set and cancel timed changes, and ask for readmission"},
}};

struct Plan {
  std::uint64_t first = 1;
  std::uint64_t runs = 1;
  std::vector<std::uint32_t> controllers{3, 5};
  unsigned threads = 1;
  Kind kind = Kind::storm;
  bool trace = false;
  bool twice = false;
  std::string expect;
  std::vector<std::string> reach;
};

class Campaign {
 public:
  explicit Campaign(const Plan& plan) : plan_(plan) {}

  bool run() {
    std::vector<std::jthread> threads;
    for (unsigned thread = 0; thread < plan_.threads; ++thread) threads.emplace_back([this] { work(); });
    threads.clear();
    if (!plan_.expect.empty()) return caught_;
    for (const auto& [what, times] : counts_) fmt::print("{:>14} {}\n", times, what);
    fmt::print("{:>14} violations\n", violations_);
    const auto missed = std::ranges::find_if(plan_.reach, [&](const std::string& path) { return counts_[path] == 0; });
    if (missed != plan_.reach.end()) fmt::print("no run reached: {}\n", *missed);
    return violations_ == 0 && missed == plan_.reach.end();
  }

 private:
  void work() {
    for (std::uint64_t run = next_++; run < plan_.runs && !caught_; run = next_++) {
      const std::uint64_t seed = plan_.first + run;
      const std::uint32_t members = plan_.controllers[seed % plan_.controllers.size()];
      World world(seed, plan_.trace);
      const std::string violation = attempt(world, seed, members);
      world.count(fmt::format("runs on {} controllers", members));
      world.count("simulated milliseconds", world.now() / kMillisecond);
      const std::lock_guard lock(mutex_);
      for (const auto& [what, number] : world.counts())
        counts_[what] = what.starts_with("longest") ? std::max(counts_[what], number) : counts_[what] + number;
      if (violation.empty()) continue;
      ++violations_;
      fmt::print("--seed {} --controllers {} {}: {}\n", seed, members,
                 kFlags[static_cast<std::size_t>(plan_.kind)].name, violation);
      if (!plan_.expect.empty() && violation.find(plan_.expect) != std::string::npos) caught_ = true;
    }
  }

  std::string attempt(World& world, std::uint64_t seed, std::uint32_t members) const {
    try {
      run_cluster(world, members, plan_.kind);
      if (!plan_.twice) return {};
      World again(seed);
      run_cluster(again, members, plan_.kind);
      return again.counts() == world.counts() && again.bits() == world.bits() ? ""
                                                                              : "the seed gives two different runs";
    } catch (const std::exception& error) {
      return error.what();
    }
  }

  const Plan& plan_;
  std::atomic<std::uint64_t> next_ = 0;
  std::atomic<bool> caught_ = false;
  std::mutex mutex_;
  Counts counts_;
  std::uint64_t violations_ = 0;
};

}  // namespace
}  // namespace simulation
}  // namespace hollowmere

int main(int count, char** arguments) {
  hollowmere::simulation::Plan plan;
  CLI::App app("Simulates whole clusters under faults, and checks the promises.");
  app.add_option("--seed", plan.first, "The first seed");
  app.add_option("--runs", plan.runs, "How many seeds");
  app.add_option("--controllers", plan.controllers, "Sizes of cluster, taken in turn")->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--threads", plan.threads)->check(CLI::PositiveNumber);
  for (std::uint8_t kind = 0; const auto& [name, help] : hollowmere::simulation::kFlags)
    app.add_flag_callback(
        name, [&, kind = hollowmere::simulation::Kind{kind++}] { plan.kind = kind; }, help);
  app.add_flag("--trace", plan.trace, "Print every fault, role, verdict and revision");
  app.add_flag("--twice", plan.twice, "Require each seed to repeat its run");
  app.add_option("--reach", plan.reach, "Counts that must not be zero");
  app.add_option("--expect", plan.expect, "Succeed only on a violation with this text, for a planted bug");
  CLI11_PARSE(app, count, arguments);
  return hollowmere::simulation::Campaign(plan).run() ? 0 : 1;
}
