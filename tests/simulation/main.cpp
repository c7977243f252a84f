// Runs whole clusters from seeds. docs/internals/simulation.md says what is done to them, and what is checked.

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <future>
#include <mutex>
#include <set>

#include "base/check.h"
#include "simulation/open_seeds.h"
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
constexpr std::array<Flag, 13> kFlags{{
    {"--mix", "A random subset of all features and faults; the default"},
    {"--drills", "One breakdown, with other faults timed around it"},
    {"--rolling", "One breakdown, while controllers fall silent one after another"},
    {"--contests", "A drill that leaves too little room for several priorities"},
    {"--bad-links", "One link loses or delays what it carries"},
    {"--regions", "Most of the plant falls silent, at once or region by region"},
    {"--clocks", "The clock of an agent or a controller steps, around restarts of controllers"},
    {"--shifts", "Every chain begins, changes and ends at a set time"},
    {"--readmissions", "Room is freed while revoked chains of several priorities wait for it"},
    {"--haste", "Changes, moves and a breakdown hit one chain within a few periods"},
    {"--attrition", "The processes of one program die one by one, under timed moves"},
    {"--waiting-moves", "An edge node fails while new specs are loading"},
    {"--dark-zone", "All nodes of one zone fail at once, also while no controller runs"},
}};

struct Plan {
  std::uint64_t first = 1;
  std::uint64_t runs = 1;
  std::vector<std::uint32_t> controllers{3, 5};
  unsigned threads = 1;
  Kind kind = Kind::mix;
  Choice choice;
  bool all_pairs = false;
  bool passive = false;
  bool states = false;
  bool triggers = false;
  bool large_failures = false;
  bool zones = false;
  bool trace = false;
  bool frames = false;
  bool twice = false;
  std::string expect;
  std::string keep_logs;
  std::vector<std::string> reach;
};

std::string as_option(std::string_view option, Features features) {
  std::string text = features != 0 ? fmt::format(" {}", option) : "";
  for (; features != 0; features &= features - 1)
    text += fmt::format(" {}", name_of(static_cast<Feature>(std::countr_zero(features))));
  return text;
}

thread_local sigjmp_buf after_a_crash;

// A run that crashes is a violation like any other, and its memory is lost. A sanitizer says more, so it keeps its
// turn.
void survive_crashes() {
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT})
    std::signal(signal, [](int number) { siglongjmp(after_a_crash, number); });
#endif
}

std::atomic<bool> is_interrupted = false;

// A campaign that is interrupted names the seeds that it has begun, prints its counts, and does not wait for them.
void stop_on_signals() {
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int number) {
      is_interrupted = true;
      std::signal(number, SIG_DFL);
    });
  }
}

class Campaign {
 public:
  explicit Campaign(const Plan& plan) : plan_(plan) {}

  bool run() {
    std::vector<std::future<void>> threads(plan_.threads);
    for (std::future<void>& thread : threads) thread = std::async(std::launch::async, [this] { work(); });
    for (std::future<void>& thread : threads) {
      while (thread.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout) {
        if (is_interrupted) give_up();
      }
      thread.get();
    }
    return report();
  }

 private:
  using Pair = std::tuple<std::uint64_t, Feature, Feature>;  // that has met in so many runs

  [[noreturn]] void give_up() {
    const std::lock_guard lock(mutex_);
    fmt::print("interrupted, with no verdict on seeds {}\n", fmt::join(under_way_, " "));
    report();
    std::fflush(stdout);
    std::_Exit(1);
  }

  // Returns whether the campaign has passed.
  bool report() {
    if (!plan_.expect.empty()) return caught_;
    for (const auto& [what, times] : counts_) fmt::print("{:>14} {}\n", times, what);
    fmt::print("{:>14} violations\n", violations_);
    const auto missed = std::ranges::find_if(plan_.reach, [&](const std::string& path) { return counts_[path] == 0; });
    if (missed != plan_.reach.end()) fmt::print("no run reached: {}\n", *missed);
    const bool all_met = plan_.kind != Kind::mix || report_pairs();
    return !is_interrupted && violations_ == 0 && missed == plan_.reach.end() && (all_met || !plan_.all_pairs);
  }

  // All that can meet, the rarest first.
  [[nodiscard]] std::vector<Pair> all_pairs() const {
    std::vector<Pair> pairs;
    for (std::uint8_t a = 0; a < kFeatures; ++a) {
      for (std::uint8_t b = a + 1; b < kFeatures; ++b) {
        const Features both = bit_of(Feature{a}) | bit_of(Feature{b});
        if ((both & ~kShapes) != 0 && (both & plan_.choice.without) == 0)
          pairs.emplace_back(met_[a][b], Feature{a}, Feature{b});
      }
    }
    std::ranges::sort(pairs);
    return pairs;
  }

  // Every change of the product changes which seeds bring a rare pair together, so no fixed number of runs would do.
  // Each further run has both features of one pair that has yet to meet.
  std::optional<Choice> choice_for(std::uint64_t run) {
    constexpr std::uint64_t kMostRunsForPairs = 1'000;
    if (run < plan_.runs) return plan_.choice;
    if (!plan_.all_pairs || run >= plan_.runs + kMostRunsForPairs) return std::nullopt;
    const std::lock_guard lock(mutex_);
    const auto [meetings, a, b] = all_pairs().front();
    if (meetings > 0) return std::nullopt;
    const Features aims = with_prerequisites(bit_of(a) | bit_of(b)) & ~kShapes;
    return Choice{plan_.choice.with | aims, plan_.choice.without};
  }

  // Returns whether every pair has met.
  [[nodiscard]] bool report_pairs() const {
    const std::vector<Pair> pairs = all_pairs();
    const auto unmet = std::ranges::count_if(pairs, [](const auto& pair) { return std::get<0>(pair) == 0; });
    fmt::print("{:>14} pairs of features met, of {}. The rarest, in runs:\n", std::ssize(pairs) - unmet, pairs.size());
    for (const auto& [runs, a, b] : std::span(pairs).first(std::min<std::size_t>(pairs.size(), 5)))
      fmt::print("{:>14} {} and {}\n", runs, name_of(a), name_of(b));
    return unmet == 0;
  }

  void work() {
    for (std::uint64_t run = next_++; !caught_ && !is_interrupted; run = next_++) {
      std::optional<Choice> choice = choice_for(run);
      if (!choice) return;
      const std::uint64_t seed = plan_.first + run;
      if (plan_.passive) choice->passive_seed = seed;
      if (plan_.states) choice->state_seed = seed;
      if (plan_.triggers) choice->trigger_seed = seed;
      if (plan_.large_failures) choice->repair_sizes = {.few = 0, .largest_entry = 1 + seed % 4};
      if (plan_.zones || plan_.kind == Kind::dark_zone) choice->zone_seed = seed;
      const std::uint32_t members = plan_.controllers[seed % plan_.controllers.size()];
      World world(seed, plan_.trace);
      world.traces_frames = plan_.frames;
      Meetings meetings{};
      {
        const std::lock_guard lock(mutex_);
        under_way_.insert(seed);
      }
      const std::string options = options_of(seed, members, *choice);
      const std::string violation = unless_expected(world, options, attempt(world, seed, members, *choice, meetings));
      world.count(fmt::format("runs on {} controllers", members));
      world.count("simulated milliseconds", world.now() / kMillisecond);
      const std::lock_guard lock(mutex_);
      under_way_.erase(seed);
      for (const auto& [what, number] : world.counts())
        counts_[what] = what.starts_with("longest") ? std::max(counts_[what], number) : counts_[what] + number;
      for (std::size_t a = 0; a < kFeatures; ++a) {
        for (std::size_t b = 0; b < kFeatures; ++b) met_[a][b] += meetings[a] >> b & 1;
      }
      if (violation.empty()) continue;
      ++violations_;
      fmt::print("{}: {}\n", options, violation);
      std::fflush(stdout);
      if (!plan_.expect.empty() && violation.find(plan_.expect) != std::string::npos) caught_ = true;
    }
  }

  // Those that repeat the run.
  [[nodiscard]] std::string options_of(std::uint64_t seed, std::uint32_t members, const Choice& choice) const {
    return fmt::format("--seed {} --controllers {} {}{}{}{}{}{}{}", seed, members,
                       kFlags[static_cast<std::size_t>(plan_.kind)].name, plan_.passive ? " --passive" : "",
                       plan_.zones ? " --zones" : "",
                       std::string(plan_.states ? " --states" : "") + (plan_.triggers ? " --triggers" : ""),
                       plan_.large_failures ? " --large-failures" : "", as_option("--with", choice.with),
                       as_option("--without", choice.without));
  }

  // A build with a planted bug runs other scenes, so the open seeds say nothing of it.
  std::string unless_expected(World& world, std::string_view options, std::string violation) const {
    const OpenSeed* open = plan_.expect.empty() ? find_open_seed(options) : nullptr;
    if (open == nullptr) return violation;
    if (violation.empty()) return fmt::format("{} no longer shows here, so take the seed off the list", open->bug);
    if (violation.find(open->symptom) == std::string::npos) return violation;
    fmt::print("expected failure, {}: {}: {}\n", open->bug, options, violation);
    world.count(fmt::format("expected failures: {}", open->bug));
    return {};
  }

  std::string attempt(World& world, std::uint64_t seed, std::uint32_t members, const Choice& choice,
                      Meetings& meetings) const {
    if (sigsetjmp(after_a_crash, 1) != 0) return fmt::format("the run has crashed (at {} us)", world.now());
    try {
      meetings = run_cluster(world, members, plan_.kind, choice,
                             plan_.keep_logs.empty() ? "" : fmt::format("{}/seed-{}", plan_.keep_logs, seed));
      if (!plan_.twice) return {};
      World again(seed);
      run_cluster(again, members, plan_.kind, choice);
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
  std::set<std::uint64_t> under_way_;
  Counts counts_;
  std::array<std::array<std::uint64_t, kFeatures>, kFeatures> met_{};  // in so many runs
  std::uint64_t violations_ = 0;
};

// The plant's shape cannot be chosen.
void add_features(CLI::App& app, const std::string& option, Features& chosen, const std::string& help) {
  std::map<std::string, Features> by_name;
  for (auto number = static_cast<std::uint8_t>(std::bit_width(kShapes)); number < kFeatures; ++number)
    by_name.emplace(name_of(Feature{number}), bit_of(Feature{number}));
  const auto choose = [&chosen, by_name](const std::vector<std::string>& names) {
    for (const std::string& name : names) chosen |= by_name.at(name);
  };
  app.add_option_function<std::vector<std::string>>(option, choose, help)->check(CLI::IsMember(by_name));
}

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
  app.add_flag("--large-failures", plan.large_failures, "Repair every failure as if it had hit thousands of chains");
  app.add_flag("--passive", plan.passive, "Give the plant passive switches and hosted devices");
  app.add_flag("--states", plan.states, "Give stages state, and specs params");
  app.add_flag("--triggers", plan.triggers, "Give attached chains triggers, and their cameras parts");
  app.add_flag("--zones", plan.zones, "Put the plant's nodes into zones, which chains ask to survive");
  app.add_flag("--trace", plan.trace, "Print every fault, role, verdict and revision");
  app.add_flag("--frames", plan.frames, "Also print each simulated frame that leaves an agent")->needs("--trace");
  app.add_flag("--twice", plan.twice, "Require each seed to repeat its run");
  app.add_option("--keep-logs", plan.keep_logs, "A folder for the logs, as tests/replica/logs has them")
      ->check(CLI::ExistingDirectory);
  app.add_option("--reach", plan.reach, "Counts that must not be zero");
  app.add_option("--expect", plan.expect, "Succeed only on a violation with this text, for a planted bug");
  hollowmere::simulation::add_features(app, "--with", plan.choice.with, "Features that every mix has");
  hollowmere::simulation::add_features(app, "--without", plan.choice.without, "Features that no mix has");
  app.add_flag("--all-pairs", plan.all_pairs,
               "Go on until every pair of features has met, or fail after 1,000 more runs");
  CLI11_PARSE(app, count, arguments);
  if (plan.runs > 1) {
    hollowmere::simulation::survive_crashes();
    hollowmere::simulation::stop_on_signals();
  }
  return hollowmere::simulation::Campaign(plan).run() ? 0 : 1;
}
